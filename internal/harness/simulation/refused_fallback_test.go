package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

// measureRecoveryByNewPath ends an outage with new addresses at both peers, which only a new path can use.
func measureRecoveryByNewPath(t *testing.T, outageDuration time.Duration, areRelaysFull bool) (elapsed time.Duration) {
	chosen := newSessionConfig(30*time.Millisecond, 5*time.Millisecond)
	chosen.hasFixedCandidates = true
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		setFull := func(isFull bool) {
			for _, r := range sim.relays {
				r.isFull = isFull
			}
		}
		defer setFull(false)
		setFull(true)
		sim.RunFor(joinDuration)
		endOutage := s.field.impairLinks(bothDirections, directBlackout)
		sim.RunFor(outageDuration)
		s.field.uplinks[0].generation++
		s.expert.uplinks[0].generation++
		endOutage()
		setFull(areRelaysFull)
		endedAt := sim.Now()
		sim.RunUntil(2*time.Minute, func() bool { return s.expert.getNewestInstance().status.Status == wire.Status_HEALTHY })
		elapsed = sim.Now() - endedAt
	})
	t.Logf("relays full %t: healthy after %v", areRelaysFull, elapsed)
	return elapsed
}

func TestRefusedRelayFallbackDoesNotBlockTheRejoin(t *testing.T) {
	assert.Less(t, measureRecoveryByNewPath(t, 10*time.Second, true), 15*time.Second, "recovery while all relays are full")
}

func TestNewDirectPathsAreTriedForAsLongAsEveryRelayIsFull(t *testing.T) {
	for _, outageDuration := range []time.Duration{25 * time.Second, 70 * time.Second, 200 * time.Second} {
		// The backoff of new paths reaches 32 s.
		assert.Less(t, measureRecoveryByNewPath(t, outageDuration, true), 35*time.Second)
	}
}

func TestRefusedRelayFallbackIsGrantedSoonAfterARelayHasCapacity(t *testing.T) {
	for _, outageDuration := range []time.Duration{12 * time.Second, 33 * time.Second, 70 * time.Second, 95 * time.Second, 200 * time.Second} {
		assert.Less(t, measureRecoveryByNewPath(t, outageDuration, false), 5*time.Second)
	}
}
