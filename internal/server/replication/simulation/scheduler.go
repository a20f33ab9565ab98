package simulation

import (
	"cmp"
	"container/heap"
	"math/rand/v2"
	"time"
)

// Scheduler is a virtual clock with an event queue and a seeded random source.
type Scheduler struct {
	// Random must be the only source of randomness in a simulation.
	Random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount uint64
}

// NewScheduler returns a scheduler at time zero.
func NewScheduler(seed uint64) *Scheduler { return &Scheduler{Random: rand.New(rand.NewPCG(seed, 0))} }

// Now returns the virtual time.
func (s *Scheduler) Now() time.Duration { return s.now }

// Schedule runs action after delay. Simultaneous actions run in the order of scheduling.
func (s *Scheduler) Schedule(delay time.Duration, action func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, action})
}

// RunFor advances the time by duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil advances the time until condition, checked once per virtual millisecond,
// holds. It reports false if timeout passes first.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := s.now + timeout; !condition(); {
		if s.now >= deadline {
			return false
		}
		end := min(s.now+time.Millisecond, deadline)
		for len(s.events) > 0 && s.events[0].time <= end {
			next := heap.Pop(&s.events).(*event)
			s.now = next.time
			next.action()
		}
		s.now = end
	}
	return true
}

// DrawDuration returns a uniform duration from zero to limit.
func (s *Scheduler) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.Random.Int64N(int64(limit) + 1))
}

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(q[i].time, q[j].time), cmp.Compare(q[i].sequence, q[j].sequence)) < 0
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
