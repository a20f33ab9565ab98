package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/wire"
)

// startImpairedCall returns a call whose unmetered uplink has had applyFault for 1 to 7 s, beside a second one of secondCost.
func startImpairedCall(s *simulation, secondCost wire.UplinkCost, applyFault func(*properties)) *session {
	s.allowsThumbnail = true
	wifi := s.newUplink(properties{Rate: 4 * mbps, QueueBytes: 100_000, Delay: 11 * ms})
	modem := s.newUplink(properties{Rate: 4 * mbps, QueueBytes: 100_000, Delay: 31 * ms})
	modem.cost = secondCost
	started := s.newSession(wifi, modem)
	started.startCamera()
	started.startMicrophones()
	started.startHeartbeats()
	s.RunFor(5 * time.Second)
	wifi.changeBoth(applyFault)
	s.RunFor(time.Second + s.DrawDuration(6*time.Second))
	return started
}

// measureFileDuration returns the time in which the field peer sends 200 kB.
func (s *session) measureFileDuration() time.Duration {
	startedAt := s.Now()
	s.waitForIdenticalFile(s.field, s.sendFile(s.field, 200_000, wire.ChunkSize), 5*time.Minute)
	return s.Now() - startedAt
}

func TestFileFollowsTheVideoFromAnImpairedUplinkToTheBackup(t *testing.T) {
	for name, applyFault := range map[string]func(*properties){
		"silent":     func(p *properties) { p.Blocked = linkmodel.AllClasses },
		"64 kbit/s":  func(p *properties) { p.Rate = 64 * kbps },
		"100 kbit/s": func(p *properties) { p.Rate = 100 * kbps },
		"40% loss":   func(p *properties) { p.Loss = 0.4 },
		"50% loss":   func(p *properties) { p.Loss = 0.5 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(30) {
				started := startImpairedCall(newSimulation(t, seed), wire.CostBackup, applyFault)
				assert.Less(t, started.measureFileDuration(), 10*time.Second, "seed %d", seed)
			}
		})
	}
}

func TestFileKeepsALossyUplinkBesideAMeteredOne(t *testing.T) {
	for seed := range uint64(5) {
		started := startImpairedCall(newSimulation(t, seed), wire.CostMetered, func(p *properties) { p.Loss = 0.5 })
		require.Less(t, started.measureFileDuration(), time.Minute, "seed %d", seed)
	}
}

func TestFileStaysOffTheBackupBesideASteadyNarrowUplink(t *testing.T) {
	for _, link := range []properties{buildLink(64*kbps, 600*ms, 0), buildLink(128*kbps, 600*ms, 0), buildLink(192*kbps, 600*ms, 0)} {
		for seed := range uint64(5) {
			s := newSimulation(t, seed)
			satellite, modem := s.newUplink(link), s.newUplink(buildLink(4*mbps, 60*ms, 0))
			modem.cost = wire.CostBackup
			started := s.newSession(satellite, modem)
			s.RunFor(10 * time.Second)
			started.waitForIdenticalFile(started.field, started.sendFile(started.field, 500_000, wire.ChunkSize), 10*time.Minute)
			require.Less(t, modem.up.GetCounters().SentBytes, 25_000, "%v bit/s, seed %d", link.Rate, seed)
		}
	}
}
