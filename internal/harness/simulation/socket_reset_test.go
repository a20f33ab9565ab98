package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestPeerBehindAResettingMiddleboxIsNotAbsent(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		defer s.field.impairLinks(bothDirections, blackout)()
		sockets := s.field.getNewestInstance().sockets
		require.Len(t, sockets, 1)
		for _, reset := range sockets {
			reset.server.Execute(reset.accepted.HandleClose)
		}
		sim.RunFor(20 * time.Second)
		status := s.expert.getNewestInstance().status
		require.Equal(t, wire.Status_DEGRADED, status.Status)
		require.Equal(t, wire.Reason_CONNECTION_CLOSED, status.Reason)
		require.Equal(t, wire.Status_DEGRADED, s.getServerStatus())
		require.Equal(t, wire.Reason_CONNECTION_CLOSED, s.detail.Summary.Reason)
	})
}
