package native

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArenaBuffersDoNotOverlap(t *testing.T) {
	const size = 1200
	var arena datagramArena
	for range 2 {
		var buffers [][]byte
		for index := range 200 {
			// One byte more than was allocated must not reach the next buffer.
			buffers = append(buffers, append(arena.allocate(size), bytes.Repeat([]byte{byte(index)}, size+index%2)...))
		}
		for index, buffer := range buffers {
			require.Equal(t, bytes.Repeat([]byte{byte(index)}, size+index%2), buffer)
		}
		arena.release()
		require.Empty(t, arena.blocks)
	}
}
