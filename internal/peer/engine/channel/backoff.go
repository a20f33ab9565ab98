package channel

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Dials overlap in order to find a link that has returned. Once a node is known to be reached and slow,
// each further dial, ping or repetition only makes it slower; see journal/no-storm.md.

const (
	// firstHandshakeHold lets a peer pass one paused node at the usual pace.
	firstHandshakeHold = dialInterval
	// handshakeHold follows each later connection, so that a node's queue has about one dial of each peer.
	handshakeHold = 3 * time.Second
	// flowingHoldFactor stretches a hold while media flows, which leaves the nodes' handshakes to frozen calls.
	flowingHoldFactor = 2
	// handshakeRoundTripCount covers TLS and the upgrade.
	handshakeRoundTripCount = 2
	// maxRefusalTime separates a connection that was refused from one that a node has dropped from its queue.
	maxRefusalTime = time.Second
)

// backoffState is what the peer knows of the nodes' load.
type backoffState struct {
	// nodeDelay is wire.ServerMessage.NodeDelayMs of the newest pong.
	nodeDelay time.Duration
	// holdID is the newest dial that has postponed the next round, from connectedAt for hold.
	// It is 0 if none has connected since a socket last opened.
	holdID            SocketID
	connectedAt, hold time.Duration
	// refusalCount counts the dials that have failed outright since then. After one for
	// each node, a connection has reached a node that is starting, and that every peer dials.
	refusalCount int
}

// HandleSocketConnect reports that a dial has reached a node, which has not yet answered the
// handshake. A driver that cannot observe that omits the call.
func (c *Channel) HandleSocketConnect(now time.Duration, id SocketID) {
	b := &c.backoff
	index := slices.IndexFunc(c.dials.pending, func(pending dial) bool { return pending.id == id })
	if index < 0 || id == c.media.migrationID || c.dials.pending[index].startedAt < b.connectedAt {
		return
	}
	hold := handshakeHold
	if b.holdID == 0 && b.nodeDelay == 0 && b.refusalCount < len(c.nodes.urls) {
		hold = firstHandshakeHold
	}
	roundTrip := min(now-c.dials.pending[index].startedAt, maxInitialRoundTrip)
	b.holdID, b.connectedAt = id, now
	b.hold = c.drawGap(hold) + handshakeRoundTripCount*roundTrip
}

// getHoldEnd returns the earliest time of the next round of dials.
func (c *Channel) getHoldEnd() time.Duration {
	if c.media.state.isFlowing() {
		return c.backoff.connectedAt + flowingHoldFactor*c.backoff.hold
	}
	return c.backoff.connectedAt + c.backoff.hold
}

// handleDialFailure ends the hold of a dial that was refused, as for its certificate.
func (b *backoffState) handleDialFailure(now time.Duration, id SocketID) {
	if id == b.holdID && now-b.connectedAt < maxRefusalTime {
		b.endHold()
	} else if b.holdID == 0 {
		b.refusalCount++
	}
}

func (b *backoffState) endHold() { *b = backoffState{nodeDelay: b.nodeDelay} }

func (b *backoffState) recordPong(message *wire.ServerMessage) {
	b.nodeDelay = min(time.Duration(message.NodeDelayMs)*time.Millisecond, wire.MaxNodeDelay)
}

// IsDialDeferrable reports whether a node may serve the handshakes of other peers before that of a dial that starts now.
func (c *Channel) IsDialDeferrable() bool { return c.media.state.isFlowing() }

// GetNodeAllowance returns the time by which a saturated node extends each timeout.
func (c *Channel) GetNodeAllowance() time.Duration { return wire.NodeDelayFactor * c.backoff.nodeDelay }

// drawGap returns a random time from half of mean to one and a half times that.
func (c *Channel) drawGap(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(c.random.Int64N(int64(mean)))
}
