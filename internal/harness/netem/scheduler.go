package netem

import (
	"container/heap"
	"context"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/wakeup"
)

// maxBatchSize limits the timers fired per acquisition of the shaper's mutex, so
// that a backlog does not block senders and shows up as lag.
const maxBatchSize = 128

// timer is a reusable callback. A pipe has one, whatever its number of packets.
type timer struct {
	fire        func(now time.Duration)
	due         time.Duration
	isScheduled bool
	heapIndex   int
}

// scheduler orders the timers of a shaper. Instants are durations since origin.
type scheduler struct {
	origin time.Time
	timers timerHeap
	lag    lagHistogram
	// tickInterval, if positive, makes timers fire in batches at its multiples.
	tickInterval time.Duration
	// wakeAt is the instant at which the goroutine next looks at timers, unless wake is signalled.
	wakeAt    time.Duration
	wake      wakeup.Signal
	waitTimer *time.Timer
}

func newScheduler() scheduler {
	return scheduler{origin: time.Now(), wake: wakeup.NewSignal(), waitTimer: time.NewTimer(0)}
}

func (s *scheduler) getTime() time.Duration { return time.Since(s.origin) }

// setTimer schedules or moves t. A due of [clock.Never] cancels it.
func (s *scheduler) setTimer(t *timer, due time.Duration) {
	t.due = due
	switch {
	case t.isScheduled && due >= clock.Never:
		heap.Remove(&s.timers, t.heapIndex)
	case t.isScheduled:
		s.timers[t.heapIndex].due = due
		heap.Fix(&s.timers, t.heapIndex)
	case due < clock.Never:
		heap.Push(&s.timers, t)
	}
	if due < s.wakeAt && s.tickInterval == 0 {
		s.wakeAt = due
		s.wake.Notify()
	}
}

// fireTimers fires a batch of the timers that are due and returns when the next one is.
func (s *scheduler) fireTimers(now time.Duration) time.Duration {
	s.wakeAt = 0
	for count := 0; count < maxBatchSize && len(s.timers) > 0 && s.timers[0].due <= now; count++ {
		t := heap.Pop(&s.timers).(*timer)
		s.lag.recordSample(now - t.due)
		t.fire(now)
	}
	s.wakeAt = clock.Never
	if len(s.timers) > 0 {
		s.wakeAt = s.timers[0].due
	}
	return s.wakeAt
}

// waitUntil blocks, without the mutex, until instant or until an earlier timer is set.
func (s *scheduler) waitUntil(ctx context.Context, instant time.Duration) {
	if now := s.getTime(); s.tickInterval > 0 && instant > now {
		time.Sleep(s.tickInterval - now%s.tickInterval)
		return
	}
	s.waitTimer.Reset(instant - s.getTime())
	select {
	case <-s.waitTimer.C:
	case <-s.wake:
	case <-ctx.Done():
	}
}

// timerHeap implements [heap.Interface] for values of type *timer.
type timerHeap []heapEntry

// heapEntry repeats timer.due, so that comparisons stay within the heap's own memory.
type heapEntry struct {
	due time.Duration
	*timer
}

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].due < h[j].due }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(element any) {
	t := element.(*timer)
	t.isScheduled, t.heapIndex = true, len(*h)
	*h = append(*h, heapEntry{t.due, t})
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last].timer
	(*h)[last], *h = heapEntry{}, (*h)[:last]
	t.isScheduled = false
	return t
}
