package netem

import (
	"context"
	"time"

	"github.com/galewright/galewright/internal/platform/timerqueue"
	"github.com/galewright/galewright/internal/platform/wakeup"
)

// maxBatchSize limits the timers fired per acquisition of the shaper's mutex, so
// that a backlog does not block senders and shows up as lag.
const maxBatchSize = 128

// scheduler runs the timers of a shaper on the real clock. Instants are durations since origin.
type scheduler struct {
	origin time.Time
	timers timerqueue.Queue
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

// SetTimer is [timerqueue.Queue.SetTimer], and wakes the goroutine if necessary.
func (s *scheduler) SetTimer(timer *timerqueue.Timer, due time.Duration) {
	s.timers.SetTimer(timer, due)
	if due < s.wakeAt && s.tickInterval == 0 {
		s.wakeAt = due
		s.wake.Notify()
	}
}

// fireTimers fires a batch of the timers that are due and returns when the next one is.
func (s *scheduler) fireTimers(now time.Duration) time.Duration {
	s.wakeAt = 0
	for count := 0; count < maxBatchSize && s.timers.GetNextDue() <= now; count++ {
		s.lag.recordSample(now - s.timers.GetNextDue())
		s.timers.PopTimer().Fire(now)
	}
	s.wakeAt = s.timers.GetNextDue()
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
