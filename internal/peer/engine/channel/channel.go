// Package channel keeps a peer attached to some signaling node. It replaces a
// silent socket instead of waiting for TCP's backoff, and resends each request
// until the registry answers it.
package channel

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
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
	// dialInterval is the mean gap between overlapping dials. A fresh SYN finds a
	// returned link sooner than an old one's retransmission.
	dialInterval = 600 * time.Millisecond
	// slowDialInterval applies while media flows, and after fastDialCount dials, which is about a minute.
	slowDialInterval = 2 * time.Second
	fastDialCount    = 100
	// refusedDialDelay is the gap after a dial that failed outright, while other nodes are untried.
	refusedDialDelay = 50 * time.Millisecond
	// dialTimeout covers TCP, TLS and the upgrade at a round trip of 1.5 s.
	dialTimeout = 6 * time.Second
	// nodeTrialPeriod is the least time on a node that answers pings but cannot reach the registry.
	nodeTrialPeriod = 2 * time.Second
	// unprovenSocketLimit is how many nodes are tried at full speed. After that the
	// timeouts double up to maxBackoffDoublings times, starting from 1 s.
	unprovenSocketLimit, maxBackoffDoublings = 3, 4
	// tokenRetryInterval limits calls to the application's token callback.
	tokenRetryInterval = 2 * time.Second
)

// SocketID identifies one WebSocket. IDs start at 1 and rise.
type SocketID uint64

// Output performs the channel's I/O. Its methods must not call the channel.
type Output interface {
	// DialSocket opens a WebSocket. dialIndex counts the dials since a socket last
	// worked, so that the driver can rotate through its interfaces.
	DialSocket(id SocketID, nodeURL string, dialIndex int)
	CloseSocket(id SocketID)
	SendMessage(id SocketID, message *wire.ClientMessage)
	// FetchToken asks the application for a new token.
	FetchToken()
}

type dial struct {
	id        SocketID
	startedAt time.Duration
}

// Channel is the signaling connection of one instance.
type Channel struct {
	// Hello opens each socket. The owner keeps SessionKnown current.
	Hello *wire.Hello
	// KnownVersion is sent with every message. The owner keeps it current.
	KnownVersion uint64
	// LinkSuspect is true while the media paths are silent too. The owner keeps it
	// current. The channel then does not wait for a TCP retransmission.
	LinkSuspect bool
	// MediaFlowing is true while the user sees nothing wrong. The owner keeps it current. The
	// channel then gives a slow node more time, since reconnecting would add to its load.
	MediaFlowing bool
	// TransferActive is true while saved progress should arrive about every second. The owner
	// keeps it current. A node's silence before a ping then counts against it too.
	TransferActive bool
	// KeepSilentSocket waits conventionalPongTimeout for a pong, to measure what replacement gains.
	KeepSilentSocket bool

	output    Output
	random    *rand.Rand
	nodeURLs  []string
	nodeIndex int

	// socket is the open socket, or 0.
	socket, lastID    SocketID
	openedAt, heardAt time.Duration
	roundTrip         time.Duration
	// pingSentAt is also the ping's value; pongPending is true until it is answered.
	pingSentAt      time.Duration
	pongPending     bool
	nodeUnavailable bool
	// unprovenCount counts the sockets opened since one worked beyond nodeTrialPeriod.
	unprovenCount int

	dials      []dial
	dialCount  int
	nextDialAt time.Duration
	// dialedWhileFlowing is true if a stall may bring nextDialAt forward.
	dialedWhileFlowing bool
	// nextFetchAt is clock.Never unless the token has been refused.
	nextFetchAt  time.Duration
	tokenRefusal string
	// refusalCode is that of the newest socket error.
	refusalCode wire.ErrorCode

	requests      []*request
	lastRequestID uint64
	report        *wire.Report
	nextReportAt  time.Duration
}

// New returns a channel that dials nodeURLs in random order.
func New(output Output, random *rand.Rand, nodeURLs []string, hello *wire.Hello) *Channel {
	channel := &Channel{Hello: hello, output: output, random: random, nextFetchAt: clock.Never}
	channel.addNodes(nodeURLs)
	return channel
}

func (c *Channel) addNodes(nodeURLs []string) {
	for _, nodeURL := range nodeURLs {
		if !slices.Contains(c.nodeURLs, nodeURL) {
			c.nodeURLs = slices.Insert(c.nodeURLs, c.random.IntN(len(c.nodeURLs)+1), nodeURL)
		}
	}
}

// GetHeardAt returns when a node last sent anything, or 0.
func (c *Channel) GetHeardAt() time.Duration { return c.heardAt }

// GetTokenRefusal returns why a node refused the token, until the first update arrives.
func (c *Channel) GetTokenRefusal() string {
	if c.KnownVersion != 0 {
		return ""
	}
	return c.tokenRefusal
}

// IsJoinRefused reports whether an overloaded node has refused the instance, until the first update arrives.
func (c *Channel) IsJoinRefused() bool {
	return c.KnownVersion == 0 && c.refusalCode == wire.ErrorCode_NODE_OVERLOADED
}

// IsResponsive reports whether a socket is open and not overdue with a pong.
func (c *Channel) IsResponsive(now time.Duration) bool {
	return c.socket != 0 && now < c.getPongDeadline()
}

func (c *Channel) getPongDeadline() time.Duration {
	if !c.pongPending {
		return clock.Never
	}
	timeout := 2*c.roundTrip + pongMargin
	if c.KeepSilentSocket {
		timeout = conventionalPongTimeout
	} else if c.LinkSuspect {
		timeout = c.roundTrip + suspectPongMargin
	}
	// Other messages do not extend the deadline, because the link may work in one direction only.
	return c.pingSentAt + timeout + c.getReplacementBackoff()
}

// getReplacementBackoff grows with each socket that is replaced before it has
// worked, so that a large update on a slow link gets the time to arrive.
func (c *Channel) getReplacementBackoff() time.Duration {
	switch {
	case c.MediaFlowing:
		backoff := slowNodeMargin << min(c.unprovenCount, maxBackoffDoublings-1)
		if c.TransferActive {
			backoff -= min(max(c.pingSentAt-c.heardAt, 0), slowNodeMargin)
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
	switch {
	case c.socket == 0:
		return 0
	case c.nodeUnavailable || c.KnownVersion == 0:
		return min(c.getPongDeadline(), c.openedAt+nodeTrialPeriod+c.roundTrip+c.getReplacementBackoff())
	default:
		return c.getPongDeadline()
	}
}

// SocketOpened makes the first dial that completes the current socket.
func (c *Channel) SocketOpened(now time.Duration, id SocketID) {
	opened, found := c.removeDial(id)
	if !found {
		return
	}
	c.Close()
	// TCP and the upgrade take one round trip each; the first pong corrects for TLS.
	c.socket, c.openedAt, c.roundTrip = id, now, (now-opened.startedAt)/2
	c.pongPending, c.nodeUnavailable, c.nextReportAt = false, false, 0
	c.unprovenCount++
	c.scheduleResubmission(now)
	hello := c.Hello.CloneVT()
	hello.SocketSequence = uint64(id)
	c.sendDue(now, hello, nil)
}

// SocketClosed reports a failed dial or a broken socket.
func (c *Channel) SocketClosed(now time.Duration, id SocketID) {
	if id == c.socket {
		c.socket = 0
	} else if _, found := c.removeDial(id); found && c.dialCount < len(c.nodeURLs) {
		c.nextDialAt = min(c.nextDialAt, now+refusedDialDelay)
	}
}

func (c *Channel) removeDial(id SocketID) (dial, bool) {
	index := slices.IndexFunc(c.dials, func(pending dial) bool { return pending.id == id })
	if index < 0 {
		return dial{}, false
	}
	removed := c.dials[index]
	c.dials = slices.Delete(c.dials, index, index+1)
	return removed, true
}

// MessageReceived handles the channel's part of message. It returns false if
// the message comes from a socket that has been replaced.
func (c *Channel) MessageReceived(now time.Duration, id SocketID, message *wire.ServerMessage) bool {
	if id != c.socket {
		return false
	}
	c.heardAt = now
	c.addNodes(message.Welcome.GetNodeUrls())
	if c.pongPending && message.Pong == uint64(c.pingSentAt) {
		// A pong that waited out an outage says nothing about the round trip.
		sample := min(now-c.pingSentAt, 2*c.roundTrip+pongMargin)
		c.roundTrip = min(sample, (3*c.roundTrip+sample)/4)
		c.pongPending, c.dialCount = false, 0
		if c.pingSentAt > c.openedAt+nodeTrialPeriod && !c.nodeUnavailable {
			c.unprovenCount = 0
		}
	}
	if refusal := message.Error; refusal != nil {
		c.Close()
		c.dialedWhileFlowing, c.refusalCode = false, refusal.Code
		c.nextDialAt = max(c.nextDialAt, now+time.Duration(refusal.RetryAfterMs)*time.Millisecond)
		if refusal.Code == wire.ErrorCode_TOKEN_EXPIRED || refusal.Code == wire.ErrorCode_TOKEN_INVALID {
			c.nextFetchAt, c.nextDialAt, c.tokenRefusal = now, now+tokenRetryInterval, refusal.Message
		}
	}
	return true
}

// TokenFetched supplies the token for later sockets.
func (c *Channel) TokenFetched(token string) {
	if token != c.Hello.Token {
		c.nextDialAt -= tokenRetryInterval - dialInterval
	}
	c.Hello.Token, c.nextFetchAt = token, clock.Never
}

// Close closes the socket and cancels all dials.
func (c *Channel) Close() {
	if c.socket != 0 {
		c.output.CloseSocket(c.socket)
		c.socket = 0
	}
	c.cancelDials(clock.Never)
}

func (c *Channel) cancelDials(startedBefore time.Duration) {
	for len(c.dials) > 0 && c.dials[0].startedAt < startedBefore {
		c.output.CloseSocket(c.dials[0].id)
		c.dials = c.dials[1:]
	}
}

// Advance sends what is due together with signal, which may be nil, and dials if
// necessary. It returns when it must be called again.
func (c *Channel) Advance(now time.Duration, signal *wire.Signal) time.Duration {
	if now >= c.nextFetchAt {
		c.nextFetchAt = now + tokenRetryInterval
		c.output.FetchToken()
	}
	deadline := c.nextFetchAt
	if c.socket != 0 {
		c.sendDue(now, nil, signal)
		deadline = min(deadline, c.getSendDeadline())
	}
	if replacementTime := c.getReplacementTime(); now < replacementTime {
		c.cancelDials(clock.Never)
		return min(deadline, replacementTime)
	}
	if c.dialedWhileFlowing && !c.MediaFlowing {
		c.nextDialAt, c.dialedWhileFlowing = min(c.nextDialAt, now), false
	}
	if now >= c.nextDialAt {
		c.dialNextNode(now)
	}
	return min(deadline, c.nextDialAt)
}

func (c *Channel) dialNextNode(now time.Duration) {
	c.cancelDials(now - dialTimeout)
	c.lastID++
	c.nodeIndex = (c.nodeIndex + 1) % len(c.nodeURLs)
	c.dials = append(c.dials, dial{id: c.lastID, startedAt: now})
	c.output.DialSocket(c.lastID, c.nodeURLs[c.nodeIndex], c.dialCount)
	c.dialCount++
	c.dialedWhileFlowing = c.MediaFlowing
	interval := dialInterval
	if c.dialCount > fastDialCount || c.MediaFlowing {
		interval = slowDialInterval
	}
	c.nextDialAt = now + interval/2 + time.Duration(c.random.Int64N(int64(interval)))
}
