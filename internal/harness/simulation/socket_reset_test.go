package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/wire"
)

func TestPeerBehindAResettingMiddleboxIsNotAbsent(t *testing.T) {
	knownissue.ExpectFailure(t, "a running peer is reported as absent")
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
		require.NotEqual(t, wire.Status_HEALTHY, status.Status)
		require.NotEqual(t, wire.Reason_PEER_ABSENT, status.Reason, "a running peer is reported as absent")
	})
}
