package channel

import (
	"slices"
	"time"
)

const (
	// dialInterval is the mean gap between overlapping dials. A fresh SYN finds a
	// returned link sooner than an old one's retransmission.
	dialInterval = 600 * time.Millisecond
	// slowDialInterval applies while media flows, and after fastDialCount dials, which is about a minute.
	slowDialInterval = 2 * time.Second
	fastDialCount    = 100
	// idleDialFactor stretches the gaps of a peer that a node has shed and that needs none. Without a
	// registry, nodes shed every socket, and each dial that succeeds is one more TLS handshake for them.
	idleDialFactor = 4
	// minSheddingRetryAfter is the least retry-after of an overloaded node. A node that only drains asks for less.
	minSheddingRetryAfter = 500 * time.Millisecond
	// discoveryDialCount dials take about 12 s, so a short outage makes no request to the application.
	discoveryDialCount = 20
	// refusedDialDelay is the gap after a dial that failed outright, while other nodes are untried.
	refusedDialDelay = 50 * time.Millisecond
	// dialTimeout is extended by dialRoundTripCount round trips of the last socket:
	// those of the name lookup, TCP, a proxy, TLS and the upgrade.
	dialTimeout, dialRoundTripCount = 6 * time.Second, 5
	// longDialTimeout applies to one dial at a time, in case the link is slower than the last socket's.
	// It covers a round trip of 5 s, and doubles after fastDialCount dials.
	longDialTimeout = 30 * time.Second
)

type dial struct {
	id                  SocketID
	nodeURL             string
	startedAt, deadline time.Duration
}

type dialState struct {
	pending []dial
	// longID is the newest dial that was given longDialTimeout.
	lastID, longID SocketID
	// count is the number of dials since a socket last worked.
	count int
	// idleNextAt postpones nextAt while isIdleAfterShedding.
	nextAt, idleNextAt time.Duration
	// lastStartedAt is the start of the newest dial that set them.
	lastStartedAt time.Duration
}

// dialIfDue returns when the next dial is due.
func (c *Channel) dialIfDue(now time.Duration) time.Duration {
	d := &c.dials
	dueAt := max(d.nextAt, c.refusals.retryAt, c.getHoldEnd())
	if c.isIdleAfterShedding() {
		dueAt = max(dueAt, d.idleNextAt)
	}
	if now < dueAt {
		return dueAt
	}
	c.cancelDials(func(pending dial) bool {
		if now >= pending.deadline {
			c.failures.addCause(now, pending.nodeURL, "connection timed out")
		}
		return now >= pending.deadline
	})
	nodeURL := c.selectNode()
	if c.isLongDialDue() {
		d.longID = c.startDial(now, nodeURL, d.count, longDialTimeout<<min(d.count/fastDialCount, 1))
	} else {
		c.startDial(now, nodeURL, d.count, c.getDialTimeout())
	}
	c.dialBackups(now, nodeURL)
	if d.count++; d.count%discoveryDialCount == 0 && c.FetchNodeURLs != nil {
		c.FetchNodeURLs()
	}
	interval := min(dialInterval+c.GetNodeAllowance(), slowDialInterval)
	if d.count > fastDialCount || c.media.state.isFlowing() {
		interval = slowDialInterval
	}
	gap := c.drawGap(interval)
	d.lastStartedAt, d.nextAt, d.idleNextAt = now, now+gap, now+idleDialFactor*gap
	return d.nextAt
}

// isIdleAfterShedding reports whether the last socket ended with NODE_OVERLOADED, and nothing waits for the next.
// A dial that reached no node does not count while other nodes are untried, because the server's health lease is running out.
func (c *Channel) isIdleAfterShedding() bool {
	isSkippingNode := c.socket.openedAt < c.dials.lastStartedAt && c.dials.count < len(c.nodes.urls)
	return c.socket.wasShed && c.refusals.retryAt-c.heardAt >= minSheddingRetryAfter && !isSkippingNode &&
		c.media.state.isFlowing() && len(c.requests) == 0
}

// isLongDialDue spares a sole URL that has worked for the first half minute: a browser connects to one
// address once at a time (RFC 6455, section 4.1), so a long dial would hold up the fresh ones after an outage.
func (c *Channel) isLongDialDue() bool {
	d := &c.dials
	if len(c.nodes.urls) == 1 && c.heardAt != 0 && d.count < fastDialCount/2 {
		return false
	}
	return !slices.ContainsFunc(d.pending, func(pending dial) bool { return pending.id == d.longID })
}

func (c *Channel) startDial(now time.Duration, nodeURL string, dialIndex int, timeout time.Duration) SocketID {
	id := c.addDial(now, nodeURL, timeout)
	c.output.DialSocket(id, nodeURL, c.media.uplink, dialIndex)
	return id
}

func (c *Channel) getDialTimeout() time.Duration {
	return dialTimeout + dialRoundTripCount*c.socket.roundTrip
}

func (c *Channel) addDial(now time.Duration, nodeURL string, timeout time.Duration) SocketID {
	d := &c.dials
	d.lastID++
	d.pending = append(d.pending, dial{id: d.lastID, nodeURL: nodeURL, startedAt: now, deadline: now + timeout})
	return d.lastID
}

func (c *Channel) handleDialFailure(now time.Duration, id SocketID, cause string) {
	failed, found := c.removeDial(id)
	if !found || id == c.media.migrationID {
		return
	}
	c.failures.addCause(now, failed.nodeURL, cause)
	c.backoff.handleDialFailure(now, id)
	if c.dials.count < len(c.nodes.urls) && !slices.Contains(c.regions.backupIDs, id) {
		c.dials.nextAt = min(c.dials.nextAt, now+refusedDialDelay)
	}
}

func (c *Channel) removeDial(id SocketID) (dial, bool) {
	index := slices.IndexFunc(c.dials.pending, func(pending dial) bool { return pending.id == id })
	if index < 0 {
		return dial{}, false
	}
	removed := c.dials.pending[index]
	c.dials.pending = slices.Delete(c.dials.pending, index, index+1)
	return removed, true
}

func (c *Channel) cancelDials(shouldCancel func(dial) bool) {
	kept := c.dials.pending[:0]
	for _, pending := range c.dials.pending {
		if shouldCancel(pending) {
			c.closeSocket(pending.id, pending.nodeURL)
		} else {
			kept = append(kept, pending)
		}
	}
	c.dials.pending = kept
}
