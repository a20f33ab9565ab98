package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

var directBlackout = impairment{Traffic: directTraffic, Loss: 1}

func TestCallWithoutAStandbyTakesTheCapacityForStalledSessions(t *testing.T) {
	t.Run("by a spare path", func(t *testing.T) { checkRecoveryOnNearlyFullRelays(t, false, 6*time.Second) })
	t.Run("by a fallback", func(t *testing.T) { checkRecoveryOnNearlyFullRelays(t, true, 10*time.Second) })
}

func checkRecoveryOnNearlyFullRelays(t *testing.T, ignoresUrgency bool, timeout time.Duration) {
	runSession(t, func(sim *simulator, s *session) {
		setLoad := func(isNearlyFull, isFull bool) {
			for _, r := range sim.relays {
				r.isNearlyFull, r.isFull, r.ignoresUrgency = isNearlyFull, isFull, ignoresUrgency
			}
		}
		defer setLoad(false, false)
		setLoad(true, true)
		sim.RunFor(joinDuration)
		setLoad(true, false)
		sim.RunFor(15 * time.Second)
		expert := s.expert.getNewestInstance()
		assert.Zero(t, expert.grant.CountUsablePaths(wire.PathKind_RELAY))
		defer s.field.impairLinks(bothDirections, directBlackout)()
		sim.RunFor(timeout)
		assert.Equal(t, wire.Status_HEALTHY, expert.status.Status)
	})
}

func TestRejoinWithoutARelayHealsSoonAfterOneHasCapacity(t *testing.T) {
	for _, fullDuration := range []time.Duration{time.Second, 13 * time.Second} {
		runSession(t, func(sim *simulator, s *session) {
			defer s.field.impairLinks(bothDirections, directBlackout)()
			sim.RunFor(joinDuration)
			sim.relays[0].isFull, sim.relays[1].isFull = true, true
			s.field.crashDevice(false)
			s.field.ensureInstance()
			sim.RunFor(fullDuration)
			sim.relays[0].isFull, sim.relays[1].isFull = false, false
			sim.RunFor(5 * time.Second)
			assert.Equal(t, wire.Status_HEALTHY, s.expert.getNewestInstance().status.Status, "after %v", fullDuration)
		})
	}
}

func TestLateCallLeavesDrainingRelaysWithoutAStall(t *testing.T) {
	for _, isStandbyDisabled := range []bool{false, true} {
		t.Run(fmt.Sprint("standby disabled ", isStandbyDisabled), func(t *testing.T) {
			chosen := newSessionConfig(600*time.Millisecond, 5*time.Millisecond)
			chosen.needsRelay, chosen.isStandbyDisabled = true, isStandbyDisabled
			runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
				sim.RunFor(30 * time.Second)
				assert.Equal(t, wire.Reason_VIDEO_LATE, s.expert.getNewestInstance().status.Reason)
				gapCount := len(s.listPictureGaps(sim.Now()))
				for range 3 {
					draining := sim.relays[slices.IndexFunc(sim.relays, func(r *relay) bool { return len(r.paths) > 0 })]
					draining.isDraining = true
					assert.True(t, sim.RunUntil(30*time.Second, func() bool { return len(draining.paths) == 0 }), "the drain timed out")
					draining.stopProcess()
					draining.startProcess()
					sim.RunFor(5 * time.Second)
				}
				assert.Len(t, s.listPictureGaps(sim.Now()), gapCount)
			})
		})
	}
}
