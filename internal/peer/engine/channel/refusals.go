package channel

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// tokenRetryInterval limits calls to the application's token callback.
	tokenRetryInterval = 2 * time.Second
	// extraRefusalCount is how many refusals beyond one for each URL make a refusal final.
	// Behind a load balancer, one URL leads to several nodes.
	extraRefusalCount = 2
)

type refusalState struct {
	// code is that of the newest socket error.
	code wire.ErrorCode
	// count is the number of refusals of the token or the protocol version since a node last accepted both.
	count int
	// retryAt is the earliest time of the next dial.
	retryAt time.Duration
	// nextFetchAt is clock.Never unless the token has been refused.
	nextFetchAt time.Duration
}

// IsRefusalFinal reports whether every reachable node has refused the token or the protocol
// version. A single node may only lack a new key, have a wrong clock, or await its upgrade.
func (c *Channel) IsRefusalFinal() bool {
	return c.refusals.count >= len(c.nodes.urls)+extraRefusalCount
}

// IsJoinRefused reports whether an overloaded node has refused the instance, until the first update arrives.
func (c *Channel) IsJoinRefused() bool {
	return c.KnownVersion == 0 && c.list == nil && c.refusals.code == wire.ErrorCode_NODE_OVERLOADED
}

func (c *Channel) handleRefusal(now time.Duration, refusal *wire.SocketError) {
	c.Close()
	c.failures.addCause(now, c.socket.nodeURL, refusal.Message)
	r := &c.refusals
	r.code = refusal.Code
	r.retryAt = now + time.Duration(refusal.RetryAfterMs)*time.Millisecond
	switch refusal.Code {
	case wire.ErrorCode_NODE_OVERLOADED:
		c.socket.wasShed = true
	case wire.ErrorCode_TOKEN_EXPIRED:
		r.nextFetchAt, r.retryAt = now, now+tokenRetryInterval
	case wire.ErrorCode_TOKEN_INVALID, wire.ErrorCode_VERSION_UNSUPPORTED:
		r.count++
		// Overlapping dials to the following nodes were cancelled, so those are still untried.
		c.nodes.continueAfter(c.socket.nodeURL)
		c.dials.count = 0
		c.dials.nextAt = now + refusedDialDelay
		if c.IsRefusalFinal() {
			r.retryAt = now + tokenRetryInterval
		}
		if refusal.Code == wire.ErrorCode_TOKEN_INVALID && (r.count == 1 || c.IsRefusalFinal()) {
			r.nextFetchAt = now
		}
	}
}

// fetchTokenIfDue returns when it must be called again.
func (c *Channel) fetchTokenIfDue(now time.Duration) time.Duration {
	if now >= c.refusals.nextFetchAt {
		c.refusals.nextFetchAt = now + tokenRetryInterval
		c.output.FetchToken()
	}
	return c.refusals.nextFetchAt
}

// SetToken supplies the token for later sockets.
func (c *Channel) SetToken(token string) {
	if token != c.Hello.Token && c.refusals.code != wire.ErrorCode_NODE_OVERLOADED {
		c.refusals.retryAt -= tokenRetryInterval - dialInterval
	}
	c.Hello.Token = token
	c.refusals.nextFetchAt = clock.Never
}
