package httpclient_test

import (
	"context"
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/platform/network/httpclient"
)

func TestCancelledDialClosesItsConnectionDuringTheHandshake(t *testing.T) {
	listener, access := testsupport.Listen(t), network.NewAccess(network.Host{}, clock.NewSystem())
	for range 50 {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() {
			_, err := httpclient.DialWebSocket(ctx, httpclient.New(ctx, access, netip.Addr{}, nil, nil), "wss://"+listener.Addr().String())
			result <- err
		}()
		conn, err := listener.Accept()
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		require.NoError(t, err)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		require.NoError(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
		_, err = io.Copy(io.Discard, conn)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
}
