package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

// If the uplink fails as a switch is recorded, the field peer's next frames and its new epoch may take a satellite route.
func TestExpertWaitsASecondForTheFieldPeerToAdoptASwitchOfPaths(t *testing.T) {
	runCellularSession(t, func(sim *simulator, s *session) {
		expert, field := s.expert.getNewestInstance(), s.field.getNewestInstance()
		epoch, version := expert.grant.Epoch, expert.receivedVersion
		defer s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic, Loss: 1})()
		require.True(t, sim.RunUntil(10*time.Second, func() bool { return expert.receivedVersion > version }))
		field.suspendProcess(false)
		defer field.resumeProcess()
		sim.RunFor(900 * time.Millisecond)
		require.Equal(t, epoch, expert.grant.Epoch)
		require.True(t, sim.RunUntil(time.Second, func() bool { return expert.grant.Epoch > epoch }))
		require.Equal(t, wire.Reason_PATH_SWITCH, expert.grant.Reason)
	})
}
