package call

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// A driver has one set of sockets, rendezvous links and paths. The primary leg's keep their IDs. Those of a
// secondary leg have its tag above their own ID or, for paths, an ID between the granted ones and those of tickets.
const (
	maxTag         = 255
	socketTagShift = 32
	linkTagShift   = 24
	firstDriverID  = wire.FirstTicketPathID / 2
)

// IsSecondaryPath reports whether the driver's path belongs to a secondary leg.
func IsSecondaryPath(driverID wire.PathID) bool {
	return driverID >= firstDriverID && !driverID.IsFromTicket()
}

// pathTable has the open paths of the secondary legs.
type pathTable struct {
	entries   []pathEntry
	openCount wire.PathID
}

type pathEntry struct {
	leg          *leg
	id, driverID wire.PathID
}

// getDriverID returns 0 for a path that is not open.
func (l *leg) getDriverID(id wire.PathID) wire.PathID {
	if l.kind == primaryLeg {
		return id
	}
	for _, entry := range l.device.paths.entries {
		if entry.leg == l && entry.id == id {
			return entry.driverID
		}
	}
	return 0
}

// findPath reverses getDriverID, for an event. It gives a closed path to the primary leg, which does not know it either.
func (d *Device) findPath(driverID wire.PathID) (*leg, wire.PathID) {
	for _, entry := range d.paths.entries {
		if entry.driverID == driverID {
			entry.leg.hasEvent = true
			return entry.leg, entry.id
		}
	}
	return d.primary, driverID
}

// GetSessionPathID returns the ID that the path with the driver's ID has in its session.
func (d *Device) GetSessionPathID(driverID wire.PathID) wire.PathID {
	_, id := d.findPath(driverID)
	return id
}

// findTagged returns the leg with tag, for an event, or nil if it has been removed.
func (d *Device) findTagged(tag uint8) *leg {
	for _, l := range d.legs {
		if l.tag == tag {
			l.hasEvent = true
			return l
		}
	}
	return nil
}

func (d *Device) findSocket(driverID channel.SocketID) (*leg, channel.SocketID) {
	return d.findTagged(uint8(driverID >> socketTagShift)), driverID & (1<<socketTagShift - 1)
}

func (l *leg) tagSocket(id channel.SocketID) channel.SocketID {
	return id | channel.SocketID(l.tag)<<socketTagShift
}

func (l *leg) tagLink(id rendezvous.LinkID) rendezvous.LinkID {
	return id | rendezvous.LinkID(l.tag)<<linkTagShift
}

func (l *leg) DialSocket(id channel.SocketID, nodeURL, preferredUplink string, dialIndex int) {
	l.device.output.DialSocket(l.tagSocket(id), nodeURL, preferredUplink, dialIndex)
}

func (l *leg) CloseSocket(id channel.SocketID) { l.device.output.CloseSocket(l.tagSocket(id)) }

func (l *leg) SendMessage(id channel.SocketID, message *wire.ClientMessage) {
	l.device.output.SendMessage(l.tagSocket(id), message)
}

func (l *leg) FetchToken() { l.device.output.FetchToken() }

func (l *leg) OpenRendezvous(id rendezvous.LinkID, urls []string) {
	l.device.rendezvous.OpenRendezvous(l.tagLink(id), urls)
}

func (l *leg) SendRendezvous(id rendezvous.LinkID, packet []byte) {
	l.device.rendezvous.SendRendezvous(l.tagLink(id), packet)
}

func (l *leg) CloseRendezvous(id rendezvous.LinkID) {
	l.device.rendezvous.CloseRendezvous(l.tagLink(id))
}

func (l *leg) OpenPath(config *wire.PathConfig) {
	if table := &l.device.paths; l.kind != primaryLeg {
		entry := pathEntry{l, wire.PathID(config.Id), firstDriverID + table.openCount%firstDriverID}
		table.entries, table.openCount, config = append(table.entries, entry), table.openCount+1, config.CloneVT()
		config.Id = uint32(entry.driverID)
	}
	l.device.output.OpenPath(config)
}

func (l *leg) ClosePath(id wire.PathID) {
	l.device.output.ClosePath(l.getDriverID(id))
	table := &l.device.paths
	table.entries = slices.DeleteFunc(table.entries, func(entry pathEntry) bool { return entry.leg == l && entry.id == id })
}

func (l *leg) SetRemoteDescription(id wire.PathID, payload []byte) {
	l.device.output.SetRemoteDescription(l.getDriverID(id), payload)
}

func (l *leg) SendDatagrams(id wire.PathID, route transport.RouteID, datagrams []wire.Datagram) {
	l.device.output.SendDatagrams(l.getDriverID(id), route, datagrams)
}

func (l *leg) CheckRoute(id wire.PathID, route transport.RouteID) {
	l.device.output.CheckRoute(l.getDriverID(id), route)
}

func (l *leg) RequestStreams(id wire.PathID, uplink string) {
	l.device.output.RequestStreams(l.getDriverID(id), uplink)
}

// HandleSocketConnect is that of the socket's engine.
func (d *Device) HandleSocketConnect(now time.Duration, driverID channel.SocketID) {
	if l, id := d.findSocket(driverID); l != nil {
		l.engine.HandleSocketConnect(now, id)
	}
}

// HandleSocketOpen is that of the socket's engine.
func (d *Device) HandleSocketOpen(now time.Duration, driverID channel.SocketID, uplink string) {
	if l, id := d.findSocket(driverID); l != nil {
		l.engine.HandleSocketOpen(now, id, uplink)
	}
}

// HandleSocketClose is that of the socket's engine.
func (d *Device) HandleSocketClose(now time.Duration, driverID channel.SocketID, cause string) {
	if l, id := d.findSocket(driverID); l != nil {
		l.engine.HandleSocketClose(now, id, cause)
	}
}

// HandleMessage is that of the socket's engine.
func (d *Device) HandleMessage(now time.Duration, driverID channel.SocketID, message *wire.ServerMessage) {
	if l, id := d.findSocket(driverID); l != nil {
		l.engine.HandleMessage(now, id, message)
	}
}

// HandleRendezvousPacket is that of the link's engine.
func (d *Device) HandleRendezvousPacket(now time.Duration, driverID rendezvous.LinkID, packet []byte) {
	if l := d.findTagged(uint8(driverID >> linkTagShift)); l != nil {
		l.engine.HandleRendezvousPacket(now, driverID&(1<<linkTagShift-1), packet)
	}
}

// HandleDatagram is that of the path's engine.
func (d *Device) HandleDatagram(now time.Duration, driverID wire.PathID, route transport.RouteID, datagram wire.Datagram) {
	l, id := d.findPath(driverID)
	l.engine.HandleDatagram(now, id, route, datagram)
}

// SetLocalDescription is that of the path's engine.
func (d *Device) SetLocalDescription(driverID wire.PathID, description transport.LocalDescription) {
	l, id := d.findPath(driverID)
	l.engine.SetLocalDescription(id, description)
}

// HandleRouteOpen is that of the path's engine.
func (d *Device) HandleRouteOpen(now time.Duration, driverID wire.PathID, route transport.Route) {
	l, id := d.findPath(driverID)
	l.engine.HandleRouteOpen(now, id, route)
}

// HandleRouteCheck is that of the path's engine.
func (d *Device) HandleRouteCheck(now time.Duration, driverID wire.PathID, route transport.RouteID) {
	l, id := d.findPath(driverID)
	l.engine.HandleRouteCheck(now, id, route)
}

// HandleRouteClose is that of the path's engine.
func (d *Device) HandleRouteClose(now time.Duration, driverID wire.PathID, route transport.RouteID) {
	l, id := d.findPath(driverID)
	l.engine.HandleRouteClose(now, id, route)
}

// HandleRouteFailure is that of the path's engine.
func (d *Device) HandleRouteFailure(now time.Duration, driverID wire.PathID, failure transport.RouteFailure) {
	l, id := d.findPath(driverID)
	l.engine.HandleRouteFailure(now, id, failure)
}

// HandlePathFailure is that of the path's engine.
func (d *Device) HandlePathFailure(now time.Duration, driverID wire.PathID, cause string) {
	l, id := d.findPath(driverID)
	l.engine.HandlePathFailure(now, id, cause)
}
