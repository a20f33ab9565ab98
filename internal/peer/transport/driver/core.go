// Package driver implements [transport.Path] for every transport. It joins an
// ICE agent, the video sender and receiver, and a transport's [Protocol] under
// one mutex and one timer, and delivers their events with the mutex released.
package driver

import (
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/ice"
	"github.com/galewright/galewright/internal/peer/transport/media"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// gatherDelay is how long a description waits for outstanding candidates. It
// saves a signaling message on all but satellite links.
const gatherDelay = 120 * time.Millisecond

type state uint8

const (
	stateConnecting state = iota
	stateConnected
	// stateClosing lasts from Close or a failure until the lock is released.
	stateClosing
	stateClosed
)

// Core is the shared state of one path. Its methods other than Enter must be
// called between Enter and Leave, as is the case inside every [Protocol] method.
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
	sender   *media.Sender
	receiver *media.Receiver
	packets  []media.Packet

	hasRemoteDescription bool
	// describeAt is when the local description is due, or clock.Never.
	describeAt      time.Duration
	lastDescription string

	timer clock.Timer
	// timerAt is when timer fires, or clock.Never. A later deadline leaves it running.
	timerAt time.Duration

	events eventQueue
	// dispatched belongs to the goroutine that set dispatching.
	dispatched  eventQueue
	dispatching bool
}

// Enter locks the core and returns the time. If the path is closed it returns false without the lock.
func (c *Core) Enter() (now time.Duration, open bool) {
	c.mutex.Lock()
	if c.state == stateClosed {
		c.mutex.Unlock()
		return 0, false
	}
	c.now = c.clock.Now()
	return c.now, true
}

// Leave runs the work that is due, unlocks the core and delivers the pending events.
func (c *Core) Leave() {
	if c.state != stateClosing {
		c.runDueWork()
	}
	if c.state == stateClosing {
		c.release()
	} else {
		c.armTimer()
	}
	// One goroutine dispatches at a time. That keeps frames in order, and turns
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

func (c *Core) runDueWork() {
	if c.now >= c.agent.GetDeadline() {
		c.agent.Advance(c.now)
	}
	if c.now >= c.protocol.GetDeadline() {
		c.protocol.Advance(c.now)
	}
	if c.now >= c.describeAt {
		c.publishDescription()
	}
	if c.state != stateConnected {
		return
	}
	if c.now >= c.receiver.GetDeadline() {
		c.advanceReceiver()
	}
	if c.packets = c.sender.AppendDuePackets(c.packets[:0], c.now); len(c.packets) > 0 {
		c.protocol.SendVideo(c.now, c.packets)
		clear(c.packets)
	}
	if c.sender.TakeKeyframeRequest() {
		c.events.add(event{kind: eventKeyframeNeeded})
	}
}

func (c *Core) advanceReceiver() {
	feedback := c.receiver.Advance(c.now)
	if feedback.PictureLost {
		c.events.add(event{kind: eventKeyframeNeeded})
	}
	if feedback.PictureLost || len(feedback.Missing) > 0 {
		c.protocol.SendFeedback(c.now, feedback)
	}
}

func (c *Core) armTimer() {
	deadline := min(c.agent.GetDeadline(), c.protocol.GetDeadline(), c.describeAt)
	if c.state == stateConnected {
		deadline = min(deadline, c.sender.GetDeadline(), c.receiver.GetDeadline())
	}
	if deadline >= c.timerAt {
		return
	}
	c.timerAt = deadline
	if c.timer == nil {
		c.timer = c.clock.AfterFunc(deadline-c.now, c.timerFired)
	} else {
		c.timer.Reset(deadline - c.now)
	}
}

func (c *Core) timerFired() {
	if _, open := c.Enter(); open {
		c.timerAt = clock.Never
		c.Leave()
	}
}

// Fail ends the path and reports err to the handler.
func (c *Core) Fail(err error) {
	if c.state < stateClosing {
		c.state = stateClosing
		c.events.add(event{kind: eventFailed, err: err})
	}
}

func (c *Core) release() {
	c.state = stateClosed
	if c.timer != nil {
		c.timer.Stop()
	}
	c.protocol.Close()
	c.agent.Close()
}

// CandidatesChanged implements [ice.Owner]. An answer waits for the offer.
func (c *Core) CandidatesChanged(now time.Duration) {
	if c.role != wire.Role_EXPERT && !c.hasRemoteDescription {
		return
	}
	if local, complete := c.agent.DescribeLocal(); complete {
		c.describeAt = now
	} else if len(local.Candidates) > 0 || c.role != wire.Role_EXPERT {
		c.describeAt = min(c.describeAt, now+gatherDelay)
	}
}

func (c *Core) publishDescription() {
	c.describeAt = clock.Never
	local, _ := c.agent.DescribeLocal()
	if text := c.protocol.FormatDescription(local); text != c.lastDescription {
		c.lastDescription = text
		c.events.add(event{kind: eventDescription, description: &transport.LocalDescription{
			Payload: []byte(text), ICEUfrag: local.Ufrag, ICEPassword: local.Password,
		}})
	}
}

// RouteSelected implements [ice.Owner].
func (c *Core) RouteSelected(now time.Duration) {
	if c.state == stateConnected {
		c.events.add(event{kind: eventRouteChanged})
	} else {
		c.protocol.RouteSelected(now)
	}
}

// PacketReceived implements [ice.Owner].
func (c *Core) PacketReceived(now time.Duration, packet []byte) {
	c.protocol.PacketReceived(now, packet)
}
