package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

// Without signaling, a session whose direct path cannot gather again stays on its standby, which no attempt has put in use.
// When signaling returns, the first update may show that path as retired, and the overdue wait then discards the evidence on it.
func TestRetiredStandbyKeepsCarryingVideoAfterSignalingOutage(t *testing.T) {
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	chosen.hasFixedCandidates = true
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		expert := s.expert.getNewestInstance()
		standby := expert.grant.Paths[len(expert.grant.Paths)-1]
		require.Equal(t, wire.PathKind_RELAY, standby.Kind)
		defer s.field.impairLinks(bothDirections, signalingBlackout)()
		restoreExpertSignaling := s.expert.impairLinks(bothDirections, signalingBlackout)
		endOutage := s.field.impairLinks(bothDirections, blackout)
		sim.RunFor(3 * time.Second)
		s.measureReturnDelay(endOutage)

		defer disconnectUsedRelays(sim)()
		sim.RunFor(3 * time.Second)
		gapCount := len(s.listPictureGaps(sim.Now()))
		restoreExpertSignaling()
		sim.RunFor(15 * time.Second)
		assert.Len(t, s.listPictureGaps(sim.Now()), gapCount)
		assert.Equal(t, wire.Status_HEALTHY, expert.status.Status)
		assert.True(t, expert.grant.FindPath(wire.PathID(standby.Id)).GetRetired())
	})
}

func TestStandbyThatIsRetiredDuringALinkOutageEndsItWithoutSignaling(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		expert := s.expert.getNewestInstance()
		defer s.field.impairLinks(bothDirections, signalingBlackout)()
		endOutage := s.field.impairLinks(bothDirections, blackout)
		defer disconnectUsedRelays(sim)()
		sim.RunFor(8 * time.Second)
		assert.Equal(t, 1, expert.grant.CountUsablePaths(wire.PathKind_RELAY), "the replacement")

		assert.Less(t, s.measureReturnDelay(endOutage), 500*time.Millisecond)
		gapCount := len(s.listPictureGaps(sim.Now()))
		sim.RunFor(15 * time.Second)
		assert.Len(t, s.listPictureGaps(sim.Now()), gapCount)
	})
}

func TestRetiredStandbyIsReplacedDuringALinkOutageByARegistryOfThePreviousRelease(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		const previousFormat = 2
		for _, server := range sim.cluster.servers {
			server.process.Leader.HandleFormat(previousFormat)
		}
		defer s.field.impairLinks(bothDirections, blackout)()
		defer disconnectUsedRelays(sim)()
		sim.RunFor(3 * time.Second)
		grant := s.expert.getNewestInstance().grant
		assert.Equal(t, 1, grant.CountUsablePaths(wire.PathKind_RELAY))
		assert.Len(t, grant.Paths, 2)
	})
}

// disconnectUsedRelays cuts the relays that hold a path off from the signaling nodes. They keep forwarding.
func disconnectUsedRelays(sim *simulator) (undo func()) {
	for _, r := range sim.relays {
		if len(r.paths) > 0 {
			r.disconnectedNodes = math.MaxUint64
		}
	}
	return func() {
		for _, r := range sim.relays {
			r.disconnectedNodes = 0
		}
	}
}
