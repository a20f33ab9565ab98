package wsloop

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"

	"github.com/gobwas/ws"

	"github.com/galewright/galewright/internal/platform/network"
)

var errEarlyMessage = errors.New("wsloop: the server sent a message before the client")

// Dial opens a socket to a ws:// or wss:// URL. The client must send the first message.
func (g *Group) Dial(ctx context.Context, url string, tlsConfig *tls.Config, open OpenFunc) error {
	base := new(transport)
	dialer := ws.Dialer{
		TLSConfig: tlsConfig,
		NetDial: func(ctx context.Context, _, address string) (_ net.Conn, err error) {
			base.Conn, err = network.Host{}.DialTCP(ctx, netip.Addr{}, address)
			return base, err
		},
	}
	secured, unread, _, err := dialer.Dial(ctx, url)
	if err != nil {
		return err
	}
	if unread != nil {
		return errors.Join(errEarlyMessage, base.Close())
	}
	_, err = g.adoptSocket(base, secured, ws.StateClientSide, open)
	return err
}
