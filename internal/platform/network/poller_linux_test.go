package network

import (
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestPoller(t *testing.T) *Poller {
	poller, err := NewPoller()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, poller.Close()) })
	return poller
}

// startPoller returns a poller whose sockets are read until the test ends.
func startPoller(t *testing.T) *Poller {
	poller := newTestPoller(t)
	var reading sync.WaitGroup
	t.Cleanup(reading.Wait)
	reading.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			poller.ReadSockets()
		}
	})
	return poller
}

func readSocketsUntil(t *testing.T, poller *Poller, condition func() bool) {
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition does not hold after a minute")
		poller.ReadSockets()
	}
}

func TestPollerDeliversABacklogInOrderWithItsSource(t *testing.T) {
	for _, local := range []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()} {
		t.Run(local.String(), func(t *testing.T) {
			host := Host{Poller: newTestPoller(t)}
			sender, err := host.ListenUDP(local, nil)
			if err != nil && local.Is6() {
				t.Skip("the machine has no IPv6 loopback: ", err)
			}
			require.NoError(t, err)
			defer sender.Close()
			var expected, received [][]byte
			receiver, err := host.ListenUDP(local, func(packet []byte, source netip.AddrPort) {
				if source == sender.LocalAddr() {
					received = append(received, packet)
				}
			})
			require.NoError(t, err)
			defer receiver.Close()
			for index := range 2*maxReadCount + 1 {
				expected = append(expected, []byte{byte(index)})
				require.NoError(t, sender.WriteTo(expected[index], receiver.LocalAddr()))
			}
			readSocketsUntil(t, host.Poller, func() bool { return len(received) >= len(expected) })
			require.Equal(t, expected, received)
		})
	}
}

func TestPacketAgeIncludesTheWaitInTheSocket(t *testing.T) {
	const waitTime = 20 * time.Millisecond
	host := Host{Poller: newTestPoller(t)}
	var socket Socket
	var age time.Duration
	socket, err := host.ListenUDP(netip.MustParseAddr("127.0.0.1"), func([]byte, netip.AddrPort) { age = socket.(AgeReporter).GetPacketAge() })
	require.NoError(t, err)
	defer socket.Close()
	// The kernel starts to date packets on arrival some time after the first socket has asked for that.
	readSocketsUntil(t, host.Poller, func() bool {
		if age >= waitTime {
			return true
		}
		require.NoError(t, socket.WriteTo([]byte{1}, socket.LocalAddr()))
		time.Sleep(waitTime)
		return false
	})
}

func TestClosedPolledSocketIsUnregisteredAndRefusesWrites(t *testing.T) {
	host := Host{Poller: newTestPoller(t)}
	socket, err := host.ListenUDP(netip.MustParseAddr("127.0.0.1"), nil)
	require.NoError(t, err)
	require.NoError(t, socket.Close())
	require.Empty(t, host.Poller.sockets)
	require.ErrorIs(t, socket.WriteTo([]byte{1}, socket.LocalAddr()), syscall.EBADF)
}
