package network

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchKeepsTheSizeOrderAndDestinationOfEachDatagram(t *testing.T) {
	loopback, host := netip.MustParseAddr("127.0.0.1"), Host{Poller: startPoller(t)}
	listen := func() (Socket, chan []byte) {
		received := make(chan []byte, 200)
		socket, err := host.ListenUDP(loopback, func(packet []byte, _ netip.AddrPort) { received <- packet })
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		return socket, received
	}
	for _, lacksSegmentation := range []bool{false, true} {
		sender, _ := listen()
		first, firstReceived := listen()
		second, secondReceived := listen()
		sizes := slices.Concat([]int{1200, 1200, 1199, 1199, 1200, 0, 0, 7}, slices.Repeat([]int{100}, 70), []int{1400, 1400})
		sender.(Batcher).StartBatch()
		sender.(*polledSocket).lacksSegmentation = lacksSegmentation
		for index, size := range sizes {
			require.NoError(t, sender.WriteTo(bytes.Repeat([]byte{byte(index)}, size), first.LocalAddr()))
		}
		require.NoError(t, sender.WriteTo([]byte("other"), second.LocalAddr()))
		require.NoError(t, sender.(Batcher).FinishBatch())
		require.NoError(t, sender.WriteTo([]byte("after"), second.LocalAddr()))

		requirePacket := func(received chan []byte, expected []byte) {
			select {
			case packet := <-received:
				require.Equal(t, string(expected), string(packet))
			case <-time.After(time.Minute):
				t.Fatalf("a datagram of %d bytes has not arrived", len(expected))
			}
		}
		for index, size := range sizes {
			requirePacket(firstReceived, bytes.Repeat([]byte{byte(index)}, size))
		}
		requirePacket(secondReceived, []byte("other"))
		requirePacket(secondReceived, []byte("after"))
	}
}
