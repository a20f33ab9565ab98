package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestBlockedDiskIsReportedBeforeTheWindowFills(t *testing.T) {
	t.Parallel()
	failDisk := func(sim *simulator, p *peer) func() {
		return setTemporarily(sim, p.name, &p.getDisk().FailureRatio, 1, 0)
	}
	for name, blockDisk := range map[string]func(*simulator, *peer) func(){
		"failing": failDisk,
		"failing while video is paused": func(sim *simulator, p *peer) func() {
			p.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, true)
			return failDisk(sim, p)
		},
		"hung": func(sim *simulator, p *peer) func() {
			return setTemporarily(sim, p.name, &p.maxDiskDelay, 2*time.Minute, healthyDiskDelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSession(t, func(sim *simulator, s *session) {
				countReports := func() (count int) {
					for _, p := range s.listPeers() {
						if p.getNewestInstance().status.Reason == wire.Reason_STORAGE_BACKPRESSURE {
							count++
						}
					}
					return count
				}
				sim.RunFor(joinDuration)
				// At 1 Mbit/s, the file takes over a minute.
				s.field.getNewestInstance().sendFile(130 * chunkSize)
				sim.RunFor(3 * time.Second)
				repairDisk := blockDisk(sim, s.expert)
				assert.True(t, sim.RunUntil(45*time.Second, func() bool { return countReports() == 2 }),
					"both peers must report storage_backpressure")
				repairDisk()
				assert.True(t, sim.RunUntil(5*time.Minute, func() bool { return countReports() == 0 }))
				sim.RunUntil(5*time.Minute, func() bool { return s.field.getNewestInstance().transfers[1].State.IsTerminal() })
			})
		})
	}
}
