package sockets

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagIncludesTheTimeInTheKernelBuffer(t *testing.T) {
	const readerDelay = 20 * time.Millisecond
	var lag time.Duration
	var source netip.AddrPort
	factory, err := NewFactory(func(sample time.Duration) { lag = sample })
	require.NoError(t, err)
	defer factory.Close()
	socket, err := factory.ListenUDP(netip.MustParseAddr("127.0.0.1"),
		func(_ []byte, from netip.AddrPort) { source = from })
	require.NoError(t, err)
	defer socket.Close()

	// The kernel turns timestamps on asynchronously, so early samples can be 0.
	for attemptCount := 0; lag < readerDelay; attemptCount++ {
		require.Less(t, attemptCount, 500)
		for range lagSamplePeriod {
			require.NoError(t, socket.WriteTo([]byte("frame"), socket.LocalAddr()))
		}
		time.Sleep(readerDelay)
		for factory.ReadSockets() {
			require.Equal(t, socket.LocalAddr(), source)
		}
	}
}
