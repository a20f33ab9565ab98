package webrtc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestReceiverRemovesPadding(t *testing.T) {
	for _, isNative := range []bool{false, true} {
		field, expert := createSRTPSessions(t, isNative)
		for _, paddingSize := range []int{1, maxPaddingSize, 0} {
			packet, err := field.encryptDatagram(1, []byte("text\x02"), paddingSize)
			require.NoError(t, err)
			require.Len(t, packet, len("text\x02")+paddingSize+field.overhead)
			require.Equal(t, "text\x02", string(expert.decryptPacket(bytes.Clone(packet))))
		}
	}
}

func TestOnlyDatagramsOfSimilarSizeFormARun(t *testing.T) {
	var datagrams []wire.Datagram
	for _, size := range []int{40, 1100, 1100, 1101, 1103, 1104, 1102, 1200} {
		datagrams = append(datagrams, wire.Datagram{Bytes: make([]byte, size)})
	}
	var runs [][2]int
	for end, size := 0, 0; end < len(datagrams); {
		end, size = findSimilarSizes(datagrams, end)
		runs = append(runs, [2]int{end, size})
	}
	require.Equal(t, [][2]int{{1, 40}, {5, 1103}, {7, 1104}, {8, 1200}}, runs)
}
