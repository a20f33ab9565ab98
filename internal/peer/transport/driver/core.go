// Package driver implements [transport.Path] for every transport. It joins an ICE agent and a
// transport's [Protocol] under one mutex and one timer, and delivers their events with the mutex released.
package driver

import (
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

type state uint8

const (
	stateAwaitingDescription state = iota
	stateHandshaking
	// stateConnected means that the path has its keys, not that a route works.
	stateConnected
	// stateClosing lasts from Close or a failure until the lock is released.
	stateClosing
	stateClosed
)

// Core is the shared state of one path. Its methods other than LockIfOpen
// need the lock, which is held inside every [Protocol] method.
type Core struct {
	clock   clock.Clock
	role    wire.Role
	handler transport.Handler

	// mutex protects all fields below, the agent and the protocol.
	mutex sync.Mutex
	// now is the time at which mutex was taken.
	now      time.Duration
	state    state
	agent    *ice.Agent
	protocol Protocol
	// routes holds the agent's open routes. overhead is what protocol adds to their datagrams.
	routes       []transport.Route
	overhead     int
	earlyPackets []earlyPacket
	// handshakeCheckAt is when the routes of an unfinished handshake are checked, or clock.Never.
	handshakeCheckAt time.Duration

	// describeAt is when the local description is examined next, and
	// unpublishedSince when it began to wait for candidates. Both may be clock.Never.
	describeAt, unpublishedSince time.Duration
	lastDescription              string

	standby standbyConnection

	timer clock.Timer
	// timerAt is when timer fires, or clock.Never. A later deadline leaves it running.
	timerAt time.Duration

	events eventQueue
	// dispatched belongs to the goroutine that set dispatching.
	dispatched  eventQueue
	dispatching bool
}

// LockIfOpen locks the core and returns the time. If the path is closed it returns false without the lock.
func (c *Core) LockIfOpen() (now time.Duration, open bool) {
	c.mutex.Lock()
	if c.state == stateClosed {
		c.mutex.Unlock()
		return 0, false
	}
	c.now = c.clock.Now()
	return c.now, true
}

// UnlockAndDispatch runs the work that is due, unlocks the core and delivers the pending events.
func (c *Core) UnlockAndDispatch() {
	if c.state == stateClosing {
		c.releaseResources()
	} else {
		c.runDueWork()
	}
	// One goroutine dispatches at a time. That keeps events in order, and turns
	// a handler's calls back into the path into iteration instead of recursion.
	if !c.dispatching {
		c.dispatching = true
		for len(c.events.events) > 0 {
			c.events, c.dispatched = c.dispatched, c.events
			c.mutex.Unlock()
			c.dispatched.dispatch(c.handler)
			c.mutex.Lock()
		}
		c.dispatching = false
	}
	c.mutex.Unlock()
}

// RunLocked calls action with the core locked, unless the path is closed.
func (c *Core) RunLocked(action func()) {
	if _, open := c.LockIfOpen(); open {
		action()
		c.UnlockAndDispatch()
	}
}

func (c *Core) runDueWork() {
	c.checkHandshakeRoutes()
	if c.now >= c.agent.GetDeadline() {
		c.agent.Advance(c.now)
	}
	if c.now >= c.describeAt {
		c.updateDescription()
	}
	if deadline := min(c.agent.GetDeadline(), c.describeAt, c.handshakeCheckAt, c.standby.replaceAt); deadline < c.timerAt {
		c.timerAt = deadline
		c.timer.Reset(max(deadline-c.now, 0))
	}
}

func (c *Core) timerFired() {
	c.RunLocked(func() {
		c.timerAt = clock.Never
		c.replaceOverdueStandby()
	})
}

// Fail ends the path and reports err to the handler.
func (c *Core) Fail(err error) {
	if c.state < stateClosing {
		c.state = stateClosing
		c.events.addCall(func(handler transport.Handler) { handler.PathFailed(err) })
	}
}

func (c *Core) releaseResources() {
	c.state = stateClosed
	c.timer.Stop()
	c.protocol.Close()
	c.agent.Close()
	c.closeStandby()
}
