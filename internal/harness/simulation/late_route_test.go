package simulation

import (
	"testing"
	"time"
)

func TestLateCallReturnsToAShortUplinkWhoseAddressHasChanged(t *testing.T) {
	chosen := newSessionConfig(300*time.Millisecond, 40*time.Millisecond)
	chosen.expertUplinks = append(chosen.expertUplinks, uplinkConfig{delay: 300 * time.Millisecond, rate: 1_000_000})
	chosen.hasFixedCandidates = true
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		s.expert.uplinks[0].generation++
	})
}

func TestLateRelayedCallReturnsToAShortUplinkWhoseAddressHasChanged(t *testing.T) {
	chosen := newSessionConfig(300*time.Millisecond, 40*time.Millisecond)
	chosen.expertUplinks = append(chosen.expertUplinks, uplinkConfig{delay: 300 * time.Millisecond, rate: 1_000_000})
	chosen.hasFixedCandidates, chosen.needsRelay = true, true
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(4 * joinDuration)
		s.expert.uplinks[0].generation++
	})
}
