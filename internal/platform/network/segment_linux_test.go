package network

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEitherEndLimitsTheSegmentSize(t *testing.T) {
	requireLimited := func(conn net.Conn, err error) {
		require.NoError(t, err)
		defer conn.Close()
		socket, err := conn.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		var segmentSize int
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			segmentSize, err = syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG)
		}))
		require.NoError(t, err)
		require.LessOrEqual(t, segmentSize+40, MaxTCPPacketSize)
	}
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	requireLimited(Host{}.DialTCP(t.Context(), loopback, plain.Addr().String()))

	limited, err := ListenForPeers("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer limited.Close()
	requireLimited(net.Dial("tcp", limited.Addr().String()))
}
