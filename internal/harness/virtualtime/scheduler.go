// Package virtualtime orders the events of the harnesses. A [Scheduler] runs them on
// virtual time. The link shaper runs the same [timerqueue.Queue] on the real clock.
package virtualtime

import (
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// Scheduler is a virtual clock with an event queue and a seeded random source.
type Scheduler struct {
	timerqueue.Queue
	// Random must be the only source of randomness in a simulation.
	Random *rand.Rand
	now    time.Duration
}

// NewScheduler returns a scheduler at time zero.
func NewScheduler(seed uint64) *Scheduler { return &Scheduler{Random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the virtual time.
func (s *Scheduler) Now() time.Duration { return s.now }

// Schedule runs action after delay. Simultaneous actions run in the order of scheduling.
func (s *Scheduler) Schedule(delay time.Duration, action func()) {
	s.SetTimer(&timerqueue.Timer{Fire: func(time.Duration) { action() }}, s.now+max(delay, 0))
}

// ScheduleEvery runs action after each period, without end.
func (s *Scheduler) ScheduleEvery(period time.Duration, action func()) {
	timer := new(timerqueue.Timer)
	timer.Fire = func(now time.Duration) {
		action()
		s.SetTimer(timer, now+period)
	}
	s.SetTimer(timer, s.now+period)
}

// RunFor advances the time by duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	end := s.now + duration
	for due := s.GetNextDue(); due <= end; due = s.GetNextDue() {
		s.now = max(s.now, due)
		s.PopTimer().Fire(s.now)
	}
	s.now = max(s.now, end)
}

// RunUntil advances the time until condition, checked once per virtual millisecond,
// holds. It reports false if timeout passes first.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := s.now + timeout; !condition(); s.RunFor(min(time.Millisecond, deadline-s.now)) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

// DrawDuration returns a uniform duration from zero to limit.
func (s *Scheduler) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.Random.Int64N(int64(limit) + 1))
}
