package netem

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/network"
)

// findPublicAddress returns the source address that others see on packets from socket.
func findPublicAddress(t testing.TB, socket network.Socket) netip.AddrPort {
	sources := make(chan netip.AddrPort, 1)
	server, err := network.Host{}.ListenUDP(controlIP, func(_ []byte, source netip.AddrPort) { sources <- source })
	require.NoError(t, err)
	defer server.Close()
	require.NoError(t, socket.WriteTo([]byte("probe"), server.LocalAddr()))
	return <-sources
}

func TestPeersExchangeDatagramsOverRealSockets(t *testing.T) {
	config := newConfig(t, "", "")
	config.PublicPrefix = netip.PrefixFrom(controlIP, 32)
	shaper, err := New(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, shaper.Close()) }()
	arrivals := make(chan arrival, 1)
	receive := func(data []byte, source netip.AddrPort) { arrivals <- arrival{data: data, source: source} }
	field, err := shaper.NewHost(0, scenario.Field).ListenUDP(netip.Addr{}, receive)
	require.NoError(t, err)
	expert, err := shaper.NewHost(0, scenario.Expert).ListenUDP(netip.Addr{}, receive)
	require.NoError(t, err)

	source, destination := findPublicAddress(t, field), findPublicAddress(t, expert)
	sentAt := time.Now()
	require.NoError(t, field.WriteTo([]byte("frame"), destination))
	require.Equal(t, arrival{data: []byte("frame"), source: source}, <-arrivals)
	require.GreaterOrEqual(t, time.Since(sentAt), 100*time.Millisecond)
}

func TestLossyDialerConnectionsImplementNetConn(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var packetCount atomic.Int64
	// The first SYN is lost.
	dialer, err := NewLossyDialer(func(netip.AddrPort) float64 { return float64(max(0, 2-packetCount.Add(1))) },
		func(netip.AddrPort) time.Duration { return 0 }, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, dialer.Close()) }()
	start := time.Now()
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		if client, err = dialer.DialContext(t.Context(), "tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		assert.GreaterOrEqual(t, time.Since(start), time.Second)
		server, err = listener.Accept()
		return client, server, func() { _, _ = client.Close(), server.Close() }, err
	})
}
