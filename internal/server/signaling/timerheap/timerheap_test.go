package timerheap_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/timerheap"
)

func TestTimersFireOnceAtTheirEarliestTime(t *testing.T) {
	var heap timerheap.Heap[string]
	advanced := &timerheap.Timer[string]{Item: "advanced"}
	postponed := &timerheap.Timer[string]{Item: "postponed"}
	cancelled := &timerheap.Timer[string]{Item: "cancelled"}
	heap.Schedule(advanced, time.Unix(9, 0))
	heap.Schedule(postponed, time.Unix(3, 0))
	heap.Schedule(cancelled, time.Unix(1, 0))
	heap.Schedule(advanced, time.Unix(2, 0))
	heap.Schedule(postponed, time.Unix(9, 0))
	heap.Cancel(cancelled)
	heap.Cancel(cancelled)

	require.Empty(t, heap.PopDue(time.Unix(1, 0)))
	require.Equal(t, []string{"advanced", "postponed"}, heap.PopDue(time.Unix(3, 0)))
	heap.Schedule(cancelled, time.Unix(4, 0))
	require.Equal(t, []string{"cancelled"}, heap.PopDue(time.Unix(9, 0)))
}
