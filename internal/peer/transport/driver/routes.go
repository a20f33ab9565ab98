package driver

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// maxEarlyPacketCount holds a first keyframe that has overtaken the other peer's description.
	maxEarlyPacketCount = 64
	// handshakeCheckInterval is the period of checkHandshakeRoutes.
	handshakeCheckInterval = time.Second
)

// earlyPacket waits for the remote description.
type earlyPacket struct {
	route  transport.RouteID
	packet []byte
}

func (c *Core) findRoute(id transport.RouteID) (index int) {
	return slices.IndexFunc(c.routes, func(route transport.Route) bool { return route.ID == id })
}

func (c *Core) announceRoute(route transport.Route) {
	route.Overhead += c.overhead
	c.events.addCall(func(handler transport.Handler) { handler.RouteOpened(route) })
}

// checkHandshakeRoutes reports the routes of a slow handshake as silent. The engine does not know them yet.
func (c *Core) checkHandshakeRoutes() {
	switch {
	case c.state != stateHandshaking || len(c.routes) == 0:
		c.handshakeCheckAt = clock.Never
	case c.now >= c.handshakeCheckAt:
		c.handshakeCheckAt = c.now + handshakeCheckInterval
		for _, route := range slices.Clone(c.routes) {
			c.agent.CheckRoute(c.now, route.ID)
		}
	default:
		c.handshakeCheckAt = min(c.handshakeCheckAt, c.now+handshakeCheckInterval)
	}
}

// RouteOpened implements [ice.Owner]. The handler learns of the route once the path has its keys.
func (c *Core) RouteOpened(route transport.Route) {
	c.routes = append(c.routes, route)
	if c.state == stateConnected {
		c.announceRoute(route)
	}
	if c.state == stateHandshaking {
		c.protocol.RouteAuthenticated(route.ID)
	}
}

// RouteClosed implements [ice.Owner].
func (c *Core) RouteClosed(id transport.RouteID) {
	index := c.findRoute(id)
	c.routes = slices.Delete(c.routes, index, index+1)
	if c.state == stateConnected {
		c.events.addCall(func(handler transport.Handler) { handler.RouteClosed(id) })
	}
}

// RouteFailed implements [ice.Owner].
func (c *Core) RouteFailed(failure transport.RouteFailure) {
	c.events.addCall(func(handler transport.Handler) { handler.RouteFailed(failure) })
}

// PacketReceived implements [ice.Owner].
func (c *Core) PacketReceived(route transport.RouteID, packet []byte) {
	if c.state != stateAwaitingDescription {
		c.protocol.PacketReceived(route, packet)
	} else if len(c.earlyPackets) < maxEarlyPacketCount {
		c.earlyPackets = append(c.earlyPackets, earlyPacket{route, packet})
	}
}
