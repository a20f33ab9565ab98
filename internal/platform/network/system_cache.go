package network

import (
	"sync"
	"time"
)

const (
	// discoveryLifetime is how long all sessions of a process share one reading of the system's tables.
	discoveryLifetime = 200 * time.Millisecond
	// slowReadingTimeout is the duration of a reading after which callers use the previous one. Linux holds
	// a reading back while any network device of the machine changes, and a peer sends nothing while it opens a path.
	slowReadingTimeout = 50 * time.Millisecond
	// maxWatchedStateAge bounds the age of the state at the start of a reading, while a session polls the uplinks.
	maxWatchedStateAge = 10 * uplinkPollInterval
)

var systemCache = newSystemCache()

func newSystemCache() *stateCache {
	cache := &stateCache{}
	cache.guard = &routeGuard{
		listDevices:    cache.listLatestDevices,
		requestReading: func() { cache.refreshIfOutdated() },
		lookupRoute:    lookupRoute,
	}
	cache.readState = newSystemReader(cache.guard)
	return cache
}

// newSystemReader returns a function whose calls must not overlap.
func newSystemReader(guard *routeGuard) func() systemState {
	backups := backupHistory{}
	return func() systemState {
		devices := listDevices()
		uplinks := rankUplinks(devices, ListDefaultSources())
		backups.retainCosts(uplinks)
		preferBackupToModems(uplinks)
		for index := range uplinks {
			uplinks[index].guard = guard
		}
		return systemState{devices, uplinks, time.Now()}
	}
}

// stateCache calls readState on a goroutine of its own, one call at a time.
type stateCache struct {
	readState func() systemState
	// guard judges routes by the devices of the latest state.
	guard *routeGuard

	mutex sync.Mutex // protects the fields below
	state systemState
	// pending is nil unless a reading is in progress.
	pending *pendingReading
}

type pendingReading struct {
	startedAt time.Time
	// done closes once state is set.
	done  chan struct{}
	state systemState
}

// refreshIfOutdated returns the latest state, and the reading that will replace it or nil.
func (c *stateCache) refreshIfOutdated() (systemState, *pendingReading) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil && time.Since(c.state.readAt) >= discoveryLifetime {
		reading := &pendingReading{startedAt: time.Now(), done: make(chan struct{})}
		c.pending = reading
		go func() {
			reading.state = c.readState()
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.state, c.pending = reading.state, nil
			close(reading.done)
		}()
	}
	return c.state, c.pending
}

func (c *stateCache) listLatestDevices() []device {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state.devices
}

// getState returns a state that is at most discoveryLifetime old.
func (c *stateCache) getState() systemState {
	state, reading := c.refreshIfOutdated()
	if reading == nil {
		return state
	}
	<-reading.done
	return reading.state
}

// getLatestState starts a reading if one is due, and waits for it only if it is the first.
func (c *stateCache) getLatestState() systemState {
	if state, _ := c.refreshIfOutdated(); !state.readAt.IsZero() {
		return state
	}
	return c.getState()
}

// getStatePromptly is getState, but returns the previous state, if there is one, once a reading has taken slowReadingTimeout.
func (c *stateCache) getStatePromptly() systemState {
	state, reading := c.refreshIfOutdated()
	if reading == nil {
		return state
	}
	var timeout <-chan time.Time
	if !state.readAt.IsZero() {
		timeout = time.After(slowReadingTimeout - time.Since(reading.startedAt))
	}
	select {
	case <-reading.done:
		return reading.state
	case <-timeout:
		return state
	}
}

// listUplinks is getStatePromptly while a session polls the uplinks. Otherwise the previous state may be of another network,
// and no call is running that a reading could delay.
func (c *stateCache) listUplinks() []Uplink {
	if state, reading := c.refreshIfOutdated(); reading != nil && reading.startedAt.Sub(state.readAt) > maxWatchedStateAge {
		return c.getState().uplinks
	}
	return c.getStatePromptly().uplinks
}
