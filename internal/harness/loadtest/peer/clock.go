package peer

import (
	"sync"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// pausableClock is the clock of a process that can be stopped: time passes while
// it is paused, and the timers that have expired fire when it resumes.
type pausableClock struct {
	clock.Clock

	// mutex protects the fields below.
	mutex   sync.Mutex
	paused  bool
	expired []func()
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
