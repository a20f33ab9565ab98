package netem

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// WrapClock returns a clock with the time of base whose callbacks run on the scheduler
// goroutine, so they must not block. That saves a goroutine per callback, and
// their lateness counts as lag. No callback runs after Close.
func (s *Shaper) WrapClock(base clock.Clock) clock.Clock { return schedulerClock{base, s} }

type schedulerClock struct {
	clock.Clock
	shaper *Shaper
}

func (c schedulerClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	s := c.shaper
	t := &callbackTimer{shaper: s}
	t.timer.Fire = func(time.Duration) { s.outputs = append(s.outputs, output{callback: callback}) }
	t.Reset(delay)
	return t
}

type callbackTimer struct {
	shaper *Shaper
	timer  timerqueue.Timer
}

func (t *callbackTimer) Reset(delay time.Duration) bool {
	now := t.shaper.lock()
	defer t.shaper.mutex.Unlock()
	wasScheduled := t.timer.IsScheduled()
	t.shaper.scheduler.SetTimer(&t.timer, now+min(max(0, delay), clock.Never))
	return wasScheduled
}

func (t *callbackTimer) Stop() bool { return t.Reset(clock.Never) }
