// Package channel keeps a peer attached to some signaling node. It replaces a
// silent socket instead of waiting for TCP's backoff, follows the media to the
// best uplink, and resends each request until the registry answers it. A peer that
// cannot choose the uplink of its WebSockets also tries a tunnel through the other peer.
package channel

import (
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/tunnel"
)

// SocketID identifies one WebSocket. IDs start at 1 and rise.
type SocketID uint64

// Output performs the channel's I/O. Its methods must not call the channel.
type Output interface {
	// DialSocket opens a WebSocket. dialIndex counts the dials since a socket last worked, so that
	// the driver can rotate through its uplinks, starting with uplink unless that is empty.
	DialSocket(id SocketID, nodeURL, uplink string, dialIndex int)
	CloseSocket(id SocketID)
	SendMessage(id SocketID, message *wire.ClientMessage)
	// FetchToken asks the application for a new token.
	FetchToken()
}

// Channel is the signaling connection of one instance.
type Channel struct {
	// Hello opens each socket. The owner keeps SessionKnown current.
	Hello *wire.Hello
	// KnownVersion is sent with every message. The owner keeps it current.
	KnownVersion uint64
	// KeepSilentSocket waits conventionalPongTimeout for a pong, to measure what replacement gains.
	KeepSilentSocket bool
	// FetchNodeURLs, if set, is called once in each discoveryDialCount unanswered dials.
	FetchNodeURLs func()
	// FillReport, if set, completes each report when it is sent.
	FillReport func(now time.Duration, report *wire.Report)
	// GetEvidenceAge, if set, returns the age of the evidence for a report of HEALTHY or PAUSED.
	GetEvidenceAge func(now time.Duration) time.Duration
	// Start is required with Hello.ReportsStartTime.
	Start StartTime

	output Output
	random *rand.Rand

	socket socket
	// replacedID is an earlier WebSocket, or 0. It stays open until a node accepts a later one, because
	// the leader takes the closing of a peer's newest socket for the end of its program.
	replacedID SocketID
	heardAt    time.Duration
	// unprovenCount counts the sockets opened since one worked beyond nodeTrialPeriod.
	unprovenCount int

	nodes    nodeList
	regions  regionState
	dials    dialState
	backoff  backoffState
	media    mediaState
	refusals refusalState
	failures failureLog
	tunnel   tunnelState
	start    instanceStart
	// list is nil unless a list of transfers is incomplete.
	list *partialList

	requests      []*request
	lastRequestID uint64
	report        *wire.Report
	nextReportAt  time.Duration
}

// New returns a channel that dials nodeURLs in random order.
func New(output Output, random *rand.Rand, nodeURLs []string, hello *wire.Hello) *Channel {
	return &Channel{
		Hello:    hello,
		output:   output,
		random:   random,
		nodes:    newNodeList(random, nodeURLs),
		refusals: refusalState{nextFetchAt: clock.Never},
	}
}

// GetHeardAt returns when a node last sent anything, or 0.
func (c *Channel) GetHeardAt() time.Duration { return c.heardAt }

// GetFailure describes why no node serves the instance. It is empty from the moment that one does.
func (c *Channel) GetFailure() string {
	if c.isIndirect() {
		return ""
	}
	return c.failures.text
}

// HandleSocketOpen makes the first dial that completes the current socket. uplink is empty if unknown.
func (c *Channel) HandleSocketOpen(now time.Duration, id SocketID, uplink string) {
	if !c.handleProbeOpened(now, id) {
		c.adoptDial(now, id, uplink, nil)
	}
}

func (c *Channel) adoptDial(now time.Duration, id SocketID, uplink string, authenticator *tunnel.Authenticator) {
	opened, found := c.removeDial(id)
	if !found {
		return
	}
	if c.socket.id != 0 && !c.isIndirect() && c.replacedID == 0 {
		c.replacedID, c.socket.id = c.socket.id, 0
	}
	c.closeCurrent()
	c.backoff.endHold()
	c.socket = socket{
		id:            id,
		nodeURL:       opened.nodeURL,
		uplink:        uplink,
		openedAt:      now,
		authenticator: authenticator,
		// TCP and the upgrade take one round trip each; the first pong corrects for TLS.
		roundTrip: min((now-opened.startedAt)/2, maxInitialRoundTrip),
	}
	c.socket.clockOffset = c.socket.roundTrip - now
	c.nextReportAt = 0
	c.start = instanceStart{isUrgent: c.KnownVersion == 0}
	c.unprovenCount++
	c.locateSocket(now)
	c.scheduleResubmission(now)
	hello := c.Hello.CloneVT()
	hello.SocketSequence, hello.TransferCursor = uint64(id), c.resumeList()
	if c.isTunnelled() {
		hello.Token = ""
	}
	c.socket.token = hello.Token
	if opened.isBridge() {
		// The token may have expired, and the application cannot fetch another without the default route.
		hello.TunnelKey = &wire.TunnelKey{TokenKeyId: c.tunnel.key.TokenKeyId, Secret: c.tunnel.key.Secret}
	}
	if c.KnownVersion != 0 {
		// Only the first update depends on them.
		hello.UnfinishedTransfers = nil
	}
	c.sendDue(now, hello, nil)
	c.socket.helloDelay = c.socket.pingDelay
}

// HandleSocketClose reports a failed dial or a broken socket. cause is empty if unknown.
func (c *Channel) HandleSocketClose(now time.Duration, id SocketID, cause string) {
	if c.handleProbeClosed(id) {
		return
	}
	if id == c.replacedID {
		c.replacedID = 0
	}
	if id != c.socket.id {
		c.handleDialFailure(now, id, cause)
		return
	}
	c.socket.id = 0
	if c.heardAt < c.socket.openedAt {
		c.failures.addCause(now, c.socket.nodeURL, cause)
	}
}

// HandleMessage handles the channel's part of message, and may move records and a reply to a later one.
// It returns false if the message comes from a socket that has been replaced.
func (c *Channel) HandleMessage(now time.Duration, id SocketID, message *wire.ServerMessage) bool {
	if id == c.replacedID && c.socket.id == 0 && c.socket.wasShed && message.Welcome != nil && message.Error == nil {
		c.handleRegistryReturn(now)
	}
	if c.handleProbeMessage(now, id, message) || id != c.socket.id {
		return false
	}
	c.heardAt = now
	c.handleWelcome(message.Welcome)
	c.collectPage(now, message)
	if c.socket.pongPending && message.Pong == uint64(c.socket.pingSentAt) {
		c.handlePong(now)
		c.backoff.recordPong(message)
		c.correctSocketClock(now, message)
		c.dateInstanceStart(now, message)
	}
	if message.Update != nil {
		c.refusals.revocation = revocation{}
	}
	if message.TunnelKey != nil {
		c.tunnel.key = message.TunnelKey
	}
	if message.Tunnel != nil {
		c.forwardToPeer(message.Tunnel)
	}
	if message.Error != nil {
		c.handleRefusal(now, message.Error)
	} else {
		c.refusals.count = 0
		c.failures = failureLog{}
		c.closeReplaced()
	}
	return true
}

// Close sends the farewell, closes the sockets and cancels all dials.
func (c *Channel) Close() {
	if c.socket.id != 0 {
		// A node of an earlier release ignores the farewell, and answers a lower KnownVersion with an update.
		c.sendMessage(&wire.ClientMessage{KnownVersion: c.KnownVersion, Farewell: true})
	}
	c.closeReplaced()
	c.closeCurrent()
}

// RepeatHello opens another socket with the changed Hello, on which a node sends the session's whole state again.
func (c *Channel) RepeatHello() {
	// The leader would take the closing of the newest socket for the end of the program.
	if c.socket.id != 0 && !c.isIndirect() {
		c.closeReplaced()
		c.replacedID, c.socket.id = c.socket.id, 0
	}
	c.closeCurrent()
	c.KnownVersion, c.list = 0, nil
}

func (c *Channel) closeReplaced() {
	if c.replacedID != 0 {
		c.output.CloseSocket(c.replacedID)
		c.replacedID = 0
	}
}

func (c *Channel) closeCurrent() {
	if c.socket.id != 0 {
		c.closeSocket(c.socket.id, c.socket.nodeURL)
		c.socket.id = 0
	}
	c.cancelDials(func(dial) bool { return true })
	c.cancelSurvey()
}

// Advance sends what is due together with signal, which may be nil, and dials if
// necessary. It returns when it must be called again.
func (c *Channel) Advance(now time.Duration, signal *wire.Signal) time.Duration {
	deadline := min(c.fetchTokenIfDue(now), c.advanceSurvey(now))
	if c.socket.id != 0 {
		c.sendDue(now, nil, signal)
		deadline = min(deadline, c.getSendDeadline())
	}
	switch replacementTime := c.getReplacementTime(); {
	case now >= replacementTime:
		c.dialTunnelIfDue(now)
		c.dialBridgeIfDue(now)
		return min(deadline, c.dialIfDue(now))
	case c.isIndirect():
		// A tunnel fails together with the media, when signaling is needed most.
		c.cancelDials(func(pending dial) bool { return pending.isTunnel() || pending.isBridge() })
		return min(deadline, replacementTime, c.dialIfDue(now))
	default:
		c.cancelDials(func(pending dial) bool { return pending.id != c.media.migrationID || now >= pending.deadline })
		return min(deadline, replacementTime, c.migrateIfDue(now))
	}
}
