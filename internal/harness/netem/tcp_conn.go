package netem

import (
	"net"
	"os"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem/tcpmodel"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// tcpConn is one end of a [tcpFlow] as a blocking [net.Conn].
type tcpConn struct {
	flow   *tcpFlow
	shaper *Shaper
	// direction is the direction in which this end sends.
	direction scenario.Direction
	other     *tcpConn
	endpoint  *tcpmodel.Endpoint

	// changed is signalled whenever a blocked call may be able to proceed.
	changed                     sync.Cond
	retransmissionTimer         timerqueue.Timer
	readDeadline, writeDeadline deadlineTimer
	closed                      bool
}

// deadlineTimer wakes blocked calls at due.
type deadlineTimer struct {
	timer timerqueue.Timer
	due   time.Duration
}

func newTCPConn(flow *tcpFlow, direction scenario.Direction) *tcpConn {
	c := &tcpConn{flow: flow, shaper: flow.host.shaper, direction: direction}
	c.changed.L = &c.shaper.mutex
	c.retransmissionTimer.Fire = func(now time.Duration) {
		c.endpoint.HandleTimeout(now)
		c.handleChange()
	}
	c.readDeadline.due = clock.Never
	c.readDeadline.timer.Fire = func(time.Duration) { c.changed.Broadcast() }
	c.writeDeadline = c.readDeadline
	return c
}

// SendSegment implements [tcpmodel.Wire].
func (c *tcpConn) SendSegment(now time.Duration, segment *tcpmodel.Segment) {
	c.flow.sendSegment(now, c.direction, segment)
}

// GetMTU implements [tcpmodel.Wire].
func (c *tcpConn) GetMTU() int { return c.flow.link.state.MTUBytes }

// updateTimer must follow every call that can make the endpoint send.
func (c *tcpConn) updateTimer() {
	c.shaper.scheduler.SetTimer(&c.retransmissionTimer, c.endpoint.GetDeadline())
}

func (c *tcpConn) handleChange() {
	c.updateTimer()
	c.changed.Broadcast()
}

func (c *tcpConn) handleSegment(now time.Duration, segment *tcpmodel.Segment) {
	c.endpoint.HandleSegment(now, segment)
	c.handleChange()
}

func (c *tcpConn) abort(cause error) {
	c.endpoint.Abort(cause)
	delete(c.flow.host.connections, c)
	c.handleChange()
}

// isPaused reports whether calls must block because their process is stopped.
func (c *tcpConn) isPaused() bool {
	return c.direction == scenario.Up && c.flow.host.paused && !c.flow.host.crashed
}

// retryOperation acquires the mutex and calls attempt until it is done or fails.
func (c *tcpConn) retryOperation(deadline *deadlineTimer, attempt func(now time.Duration) (bool, error)) error {
	c.shaper.mutex.Lock()
	defer c.shaper.mutex.Unlock()
	for ; !c.closed; c.changed.Wait() {
		if c.isPaused() {
			continue
		}
		now := c.shaper.scheduler.getTime()
		if now >= deadline.due {
			return os.ErrDeadlineExceeded
		}
		if done, err := attempt(now); done || err != nil {
			return err
		}
	}
	return net.ErrClosed
}

func (c *tcpConn) Read(buffer []byte) (length int, err error) {
	err = c.retryOperation(&c.readDeadline, func(now time.Duration) (bool, error) {
		length, err = c.endpoint.Read(buffer)
		if length > 0 {
			c.other.endpoint.Flush(now)
			c.other.handleChange()
		}
		return length > 0 || len(buffer) == 0, err
	})
	return length, err
}

func (c *tcpConn) Write(data []byte) (total int, err error) {
	err = c.retryOperation(&c.writeDeadline, func(now time.Duration) (bool, error) {
		defer c.updateTimer()
		for {
			length, err := c.endpoint.Write(now, data[total:])
			if total += length; length == 0 || total == len(data) {
				return total == len(data), err
			}
		}
	})
	return total, err
}

func (c *tcpConn) Close() error {
	now := c.shaper.lock()
	defer c.shaper.mutex.Unlock()
	c.closed = true
	c.endpoint.Close(now)
	delete(c.flow.host.connections, c)
	c.shaper.scheduler.SetTimer(&c.readDeadline.timer, clock.Never)
	c.shaper.scheduler.SetTimer(&c.writeDeadline.timer, clock.Never)
	c.handleChange()
	return nil
}

func (c *tcpConn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.flow.local) }
func (c *tcpConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.flow.remote) }

func (c *tcpConn) SetDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline, &c.writeDeadline)
}

func (c *tcpConn) SetReadDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.readDeadline)
}

func (c *tcpConn) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadlines(deadline, &c.writeDeadline)
}

// setDeadlines acquires the mutex itself.
func (c *tcpConn) setDeadlines(deadline time.Time, timers ...*deadlineTimer) error {
	now := c.shaper.lock()
	defer c.shaper.mutex.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	due := clock.Never
	if !deadline.IsZero() {
		// A deadline in the past must not count as scheduling lag.
		due = max(now, deadline.Sub(c.shaper.scheduler.origin))
	}
	for _, t := range timers {
		t.due = due
		c.shaper.scheduler.SetTimer(&t.timer, due)
	}
	return nil
}
