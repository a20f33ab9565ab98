package signaling_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func TestResetConnectionIsAnnouncedWithoutAFarewell(t *testing.T) {
	cluster := signalingtest.Start(t, 1)
	connections := make(chan *net.TCPConn, 2)
	transport := new(http.Transport)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			connections <- conn.(*net.TCPConn)
		}
		return conn, err
	}
	cluster.HTTPClient = &http.Client{Transport: transport}
	for sessionID, isReset := range map[string]bool{"reset": true, "closed": false} {
		_, expert := cluster.JoinSession(sessionID, 1, 1)
		fieldConn, _ := <-connections, <-connections
		if isReset {
			require.NoError(t, fieldConn.SetLinger(0))
			require.NoError(t, fieldConn.Close())
		} else {
			require.NoError(t, fieldConn.CloseWrite())
		}
		testsupport.WaitUntil(t, "the leader knows that the socket has ended", func() bool {
			detail, err := cluster.GetNode(1).InspectSession(t.Context(), sessionID)
			return err == nil && slices.ContainsFunc(detail.Peers, func(peer *nodewire.PeerPresence) bool {
				return peer.Role == wire.Role_FIELD && peer.Gateway == 0
			})
		})
		request, isPeerClosed := expert.Submit(registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1})), false
		expert.Receive(func(message *wire.ServerMessage) bool {
			isPeerClosed = isPeerClosed || message.GetIsPeerClosed()
			require.False(t, message.HasPeerFarewell, sessionID)
			return message.Reply.GetRequestId() == request.Id
		})
		require.True(t, isPeerClosed, sessionID)
	}
}
