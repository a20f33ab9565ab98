package channel

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// tokenRetryInterval limits calls to the application's token callback.
	tokenRetryInterval = 2 * time.Second
	// extraRefusalCount is how many refusals beyond one for each URL make a refusal final.
	extraRefusalCount = 2
	// Fewer URLs than minNodeCount belong to load balancers. Those may choose the same node for several
	// dials in a row, so only balancedRefusalCount refusals are final.
	minNodeCount, balancedRefusalCount = 3, 12
	// tokenRenewalTimeout is how long the application may take to replace its first refused token.
	tokenRenewalTimeout = 30 * time.Second
)

type refusalState struct {
	// code is that of the newest socket error.
	code wire.ErrorCode
	// count is the number of refusals of the token or the protocol version since a node last accepted both.
	count int
	// redirectCount is the number of full nodes that were skipped since the last wait for a retry-after.
	redirectCount int
	// retryAt is the earliest time of the next dial.
	retryAt time.Duration
	// nextFetchAt is clock.Never unless the token has been refused.
	nextFetchAt time.Duration
	// firstFetchedAt is the time of the first FetchToken, or 0. hasFetched is true once any has been answered.
	firstFetchedAt time.Duration
	hasFetched     bool
	revocation     revocation
}

// IsRefusalFinal reports whether every reachable node has refused the token or the protocol
// version. A single node may only lack a new key, have a wrong clock, or await its upgrade.
func (c *Channel) IsRefusalFinal() bool {
	if len(c.nodes.urls) < minNodeCount {
		return c.refusals.count >= balancedRefusalCount
	}
	return c.refusals.count >= len(c.nodes.urls)+extraRefusalCount
}

// AwaitsToken reports whether the application may still replace its first refused token.
func (c *Channel) AwaitsToken(now time.Duration) bool {
	r := &c.refusals
	return !r.hasFetched && r.firstFetchedAt != 0 && now-r.firstFetchedAt < tokenRenewalTimeout
}

// IsJoinRefused reports whether an overloaded node has refused the instance, until the first update arrives.
func (c *Channel) IsJoinRefused() bool {
	return c.KnownVersion == 0 && c.list == nil && c.refusals.code == wire.ErrorCode_NODE_OVERLOADED
}

func (c *Channel) handleRefusal(now time.Duration, refusal *wire.SocketError) {
	if refusal.KeepsSocket && !c.isIndirect() {
		c.closeReplaced()
		c.replacedID, c.socket.id = c.socket.id, 0
	}
	c.closeCurrent()
	c.failures.addCause(now, c.socket.nodeURL, refusal.Message)
	r := &c.refusals
	r.code = refusal.Code
	r.retryAt = now + time.Duration(refusal.RetryAfterMs)*time.Millisecond
	switch refusal.Code {
	case wire.ErrorCode_NODE_OVERLOADED:
		c.socket.wasShed = true
		// A load balancer's URL stands for several nodes.
		if r.redirectCount++; refusal.MayTryOtherNodes && r.redirectCount < max(len(c.nodes.urls), minNodeCount) {
			r.retryAt = now
			c.dialNextNode(now)
		} else {
			r.redirectCount = 0
		}
	case wire.ErrorCode_TOKEN_EXPIRED:
		if refusal.IsTokenRevoked && c.socket.token == c.Hello.Token {
			r.revocation.handleRefusal(now, c.Hello.Token)
		}
		r.nextFetchAt, r.retryAt = now, now+tokenRetryInterval+r.revocation.backoff
	case wire.ErrorCode_TOKEN_INVALID, wire.ErrorCode_VERSION_UNSUPPORTED:
		r.count++
		c.dialNextNode(now)
		if c.IsRefusalFinal() {
			r.retryAt = now + tokenRetryInterval
		}
		if refusal.Code == wire.ErrorCode_TOKEN_INVALID && (r.count == 1 || c.IsRefusalFinal()) {
			r.nextFetchAt = now
		}
	}
}

// handleRegistryReturn takes the welcome by which a node that has shed the instance says that it has a leader again.
// The backoff and the list of isolated regions date from the outage, and could leave only failed nodes to dial.
func (c *Channel) handleRegistryReturn(now time.Duration) {
	c.socket.wasShed, c.socket.nodeUnavailable, c.regions.isolated = false, false, nil
	c.backoff.endHold()
	c.nodes.continueWith(c.socket.nodeURL)
	// Every peer of that node gets the welcome at once, so those that wait for nothing dial later.
	interval := slowDialInterval
	if len(c.requests) > 0 || c.media.state != MediaFlowing {
		interval = dialInterval
	}
	c.dials.nextAt = now + time.Duration(c.random.Int64N(int64(interval)))
	c.refusals.retryAt = min(c.refusals.retryAt, now)
}

// dialNextNode follows a refusal that another node may not repeat.
func (c *Channel) dialNextNode(now time.Duration) {
	// Overlapping dials to the following nodes were cancelled, so those are still untried.
	c.nodes.continueAfter(c.socket.nodeURL)
	c.dials.count = 0
	c.dials.nextAt = now + refusedDialDelay
}

// fetchTokenIfDue returns when it must be called again.
func (c *Channel) fetchTokenIfDue(now time.Duration) time.Duration {
	if now >= c.refusals.nextFetchAt {
		c.refusals.nextFetchAt = now + tokenRetryInterval + c.refusals.revocation.backoff
		c.refusals.firstFetchedAt = cmp.Or(c.refusals.firstFetchedAt, now)
		c.output.FetchToken()
	}
	return c.refusals.nextFetchAt
}

// SetToken supplies the token for later sockets.
func (c *Channel) SetToken(token string) {
	c.refusals.retryAt -= c.refusals.revocation.handleToken(token)
	if token != c.Hello.Token && c.refusals.code != wire.ErrorCode_NODE_OVERLOADED {
		c.refusals.retryAt -= tokenRetryInterval - dialInterval
	}
	// Only the first replacement restarts the count, because a backend with a wrong key issues new tokens without end.
	if token != c.Hello.Token && !c.refusals.hasFetched {
		c.refusals.count = 0
	}
	c.Hello.Token, c.refusals.hasFetched = token, true
	c.refusals.nextFetchAt = clock.Never
}
