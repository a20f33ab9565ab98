package channel

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/tunnel"
)

const (
	// pongMargin is added to two round trips before a socket counts as silent. It covers one TCP
	// retransmission, and doubles with each step of the backoff, up to maxMarginDoublings times.
	pongMargin         = 300 * time.Millisecond
	maxMarginDoublings = 6
	// freeSocketCount sockets may be replaced before they have worked. Each further one is a step
	// of the backoff, so that a large update on a slow link gets the time to arrive.
	freeSocketCount = 3
	// slowNodeStepCount steps are added while media flows: the node is then slow rather
	// than unreachable, and reconnecting would add to its load.
	slowNodeStepCount = 6
	// On a scarce link, the margin has at least scarceLinkStepCount steps, even for a suspect socket.
	scarceLinkStepCount = 4
	// conventionalPongTimeout is the ping timeout of common video SDKs.
	conventionalPongTimeout = 15 * time.Second
	// idlePingInterval finds a dead socket before a stall needs it, for one pong per two reports.
	idlePingInterval = 3 * time.Second
	// maxInitialRoundTrip bounds the estimate from a dial, which may have waited out an outage.
	maxInitialRoundTrip = 4 * time.Second
	// nodeTrialPeriod is the least time on a node that answers pings but cannot reach the registry.
	nodeTrialPeriod = 2 * time.Second
	// A saturated node gets unavailableAllowanceCount allowances after its first UNAVAILABLE. Its leaders
	// are then more likely slow than unreachable, and another socket would add to their load.
	unavailableAllowanceCount = 2
	// minByteRate, in bytes per second, is signaling's half of a 64 kbit/s link. The margin covers marginSize bytes.
	minByteRate, marginSize = 4000, 1 << 10
	// pageTimeout is what the largest page of transfers takes at that rate.
	pageTimeout = 4 * time.Second
)

// socket is the newest WebSocket or tunnel that opened.
type socket struct {
	// id is 0 once the socket has closed.
	id                  SocketID
	nodeURL, uplink     string
	openedAt, roundTrip time.Duration
	// token is that of the socket's hello.
	token string
	// clockOffset is the clock that the node keeps for the socket, minus this peer's.
	clockOffset time.Duration
	// pingSentAt is also the ping's value; pongPending is true until it is answered.
	pingSentAt      time.Duration
	pongPending     bool
	nodeUnavailable bool
	// availableAt is the time of the newest reply that did not follow an UNAVAILABLE.
	availableAt time.Duration
	// wasShed is true if the node closed the socket with NODE_OVERLOADED.
	wasShed bool
	// addressChangedAt is 0 once a later ping has been answered.
	addressChangedAt time.Duration
	// authenticator is nil unless the socket is a tunnel.
	authenticator *tunnel.Authenticator

	// sentSize counts the bytes of the hello and the requests since the last ping, and pingDelay is the time of those before it.
	sentSize  int
	pingDelay time.Duration
	// helloDelay is the first pingDelay.
	helloDelay time.Duration
	// pageAt is when a page of transfers last arrived or was announced, or 0.
	pageAt              time.Duration
	receivedRecordCount uint64
	owesAcknowledgement bool
	heldReply           *wire.Reply
}

// IsResponsive reports whether a socket is open and not overdue with a pong.
func (c *Channel) IsResponsive(now time.Duration) bool {
	return c.socket.id != 0 && now < c.getPongDeadline()
}

// IsServed reports whether the socket is responsive, and its node has answered without refusing it.
func (c *Channel) IsServed(now time.Duration) bool {
	return c.IsResponsive(now) && c.heardAt >= c.socket.openedAt && c.failures.text == ""
}

func (c *Channel) handlePong(now time.Duration) {
	s := &c.socket
	// A pong that waited out an outage says nothing about the round trip.
	sample := min(now-s.pingSentAt, 2*s.roundTrip+pongMargin)
	s.roundTrip = min(sample, (3*s.roundTrip+sample)/4)
	s.pongPending = false
	if s.pingSentAt >= s.addressChangedAt {
		s.addressChangedAt = 0
	}
	c.dials.count = 0
	c.backoff.endHold()
	if s.pingSentAt > s.openedAt+nodeTrialPeriod && !s.nodeUnavailable {
		c.unprovenCount = 0
	}
}

// getMargin returns the time that a node gets to answer, beyond the round trips.
func (c *Channel) getMargin() time.Duration {
	if c.KeepSilentSocket {
		return conventionalPongTimeout
	}
	stepCount := c.unprovenCount - freeSocketCount
	if c.media.state.isFlowing() && c.getSuspectSince() == 0 {
		stepCount += slowNodeStepCount
	} else if c.media.isScarce && !c.isOffMediaUplink() {
		stepCount = max(stepCount, scarceLinkStepCount)
	}
	return max(pongMargin<<min(max(stepCount, 0), maxMarginDoublings), pongMargin+c.GetNodeAllowance())
}

func (c *Channel) getPongDeadline() time.Duration {
	if !c.socket.pongPending {
		return clock.Never
	}
	// Other messages do not extend the deadline, because the link may work in one direction only.
	// Pages do, since each follows an acknowledgement.
	startAt := c.socket.pingSentAt + c.socket.pingDelay
	if c.socket.pageAt != 0 {
		startAt = max(startAt, c.socket.pageAt+pageTimeout)
	}
	if c.media.state.isFlowing() && c.getSuspectSince() == 0 {
		startAt = max(startAt, min(c.media.heldAt, startAt+maxHeldPongTime))
	}
	return startAt + 2*c.socket.roundTrip + c.getMargin()
}

// getTransmissionTime returns the time that size bytes may take beyond the margin.
func getTransmissionTime(size int) time.Duration {
	return time.Duration(max(size-marginSize, 0)) * time.Second / minByteRate
}

// isPingDue reports whether a message that is sent anyway should carry a ping. Each pong costs a saturated node a write.
func (c *Channel) isPingDue(now time.Duration, isUrgent bool) bool {
	age := now - c.socket.pingSentAt
	return age >= idlePingInterval || (isUrgent || c.media.state == MediaTransferring) && age >= c.GetNodeAllowance()
}

// getReplacementTime returns from when the channel looks for another socket.
func (c *Channel) getReplacementTime() time.Duration {
	switch s := &c.socket; {
	case s.id == 0, c.mustLeaveRegion():
		return 0
	case s.nodeUnavailable || c.KnownVersion == 0 && s.pageAt == 0:
		trialEnd := s.openedAt + nodeTrialPeriod + s.helloDelay + s.roundTrip + c.getMargin()
		return min(c.getPongDeadline(), max(trialEnd, s.availableAt+unavailableAllowanceCount*c.GetNodeAllowance()))
	default:
		return c.getPongDeadline()
	}
}
