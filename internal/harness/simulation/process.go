package simulation

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// process is the operating system's view of one instance: it runs, is suspended or has ended.
type process struct {
	simulator *simulator
	// clockOffset makes the monotonic clocks of the peers unrelated.
	clockOffset time.Duration
	isKilled    bool

	// backlog holds the tasks that became due while the process is suspended.
	backlog     []func()
	isSuspended bool
	suspendedAt time.Duration
	// isClockStopped is true while the whole machine sleeps, and so receives no datagrams either.
	isClockStopped bool
	// sleepDuration is the total time for which the monotonic clock has stopped, last until wokeAt.
	sleepDuration, wokeAt time.Duration
	wallClockOffset       time.Duration
	sleepCounter          clock.SleepCounter
	// stopsWallClock hides sleep from sleepCounter, as in a paused virtual machine.
	stopsWallClock bool
}

func (p *process) getTime() time.Duration {
	return p.clockOffset + p.sleepCounter.ReadTime(p.readClocks)
}

func (p *process) readClocks() (monotonic, wall time.Duration) {
	if monotonic = p.simulator.Now() - p.sleepDuration; p.stopsWallClock {
		return monotonic, monotonic
	}
	return monotonic, p.simulator.Now() + p.wallClockOffset
}

// executeTask runs task now, after the suspension, or never.
func (p *process) executeTask(task func()) {
	switch {
	case p.isKilled:
	case p.isSuspended:
		p.backlog = append(p.backlog, task)
	default:
		task()
	}
}

func (p *process) scheduleTask(delay time.Duration, task func()) {
	p.simulator.Schedule(delay, func() { p.executeTask(task) })
}

func (p *process) suspendProcess(stopClock bool) {
	p.isSuspended, p.isClockStopped, p.suspendedAt = true, stopClock, p.simulator.Now()
}

func (p *process) resumeProcess() {
	if p.isClockStopped {
		p.wokeAt = p.simulator.Now()
		p.sleepDuration += p.wokeAt - p.suspendedAt
	}
	backlog := p.backlog
	p.isSuspended, p.isClockStopped, p.backlog = false, false, nil
	for _, task := range backlog {
		p.executeTask(task)
	}
}

// timerResolution is the least delay of a timer, so that virtual time passes even in a busy loop.
const timerResolution = 100 * time.Microsecond

// timer calls expire at the earliest deadline that was set since it last did.
type timer struct {
	process  *process
	expire   func()
	deadline time.Duration
}

func newTimer(owner *process, expire func()) timer { return timer{owner, expire, clock.Never} }

func (t *timer) setDeadline(deadline time.Duration) {
	if deadline >= t.deadline {
		return
	}
	t.deadline = deadline
	t.process.scheduleTask(max(deadline-t.process.getTime(), timerResolution), func() {
		if t.deadline == deadline {
			t.deadline = clock.Never
			t.expire()
		}
	})
}
