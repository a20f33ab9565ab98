package acceptance

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// readOnlyDialer opens one socket, which discards every message of the peer.
type readOnlyDialer struct {
	client.Dialer
	hasDialed atomic.Bool
}

type readOnlySocket struct{ client.Socket }

func (d *readOnlyDialer) DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (client.Socket, error) {
	if d.hasDialed.Swap(true) {
		return nil, net.ErrClosed
	}
	socket, err := d.Dialer.DialSocket(ctx, nodeURL, local)
	return readOnlySocket{socket}, err
}

func (readOnlySocket) WriteMessage([]byte) error { return nil }

func TestUpgradeRequestAloneJoins(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	s.startReceiver()
	tap := &dialerTap{dialer: &readOnlyDialer{Dialer: client.NewWebSocketDialer(nil, nil)}}
	s.connectPeer(token.RoleField, client.Config{Store: client.NewDirectoryStore(s.stateDirectory), Dialer: tap})
	waitUntil(t, "the join has a final reply", func() bool { return len(tap.listResults(wire.NewJoinRequest())) > 0 })
}
