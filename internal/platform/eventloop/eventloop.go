// Package eventloop runs the sockets, timers and tasks of many sessions on one goroutine, in rounds.
//
// An event that wakes a goroutine of its own costs a thread switch and cold caches, which exceed the event's own
// work. A round shares that cost among all events of one tick. See journal/sfu-cost.md.
package eventloop

import (
	"context"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/timerqueue"
	"github.com/galewright/galewright/internal/platform/wakeup"
)

// TickInterval separates two rounds, unless the first has left work. It bounds the delay that a loop adds to an event.
const TickInterval = 4 * time.Millisecond

// Loop is a [clock.Clock] whose callbacks run in its rounds. They must not block, and neither must its tasks.
// Its methods are safe for concurrent use.
type Loop struct {
	base clock.Clock
	// wake ends the wait of a loop that has no timer and no task.
	wake wakeup.Signal

	// mutex protects the fields below. It is not held during a callback or task.
	mutex  sync.Mutex
	timers timerqueue.Queue
	tasks  []func()
	isIdle bool
}

// New returns a loop with the time of base. It does nothing until [Loop.Run].
func New(base clock.Clock) *Loop { return &Loop{base: base, wake: wakeup.NewSignal()} }

// Now implements [clock.Clock].
func (l *Loop) Now() time.Duration { return l.base.Now() }

// GetPossibleSleep returns that of the base clock.
func (l *Loop) GetPossibleSleep() time.Duration { return clock.GetPossibleSleep(l.base) }

// AfterFunc implements [clock.Clock].
func (l *Loop) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	t := &timer{loop: l}
	t.entry.Fire = func(time.Duration) { l.tasks = append(l.tasks, callback) }
	t.Reset(delay)
	return t
}

// Post runs task after those posted before it: in the current round, or else in the next.
func (l *Loop) Post(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tasks = append(l.tasks, task)
	l.endIdlingLocked()
}

func (l *Loop) endIdlingLocked() {
	if l.isIdle {
		l.isIdle = false
		l.wake.Notify()
	}
}

// Run runs rounds until ctx ends. Each starts with readSockets, which must not wait, and reports whether it has
// left input unread. A loop without timers has no rounds, so the owner of a socket keeps a timer scheduled.
func (l *Loop) Run(ctx context.Context, readSockets func() (hasMore bool)) {
	var batch []func()
	for ctx.Err() == nil {
		startedAt := l.Now()
		hasMore := readSockets()
		// After a pause of the process, the input that has waited precedes the timeouts that it refutes.
		l.postDueTimers(startedAt)
		for batch = l.takeTasks(batch); len(batch) > 0; batch = l.takeTasks(batch) {
			for _, task := range batch {
				task()
			}
		}
		if !hasMore {
			l.waitForRound(ctx, startedAt-startedAt%TickInterval+TickInterval)
		}
	}
}

func (l *Loop) postDueTimers(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.timers.GetNextDue() <= now {
		l.timers.PopTimer().Fire(now)
	}
}

// takeTasks keeps the memory of spare for the next tasks.
func (l *Loop) takeTasks(spare []func()) (tasks []func()) {
	clear(spare)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tasks, l.tasks = l.tasks, spare[:0]
	return tasks
}

func (l *Loop) waitForRound(ctx context.Context, tickAt time.Duration) {
	l.mutex.Lock()
	isIdle := len(l.tasks) == 0 && l.timers.GetNextDue() == clock.Never
	l.isIdle = isIdle
	l.mutex.Unlock()
	if !isIdle {
		time.Sleep(tickAt - l.Now())
		return
	}
	select {
	case <-l.wake:
	case <-ctx.Done():
	}
}

type timer struct {
	loop  *Loop
	entry timerqueue.Timer
}

func (t *timer) Reset(delay time.Duration) bool {
	return t.schedule(t.loop.Now() + min(max(delay, 0), clock.Never))
}

func (t *timer) Stop() bool { return t.schedule(clock.Never) }

func (t *timer) schedule(due time.Duration) (wasScheduled bool) {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	wasScheduled = t.entry.IsScheduled()
	t.loop.timers.SetTimer(&t.entry, due)
	t.loop.endIdlingLocked()
	return wasScheduled
}
