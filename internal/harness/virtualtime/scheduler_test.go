package virtualtime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/timerqueue"
)

func TestActionsRunByTimeAndThenInOrderOfScheduling(t *testing.T) {
	s := NewScheduler(1)
	var order []int
	for index, delay := range []time.Duration{2, 1, 2, 1, 2, 3} {
		s.Schedule(delay*time.Second, func() { order = append(order, index) })
	}
	s.RunFor(2 * time.Second)
	require.Equal(t, []int{1, 3, 0, 2, 4}, order)
	require.True(t, s.RunUntil(time.Minute, func() bool { return len(order) == 6 }))
	require.Equal(t, 3*time.Second, s.Now())
}

func TestTimerFiresOnlyAtItsLastDueTime(t *testing.T) {
	s := NewScheduler(1)
	var firedAt []time.Duration
	moved := timerqueue.Timer{Fire: func(now time.Duration) { firedAt = append(firedAt, now) }}
	cancelled := moved
	s.SetTimer(&moved, time.Second)
	s.SetTimer(&cancelled, time.Second)
	s.SetTimer(&moved, 5*time.Second)
	s.SetTimer(&cancelled, clock.Never)
	s.RunFor(time.Minute)
	require.Equal(t, []time.Duration{5 * time.Second}, firedAt)
}
