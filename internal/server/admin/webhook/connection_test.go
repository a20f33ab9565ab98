package webhook

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
)

// newPipeDispatcher returns a dispatcher whose connections are in memory, and end at serve.
func newPipeDispatcher(t *testing.T, serve func(net.Conn)) (*Dispatcher, *http.Transport) {
	d := NewDispatcher(Config{URL: "http://endpoint.invalid", GetSigner: func() Signer { return nil }})
	transport := d.client.Transport.(*http.Transport)
	transport.Proxy = nil
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		t.Cleanup(func() { server.Close() })
		go serve(server)
		return client, nil
	}
	return d, transport
}

// lossyConn discards its input once isDead is set.
type lossyConn struct {
	net.Conn
	isDead atomic.Bool
}

func (c *lossyConn) Read(buffer []byte) (int, error) {
	for {
		if length, err := c.Conn.Read(buffer); err != nil || !c.isDead.Load() {
			return length, err
		}
	}
}

// singleListener accepts one connection.
type singleListener struct{ conn net.Conn }

func (l *singleListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*singleListener) Close() error   { return nil }
func (*singleListener) Addr() net.Addr { return nil }

func TestRetryLeavesADeadHTTP2Connection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var newest atomic.Pointer[lossyConn]
		protocols := new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		d, transport := newPipeDispatcher(t, func(conn net.Conn) {
			newest.Store(&lossyConn{Conn: conn})
			accept := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
			_ = (&http.Server{Handler: accept, Protocols: protocols}).Serve(&singleListener{newest.Load()})
		})
		transport.Protocols = protocols
		require.NoError(t, d.postEvent(t.Context(), api.Event{}))

		newest.Load().isDead.Store(true)
		require.Error(t, d.postEvent(t.Context(), api.Event{}))
		require.NoError(t, d.postEvent(t.Context(), api.Event{}))
	})
}

func TestSwitchOfProtocolsIsAFailedDelivery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := newPipeDispatcher(t, func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 4096))
			_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: other\r\n\r\n")
		})
		require.ErrorContains(t, d.postEvent(t.Context(), api.Event{}), "status is 101")
	})
}
