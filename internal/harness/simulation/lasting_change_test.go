package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

func TestLadderClimbsAfterALastingRiseOfTheRoundTrip(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		defer s.field.impairLinks(bothDirections, impairment{Traffic: allTraffic, Delay: 260 * time.Millisecond})()
		sim.RunFor(40 * time.Second)
		s.checkStatuses(t, wire.Status_HEALTHY)
		defer s.field.dropRecords(packet.KindFragment, packet.KindParity, packet.KindStreamFragment, packet.KindPiece)()
		hasClimbed := func() bool { return s.expert.getNewestInstance().grant.Step == wire.Step_PATH_RESTART }
		assert.True(t, sim.RunUntil(degradedDeadline, hasClimbed))
	})
}

func TestRelayedCallGetsItsStandbyAfterRepeatedRestarts(t *testing.T) {
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	chosen.needsRelay = true
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		for restartCount := range 9 {
			sim.RunFor(6 * time.Second)
			relayPathCount := 0
			for _, path := range s.expert.getNewestInstance().grant.Paths {
				if path.Kind == wire.PathKind_RELAY && !path.Retired {
					relayPathCount++
				}
			}
			assert.Equal(t, 2, relayPathCount, "after %d restarts", restartCount)
			s.field.crashDevice(false)
			s.field.startInstance()
		}
	})
}

func TestPeerWhoseTokenIsRefusedKeepsHealing(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		defer setTemporarily(sim, s.field.name, &s.field.tokenAge, 2*tokenLifetime, 0)()
		field := s.field.getNewestInstance()
		field.engine.SetToken(field.issueToken())
		sim.runFault(time.Minute, s.field.impairLinks(bothDirections, blackout))
		for outageCount := range 12 {
			sim.RunFor(4 * time.Second)
			require.Less(t, sim.Now()-s.pictures[len(s.pictures)-1].takenAt, time.Second, "after %d outages", outageCount+1)
			interruptField(s, 1500*time.Millisecond)
		}
	})
}
