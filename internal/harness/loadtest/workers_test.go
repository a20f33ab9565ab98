package loadtest

import (
	"io"
	"net"
	"net/netip"
	"net/rpc"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/subprocess"
)

func TestUnreachableWorkerMakesTheRunInvalid(t *testing.T) {
	for name, serve := range map[string]func(net.Conn){
		"no answer":         func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) },
		"connection closed": func(conn net.Conn) { _, _ = conn.Read(make([]byte, 1<<10)); conn.Close() },
	} {
		near, far := net.Pipe()
		go serve(far)
		group := &workerGroup{
			clients:      []*rpc.Client{subprocess.NewClient(near)},
			peerNetworks: []netip.Prefix{netip.MustParsePrefix("127.1.0.0/18")},
		}
		err := group.watchWorkers(t.Context(), 100*time.Millisecond)
		require.ErrorIs(t, err, ErrWorkerLost, name)
		require.ErrorContains(t, err, "worker-1 at 127.1.0.0", name)
		near.Close()
	}
}
