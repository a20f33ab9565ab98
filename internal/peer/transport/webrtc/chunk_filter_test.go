package webrtc

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/wakeup"
)

// chunkCounter counts the packets that are written, by the type of their first chunk.
type chunkCounter struct {
	net.Conn
	counts map[byte]int
}

func (c chunkCounter) Write(packet []byte) (int, error) {
	c.counts[packet[sctpHeaderSize]]++
	return len(packet), nil
}

func TestOnlyForwardTSNChunksAreRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counter := chunkCounter{counts: map[byte]int{}}
		filter := &chunkFilter{Conn: counter, dataWritten: wakeup.NewSignal()}
		for range 100 {
			for _, chunkType := range []byte{chunkData, chunkForwardTSN} {
				_, err := filter.Write(append(make([]byte, sctpHeaderSize), chunkType))
				require.NoError(t, err)
			}
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(t, map[byte]int{chunkData: 100, chunkForwardTSN: 5}, counter.counts)
	})
}
