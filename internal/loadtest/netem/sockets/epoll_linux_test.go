package sockets

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLagIncludesTheTimeInTheKernelBuffer(t *testing.T) {
	const readerDelay = 20 * time.Millisecond
	lags, received := make(chan time.Duration, 1), make(chan struct{})
	factory, err := NewFactory(func(lag time.Duration) { lags <- lag })
	require.NoError(t, err)
	defer factory.Close()
	socket, err := factory.ListenUDP(netip.MustParseAddr("127.0.0.1"), func([]byte, netip.AddrPort) { received <- struct{}{} })
	require.NoError(t, err)
	defer socket.Close()
	sendDatagram := func() { require.NoError(t, socket.WriteTo([]byte("frame"), socket.LocalAddr())) }

	for range lagSamplePeriod - 1 {
		sendDatagram()
		<-received
	}
	// The kernel turns timestamps on asynchronously, so early samples can be 0.
	for attemptCount := 0; <-lags < readerDelay; attemptCount++ {
		require.Less(t, attemptCount, 500)
		// The first datagram blocks the reader, and the second is the sample.
		for range lagSamplePeriod {
			sendDatagram()
		}
		time.Sleep(readerDelay)
		for range lagSamplePeriod {
			<-received
		}
	}
}
