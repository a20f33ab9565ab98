package daemon

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogDropsAndCountsWholeLines(t *testing.T) {
	const lineBytes, lineCount = 1 << 16, 3 * maxQueuedLogBytes >> 16
	reader, writer := io.Pipe()
	queue, line := newLogQueue(writer), strings.Repeat("x", lineBytes-1)+"\n"
	defer queue.flushAndClose()
	for range lineCount {
		_, err := io.WriteString(queue, line)
		require.NoError(t, err)
	}
	keptCount := lineCount - int(queue.droppedCount.Load())
	require.LessOrEqual(t, keptCount*lineBytes, 2*maxQueuedLogBytes)
	written := make([]byte, keptCount*lineBytes)
	_, err := io.ReadFull(reader, written)
	require.NoError(t, err)
	require.Equal(t, keptCount, strings.Count(string(written), line))
}
