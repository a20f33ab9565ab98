package driver

import (
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// Protocol is what differs between transports: how the peers get their keys and
// encode datagrams. Its methods are called with the [Core] locked.
type Protocol interface {
	// FormatDescription returns the lines that follow the ICE attributes. The field peer's
	// is called only after SetRemoteDescription.
	FormatDescription() string
	// SetRemoteDescription passes the first remote description. An error ends the path.
	SetRemoteDescription(text string) error
	// RouteAuthenticated reports that a route can carry a handshake. It follows SetRemoteDescription.
	RouteAuthenticated(route transport.RouteID)
	// PacketReceived owns packet. It follows SetRemoteDescription.
	PacketReceived(route transport.RouteID, packet []byte)
	// SendDatagrams is called after Core.KeysEstablished only. It does not retain the bytes of datagrams.
	// If isCombined, consecutive packets of equal size leave in one system call.
	SendDatagrams(route transport.RouteID, datagrams []wire.Datagram, isCombined bool)
	// CheckRoute reports that route has stopped answering. It is called after Core.KeysEstablished only.
	CheckRoute(route transport.RouteID)
	// Close must not block.
	Close()
}

// WritePacket sends one UDP payload on a route and does not retain it.
func (c *Core) WritePacket(route transport.RouteID, packet []byte) {
	c.agent.Send(c.now, route, packet)
}

// BroadcastPacket sends one UDP payload on every route.
func (c *Core) BroadcastPacket(packet []byte) {
	for _, route := range c.routes {
		c.WritePacket(route.ID, packet)
	}
}

// KeysEstablished reports that the protocol can send, and that it adds overhead bytes to each datagram.
func (c *Core) KeysEstablished(overhead int) {
	if c.state == stateHandshaking {
		c.state, c.overhead = stateConnected, overhead
		for _, route := range c.routes {
			c.announceRoute(route)
		}
	}
}

// DatagramReceived passes datagram to the handler, unless route has been closed.
func (c *Core) DatagramReceived(route transport.RouteID, datagram wire.Datagram) {
	if c.state == stateConnected && c.findRoute(route) >= 0 {
		datagram.Age += c.agent.GetPacketAge()
		c.events.addDatagram(route, datagram)
	}
}
