package peer

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// pausableClock is the clock of a process that can be stopped: time passes while
// it is paused, and the timers that have expired fire when it resumes.
type pausableClock struct {
	clock.Clock
	// wallOffset is the error of the device's wall clock. As in a browser, its steps cannot be told from sleep.
	wallOffset atomic.Int64
	sleep      clock.SleepCounter

	// mutex protects the fields below.
	mutex   sync.Mutex
	paused  bool
	expired []func()
}

func (c *pausableClock) Now() time.Duration { return c.sleep.ReadTime(c.readClocks) }

func (c *pausableClock) GetPossibleSleep() time.Duration { return c.sleep.GetPossibleSleep() }

func (c *pausableClock) readClocks() (monotonic, wall time.Duration) {
	monotonic = c.Clock.Now()
	return monotonic, monotonic + time.Duration(c.wallOffset.Load())
}

func (c *pausableClock) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	return c.Clock.AfterFunc(delay, func() { c.fireTimer(callback) })
}

func (c *pausableClock) fireTimer(callback func()) {
	c.mutex.Lock()
	paused := c.paused
	if paused {
		c.expired = append(c.expired, callback)
	}
	c.mutex.Unlock()
	if !paused {
		callback()
	}
}

func (c *pausableClock) setPaused(paused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.paused = paused
	for _, callback := range c.expired {
		go c.fireTimer(callback)
	}
	c.expired = nil
}

func (c *pausableClock) isPaused() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.paused
}
