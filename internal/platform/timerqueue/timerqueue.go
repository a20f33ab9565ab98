// Package timerqueue orders the timers of an event loop or a simulation.
package timerqueue

import (
	"container/heap"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// Timer is a reusable callback. The zero value is not scheduled.
type Timer struct {
	// Fire is called by the owner of the queue once the timer is due.
	Fire        func(now time.Duration)
	isScheduled bool
	heapIndex   int
}

// IsScheduled reports whether the timer is in a queue.
func (t *Timer) IsScheduled() bool { return t.isScheduled }

// Queue orders timers by their due time, and simultaneous ones in the order in
// which they were set. It reads no clock. The zero value is empty.
type Queue struct {
	entries  timerHeap
	setCount uint64
}

// SetTimer schedules or moves timer. A due of [clock.Never] cancels it.
func (q *Queue) SetTimer(timer *Timer, due time.Duration) {
	if due >= clock.Never {
		if timer.isScheduled {
			heap.Remove(&q.entries, timer.heapIndex)
		}
		return
	}
	if !timer.isScheduled {
		q.entries.Push(timer)
	}
	q.setCount++
	q.entries[timer.heapIndex] = heapEntry{due, q.setCount, timer}
	heap.Fix(&q.entries, timer.heapIndex)
}

// GetNextDue returns when the first timer is due, or [clock.Never].
func (q *Queue) GetNextDue() time.Duration {
	if len(q.entries) == 0 {
		return clock.Never
	}
	return q.entries[0].due
}

// PopTimer removes and returns the first timer. The queue must not be empty.
func (q *Queue) PopTimer() *Timer { return heap.Pop(&q.entries).(*Timer) }

// timerHeap implements [heap.Interface] for values of type *Timer.
type timerHeap []heapEntry

// heapEntry holds the sort key, so that comparisons stay within the heap's own memory.
type heapEntry struct {
	due      time.Duration
	sequence uint64
	timer    *Timer
}

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].sequence < h[j].sequence
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer.heapIndex, h[j].timer.heapIndex = i, j
}

func (h *timerHeap) Push(element any) {
	timer := element.(*Timer)
	timer.isScheduled, timer.heapIndex = true, len(*h)
	*h = append(*h, heapEntry{timer: timer})
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last].timer
	(*h)[last], *h = heapEntry{}, (*h)[:last]
	timer.isScheduled = false
	return timer
}
