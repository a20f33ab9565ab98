package network

import (
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

var loopback = netip.MustParseAddr("127.0.0.1")

func TestHostDeliversDatagramsWithTheirSource(t *testing.T) {
	defer goleak.VerifyNone(t)
	received := make(chan string, 1)
	socket, err := Host{}.ListenUDP(loopback, func(packet []byte, source netip.AddrPort) {
		received <- string(packet) + " from " + source.String()
	})
	require.NoError(t, err)
	require.NoError(t, socket.WriteTo([]byte("probe"), socket.LocalAddr()))
	require.Equal(t, "probe from "+socket.LocalAddr().String(), <-received)
	require.NoError(t, socket.Close())
	require.ErrorIs(t, socket.WriteTo(nil, socket.LocalAddr()), net.ErrClosed)
}

func TestHostDialsFromTheGivenOrTheDefaultInterface(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for _, local := range []netip.Addr{{}, loopback} {
		conn, err := Host{}.DialTCP(t.Context(), local, listener.Addr().String())
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
}

func TestHostListsLoopbackLast(t *testing.T) {
	locals, err := Host{}.ListInterfaces()
	require.NoError(t, err)
	require.Equal(t, len(locals)-1, slices.IndexFunc(locals, netip.Addr.IsLoopback))
}
