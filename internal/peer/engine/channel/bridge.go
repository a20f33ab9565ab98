package channel

import (
	"slices"
	"time"
)

const (
	// bridgeURL takes the place of a node's URL for a bridged socket, whose node the relay selects.
	bridgeURL = "behind a relay"
	// bridgeDialCount is how many WebSocket dials must go unanswered before a bridge is tried.
	bridgeDialCount = 3
)

func (d dial) isBridge() bool { return d.nodeURL == bridgeURL }

// isIndirect reports whether the socket passes through the other peer or a relay. A WebSocket should replace it.
func (c *Channel) isIndirect() bool {
	return c.isTunnelled() || c.socket.id != 0 && c.socket.nodeURL == bridgeURL
}

// dialBridgeIfDue lets one bridge at a time compete with the WebSocket dials. A tunnel is cheaper,
// so a bridge serves only while the other peer is not heard. Nodes name bridges only to browsers.
func (c *Channel) dialBridgeIfDue(now time.Duration) {
	urls := c.tunnel.key.GetBridgeUrls()
	if len(urls) == 0 || c.isPeerHeard() || c.dials.count < bridgeDialCount ||
		now < max(c.dials.nextAt, c.refusals.retryAt) || slices.ContainsFunc(c.dials.pending, dial.isBridge) {
		return
	}
	id := c.addDial(now, bridgeURL, 2*c.getDialTimeout())
	c.output.DialSocket(id, urls[c.random.IntN(len(urls))], "", 0)
}
