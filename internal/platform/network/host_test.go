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

func TestSelectAddressesKeepsOneGlobalAddressPerFamily(t *testing.T) {
	var addresses []net.Addr
	for _, text := range []string{"fe80::1/64", "192.0.2.1/24", "192.0.2.2/24", "2001:db8::1/64"} {
		ip, prefix, err := net.ParseCIDR(text)
		require.NoError(t, err)
		addresses = append(addresses, &net.IPNet{IP: ip, Mask: prefix.Mask})
	}
	require.Equal(t, []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}, selectAddresses(addresses))
}
