package channel

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire/tunnel"
)

const (
	// pongMargin is added to two round trips before a socket counts as silent.
	// It covers one TCP retransmission.
	pongMargin = 350 * time.Millisecond
	// suspectPongMargin covers jitter and a short queue.
	suspectPongMargin = 200 * time.Millisecond
	// slowNodeMargin is the least additional time that a node gets to answer while media flows.
	slowNodeMargin = 2 * time.Second
	// conventionalPongTimeout is the ping timeout of common video SDKs.
	conventionalPongTimeout = 15 * time.Second
	// idlePingInterval finds a dead socket before a stall needs it, for one pong per two reports.
	idlePingInterval = 3 * time.Second
	// maxInitialRoundTrip bounds the estimate from a dial, which may have waited out an outage.
	maxInitialRoundTrip = 4 * time.Second
	// nodeTrialPeriod is the least time on a node that answers pings but cannot reach the registry.
	nodeTrialPeriod = 2 * time.Second
	// unprovenSocketLimit is how many nodes are tried at full speed. After that the
	// timeouts double up to maxBackoffDoublings times, starting from 1 s.
	unprovenSocketLimit, maxBackoffDoublings = 3, 4
)

// socket is the newest WebSocket or tunnel that opened.
type socket struct {
	// id is 0 once the socket has closed.
	id                  SocketID
	nodeURL, uplink     string
	openedAt, roundTrip time.Duration
	// pingSentAt is also the ping's value; pongPending is true until it is answered.
	pingSentAt      time.Duration
	pongPending     bool
	nodeUnavailable bool
	// addressChangedAt is 0 once a later ping has been answered.
	addressChangedAt time.Duration
	// authenticator is nil unless the socket is a tunnel.
	authenticator *tunnel.Authenticator
}

// IsResponsive reports whether a socket is open and not overdue with a pong.
func (c *Channel) IsResponsive(now time.Duration) bool {
	return c.socket.id != 0 && now < c.getPongDeadline()
}

func (c *Channel) pongReceived(now time.Duration) {
	s := &c.socket
	// A pong that waited out an outage says nothing about the round trip.
	sample := min(now-s.pingSentAt, 2*s.roundTrip+pongMargin)
	s.roundTrip = min(sample, (3*s.roundTrip+sample)/4)
	s.pongPending = false
	if s.pingSentAt >= s.addressChangedAt {
		s.addressChangedAt = 0
	}
	c.dials.count = 0
	if s.pingSentAt > s.openedAt+nodeTrialPeriod && !s.nodeUnavailable {
		c.unprovenCount = 0
	}
}

func (c *Channel) getPongDeadline() time.Duration {
	s := &c.socket
	if !s.pongPending {
		return clock.Never
	}
	timeout := 2*s.roundTrip + pongMargin
	if c.KeepSilentSocket {
		timeout = conventionalPongTimeout
	} else if c.media.state == MediaSilent {
		timeout = s.roundTrip + suspectPongMargin
	}
	// Other messages do not extend the deadline, because the link may work in one direction only.
	return s.pingSentAt + timeout + c.getReplacementBackoff()
}

// getReplacementBackoff grows with each socket that is replaced before it has
// worked, so that a large update on a slow link gets the time to arrive.
func (c *Channel) getReplacementBackoff() time.Duration {
	switch {
	case c.media.state.isFlowing() && c.getSuspectSince() == 0:
		backoff := slowNodeMargin << min(c.unprovenCount, maxBackoffDoublings-1)
		if c.media.state == MediaTransferring {
			backoff -= min(max(c.socket.pingSentAt-c.heardAt, 0), slowNodeMargin)
		}
		return backoff
	case c.unprovenCount > unprovenSocketLimit:
		return time.Second << min(c.unprovenCount-unprovenSocketLimit, maxBackoffDoublings)
	default:
		return 0
	}
}

// getReplacementTime returns from when the channel looks for another socket.
func (c *Channel) getReplacementTime() time.Duration {
	switch s := &c.socket; {
	case s.id == 0, c.mustLeaveRegion():
		return 0
	case s.nodeUnavailable || c.KnownVersion == 0:
		return min(c.getPongDeadline(), s.openedAt+nodeTrialPeriod+s.roundTrip+c.getReplacementBackoff())
	default:
		return c.getPongDeadline()
	}
}
