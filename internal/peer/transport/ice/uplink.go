package ice

import (
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// maxUplinkCount is the number of uplinks that get sockets, besides loopback. Later ones are ignored.
const maxUplinkCount = 8

// Header sizes in bytes. That of TCP includes the timestamp option and the largest padding of a TURN frame.
const (
	ipv4HeaderSize = 20
	ipv6HeaderSize = 40
	udpHeaderSize  = 8
	tcpHeaderSize  = 20 + 12 + 3
	tlsRecordSize  = 5 + 1 + 16
)

var headerSizes = map[transport.Protocol]int{
	transport.UDP: udpHeaderSize, transport.TCP: tcpHeaderSize, transport.TLS: tcpHeaderSize + tlsRecordSize,
}

// uplink is a local interface with its sockets and TURN clients.
type uplink struct {
	network.Uplink
	// sockets has at most one socket of each family.
	sockets []*socket
	// clients has at most one client of each protocol.
	clients []*relayClient
	// failures holds what has been reported since a route of the uplink last opened.
	failures []transport.RouteFailure
	// streamsRequestedUntil is the end of the newest request for streams.
	streamsRequestedUntil time.Duration
}

// endpoint is the local end of pairs. Either socket or client is set.
type endpoint struct {
	uplink *uplink
	socket *socket
	client *relayClient
	// address is that of the socket, or the relayed address. It is invalid while a client has no allocation.
	address netip.AddrPort
	// preference identifies the endpoint in the priorities of its candidates and checks.
	preference uint16
}

// socket is a UDP socket.
type socket struct {
	endpoint
	conn network.Socket
	// batcher and ageReporter are conn if that implements them, and otherwise nil.
	batcher     network.Batcher
	ageReporter network.AgeReporter
	binding     binding
	// writeErr is the result of the newest write.
	writeErr error
}

// RunBatch calls send, and lets the socket of a direct route combine what that sends. isCombined tells whether it does.
func (a *Agent) RunBatch(route transport.RouteID, send func(isCombined bool)) {
	var batched *socket
	if a.hasBatchers {
		if p := a.findRoute(route); p != nil && p.local.socket != nil && p.local.socket.batcher != nil {
			batched = p.local.socket
			batched.batcher.StartBatch()
		}
	}
	if send(batched != nil); batched != nil {
		batched.writeErr = batched.batcher.FinishBatch()
	}
}

// GetPacketAge returns how long the packet in Owner.PacketReceived has waited in its socket, or 0 if that is unknown.
func (a *Agent) GetPacketAge() time.Duration {
	if a.receivingSocket == nil {
		return 0
	}
	return a.receivingSocket.GetPacketAge()
}

// writeTo treats an error, such as an interface that is down, as packet loss.
func (s *socket) writeTo(packet []byte, destination netip.AddrPort) {
	s.writeErr = s.conn.WriteTo(packet, destination)
}

func (e *endpoint) getProtocol() transport.Protocol {
	if e.client != nil {
		return e.client.protocol
	}
	return transport.UDP
}

// getOverhead returns the bytes that IP, UDP or TCP, and TURN add to a packet on the uplink.
func (e *endpoint) getOverhead() int {
	overhead, isIPv4 := headerSizes[e.getProtocol()], e.address.Addr().Is4()
	if e.client != nil {
		overhead, isIPv4 = overhead+turnwire.ChannelHeaderSize, e.client.server.Addr().Is4()
	}
	if isIPv4 {
		return overhead + ipv4HeaderSize
	}
	return overhead + ipv6HeaderSize
}

func (a *Agent) takePreference() uint16 {
	a.nextPreference--
	return a.nextPreference + 1
}

func isLoopback(u network.Uplink) bool {
	return slices.ContainsFunc(u.Addresses, netip.Addr.IsLoopback)
}

// isReservedForLoopback reports whether another uplink than u is the only one to reach remote.
func (a *Agent) isReservedForLoopback(u *uplink, remote netip.Addr) bool {
	return remote.IsLoopback() && !isLoopback(u.Uplink) &&
		slices.ContainsFunc(a.uplinks, func(other *uplink) bool { return isLoopback(other.Uplink) })
}

func (a *Agent) canReach(local *endpoint, remote netip.Addr) bool {
	if local.client != nil {
		return local.address.Addr().Is4() == remote.Is4()
	}
	source, _ := local.uplink.SelectAddress(remote)
	return source == local.address.Addr() && (remote.IsLoopback() || !source.IsLoopback()) &&
		!a.isReservedForLoopback(local.uplink, remote)
}

// listEndpoints returns the endpoints that can form pairs.
func (a *Agent) listEndpoints() (endpoints []*endpoint) {
	for _, u := range a.uplinks {
		for _, s := range u.sockets {
			if !a.usesAllocationsOnly() {
				endpoints = append(endpoints, &s.endpoint)
			}
		}
		for _, client := range u.clients {
			if client.isAllocated() {
				endpoints = append(endpoints, &client.endpoint)
			}
		}
	}
	return endpoints
}

// updateUplinks gives each address of each uplink a socket, and closes all others.
func (a *Agent) updateUplinks(now time.Duration) {
	removed := a.uplinks
	a.uplinks = nil
	for rank, listed := range a.config.Access.ListUplinks() {
		if len(listed.Addresses) == 0 || rank >= maxUplinkCount && !isLoopback(listed) {
			continue
		}
		u := &uplink{}
		if index := slices.IndexFunc(removed, func(u *uplink) bool { return u.IsSameDevice(listed) }); index >= 0 {
			u = removed[index]
			removed = slices.Delete(removed, index, index+1)
		}
		u.Uplink = listed
		a.uplinks = append(a.uplinks, u)
	}
	for _, u := range removed {
		for len(u.clients) > 0 {
			a.closeClient(now, u.clients[0])
		}
		u.Addresses = nil
	}
	for _, u := range slices.Concat(removed, a.uplinks) {
		a.updateSockets(now, u)
		a.closeDivertedRoutes(now, u)
	}
	if len(a.uplinks) == 0 {
		a.owner.RouteFailed(transport.RouteFailure{Protocol: transport.UDP, Cause: "no network interface is up"})
	}
	a.scheduleLookup(now)
	a.serversChanged(now)
	a.formPairs(now)
	a.owner.CandidatesChanged(now)
}

func (a *Agent) updateSockets(now time.Duration, u *uplink) {
	u.sockets = slices.DeleteFunc(u.sockets, func(s *socket) bool {
		isRemoved := !slices.Contains(u.Addresses, s.address.Addr())
		if isRemoved {
			a.closeSocket(now, s)
		}
		return isRemoved
	})
	for _, address := range u.Addresses {
		if !slices.ContainsFunc(u.sockets, func(s *socket) bool { return s.address.Addr() == address }) {
			a.openSocket(u, address)
		}
	}
}

// closeDivertedRoutes spares the wait for the silence of the routes whose destinations a new tunnel has taken from u.
func (a *Agent) closeDivertedRoutes(now time.Duration, u *uplink) {
	a.removePairs(func(p *pair) bool {
		return p.local.uplink == u && p.local.socket != nil && u.IsDiverted(p.remote.Address.Addr())
	})
	for _, client := range slices.Clone(u.clients) {
		if u.IsDiverted(client.server.Addr()) {
			a.closeClient(now, client)
		}
	}
}

func (a *Agent) openSocket(u *uplink, address netip.Addr) {
	s := &socket{binding: newBinding()}
	var err error
	s.conn, err = a.config.Access.ListenUDP(u.Name, address, func(packet []byte, source netip.AddrPort) {
		a.runLocked(func(now time.Duration) {
			if slices.Contains(u.sockets, s) {
				a.receivingSocket = s.ageReporter
				a.handleDatagram(now, s, packet, source)
				a.receivingSocket = nil
			}
		})
	})
	s.batcher, _ = s.conn.(network.Batcher)
	s.ageReporter, _ = s.conn.(network.AgeReporter)
	if a.hasBatchers = a.hasBatchers || s.batcher != nil; err != nil {
		a.reportFailure(u, transport.UDP, "", network.DescribeError(err))
		return
	}
	s.endpoint = endpoint{uplink: u, socket: s, address: s.conn.LocalAddr(), preference: a.takePreference()}
	u.sockets = append(u.sockets, s)
}

// closeSocket lets an allocation that used s move to another socket of the uplink.
func (a *Agent) closeSocket(now time.Duration, s *socket) {
	s.conn.Close()
	a.removePairs(func(p *pair) bool { return p.local == &s.endpoint })
	if client := s.uplink.findClient(transport.UDP); client != nil && client.udpSocket == s {
		client.udpSocket = nil
		client.allocation.ConnectionChanged(now)
	}
}
