package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestRegistryIsNotBlamedOnceNoNodeAnswers(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		restoreMajority := sim.stopMajority(0)
		s.expert.crashDevice(false)
		s.expert.startInstance()
		sim.RunFor(8 * time.Second)
		expert := s.expert.getNewestInstance()
		require.Equal(t, wire.Reason_REGISTRY_UNAVAILABLE, expert.status.Reason)

		defer s.expert.impairLinks(bothDirections, blackout)()
		restoreMajority()
		sim.RunFor(20 * time.Second)
		require.Equal(t, wire.Reason_SIGNALING_UNREACHABLE, expert.status.Reason)
	})
}
