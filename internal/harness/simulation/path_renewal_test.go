package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestRelayedCallKeepsItsStandbyThroughRepeatedDrains(t *testing.T) {
	chosen := newSessionConfig(30*time.Millisecond, 5*time.Millisecond)
	chosen.needsRelay = true
	for crashedIndex := range 2 {
		runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
			sim.RunFor(3 * joinDuration)
			for count := range 10 {
				drained := sim.relays[count%2]
				drained.isDraining = true
				sim.RunFor(7 * time.Second)
				drained.stopProcess()
				sim.runFault(500*time.Millisecond, drained.startProcess)
			}
			sim.RunFor(15 * time.Second)
			sim.relays[crashedIndex].stopProcess()
			sim.runFault(10*time.Second, sim.relays[crashedIndex].startProcess)
			for _, gap := range s.listPictureGaps(sim.Now()) {
				assert.Less(t, gap.end-gap.start, 3*time.Second, "the freeze %v", gap)
			}
		})
	}
}

func TestFileLeavesAMeteredUplinkOnceAnotherWorksOnANewPath(t *testing.T) {
	chosen := newSessionConfig(30*time.Millisecond, 5*time.Millisecond)
	chosen.hasFixedCandidates, chosen.isStandbyDisabled = true, true
	chosen.fieldUplinks = append(chosen.fieldUplinks, chosen.fieldUplinks[0])
	chosen.fieldUplinks[1].cost = wire.CostMetered
	for outage, timeout := range map[time.Duration]time.Duration{0: 30 * time.Second, time.Minute: 4 * time.Minute} {
		runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
			sim.RunFor(5 * joinDuration)
			field, restore := s.field.getNewestInstance(), s.field.impairUplinks(s.field.uplinks[:1], bothDirections, blackout)
			field.sendFile(4 * chunkSize)
			sim.runFault(outage, restore)
			s.field.uplinks[0].generation++
			sim.RunUntil(timeout, func() bool { return field.transfers[1].State.IsTerminal() })
			assert.Equal(t, wire.TransferState_TRANSFER_COMPLETED, field.transfers[1].State)
		})
	}
}
