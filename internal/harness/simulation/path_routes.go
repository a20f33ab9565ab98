package simulation

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// packetOverhead is added to each datagram. checkSize is the whole size of a check or a server request.
	packetOverhead = 60
	checkSize      = 110
)

// route is one end of a pair of addresses.
type route struct {
	id     transport.RouteID
	local  *uplink
	remote address
	// sentFrom is the newest public address from which the NAT has forwarded a packet to remote.
	sentFrom address
	isOpen   bool
	// The present series of CheckRoute calls lasts from firstCallAt to lastCallAt. verifyAt is its next verification.
	firstCallAt, lastCallAt, verifyAt time.Duration
}

func (p *path) findRoute(local *uplink, remote address) *route {
	for _, r := range p.routes {
		if r.local == local && r.remote == remote {
			return r
		}
	}
	return nil
}

func (p *path) findOpenRoute(id transport.RouteID) *route {
	for _, r := range p.routes {
		if r.id == id && r.isOpen {
			return r
		}
	}
	return nil
}

// ensureRoute returns the route between two addresses, which may not be open.
func (p *path) ensureRoute(local *uplink, remote address) *route {
	r := p.findRoute(local, remote)
	if r == nil {
		p.routeCount++
		r = &route{id: transport.RouteID(p.routeCount), local: local, remote: remote}
		p.routes = append(p.routes, r)
	}
	return r
}

func (p *path) checkCandidates(local *uplink) {
	for _, candidate := range p.remoteCandidates {
		if r := p.ensureRoute(local, candidate); !r.isOpen {
			p.sendCheck(r)
		}
	}
}

// CheckRoute backs off as the ICE agent does.
func (p *path) CheckRoute(id transport.RouteID) {
	r := p.findOpenRoute(id)
	if r == nil {
		return
	}
	now := p.instance.simulator.Now()
	if now-r.lastCallAt > checkSeriesTimeout {
		r.firstCallAt, r.verifyAt = now, now
	}
	isVerifying := now >= r.verifyAt
	if r.lastCallAt = now; isVerifying {
		r.verifyAt = now + min((now-r.firstCallAt)/2, maxVerifyInterval)
	}
	if isVerifying || p.relay != nil && !p.isRelayClient() {
		p.sendCheck(r)
	}
	if (isVerifying || p.isRelayClient()) && now-p.searchedAt >= repairSearchInterval {
		p.searchedAt = now
		for _, local := range p.instance.peer.uplinks {
			p.searchUplink(local)
		}
	}
}

// sendCheck opens the route at the other end when the check arrives, and at this end with the response.
func (p *path) sendCheck(r *route) {
	sentAt := p.instance.getTime()
	p.sendPacket(r, checkSize, true, func(local *uplink, source address) {
		reverse := p.remote.ensureRoute(local, source)
		if p.remote.remote == nil {
			return // The keys come with the description.
		}
		p.remote.openRoute(reverse, 0)
		p.remote.sendPacket(reverse, checkSize, false, func(local *uplink, source address) {
			p.openRoute(p.ensureRoute(local, source), p.instance.getTime()-sentAt)
		})
	})
}

// openRoute also closes the routes to earlier addresses of the same remote uplink.
func (p *path) openRoute(r *route, roundTrip time.Duration) {
	if r.isOpen {
		return
	}
	i := p.instance
	r.isOpen = true
	i.peer.connectedNumber = max(i.peer.connectedNumber, i.number)
	i.logf("path %d opened route %d on %s", p.config.Id, r.id, r.local.name)
	opened := transport.Route{
		ID: r.id, Uplink: r.local.name, Cost: r.local.cost, Protocol: transport.UDP,
		Overhead: packetOverhead, RoundTrip: roundTrip,
	}
	p.postCallback(func() { p.handler.RouteOpened(opened) })
	p.routes = slices.DeleteFunc(p.routes, func(old *route) bool {
		isReplaced := old.local == r.local && old.remote.uplink == r.remote.uplink &&
			old.remote.generation < r.remote.generation
		if isReplaced && old.isOpen {
			p.postCallback(func() { p.handler.RouteClosed(old.id) })
		}
		return isReplaced
	})
}

func (p *path) SendDatagrams(id transport.RouteID, datagrams []wire.Datagram) {
	sim, r := p.instance.simulator, p.findOpenRoute(id)
	if r == nil {
		return
	}
	sentAt := sim.Now()
	for _, datagram := range datagrams {
		if len(datagram.Bytes) > wire.MaxDatagramSize {
			sim.reportf("%s sent a datagram of %d bytes, limit %d", p.instance.name, len(datagram.Bytes), wire.MaxDatagramSize)
		}
		if corrupt := p.instance.peer.corruptDatagram; corrupt != nil {
			datagram.Bytes = corrupt(datagram.Bytes)
		}
		size := len(datagram.Bytes) + datagram.ElidedSize + packetOverhead
		if p.instance.peer.failsPaths && size > largePacketSize {
			p.failPath()
		}
		p.sendPacket(r, size, false, func(local *uplink, source address) {
			remote := p.remote
			if reverse := remote.findRoute(local, source); reverse != nil && reverse.isOpen {
				remote.postCallback(func() {
					remote.instance.arrival.recordDatagram(sentAt, p.instance.simulator.Now(), 2*(r.local.getDelay()+local.getDelay()), datagram)
					remote.handler.DatagramsReceived(reverse.id, []wire.Datagram{datagram})
				})
			}
		})
	}
}

// sendPacket calls arrive in the remote instance, with the addresses that it sees, if the packet reaches it.
func (p *path) sendPacket(r *route, size int, isCheck bool, arrive func(local *uplink, source address)) {
	if p.isClosed {
		return
	}
	p.instance.peer.transmitUp(r.local, p.traffic, size, func() {
		r.sentFrom = r.local.getAddress()
		source, destination := r.sentFrom, r.remote
		deliver := func() {
			if destination.isCurrent() && p.remote.passesNAT(source, destination) {
				p.remote.receivePacket(destination, p.traffic, size, func() { arrive(destination.uplink, source) })
			}
		}
		if p.relay == nil {
			deliver()
			return
		}
		source, destination = p.forwardAtRelay(source, destination, isCheck)
		switch sim := p.instance.simulator; {
		case sim.drawBool(p.relay.loss):
		case sim.Now() < p.relay.resumesAt:
			sim.Schedule(p.relay.resumesAt-sim.Now(), deliver)
		case p.relay.delay > 0:
			sim.Schedule(p.relay.delay, deliver)
		default:
			deliver()
		}
	})
}

// forwardAtRelay returns the addresses of a packet behind the relay. They are zero if the relay drops it.
func (p *path) forwardAtRelay(source, destination address, isCheck bool) (address, address) {
	if p.isRelayClient() {
		if p.hasAllocation() && slices.Contains(p.candidates, source) {
			return source.getRelayedAddress(), destination
		}
		return address{}, address{}
	}
	client := p.remote
	if !client.hasAllocation() {
		return address{}, address{}
	}
	local := client.candidates[client.findCandidate(destination.uplink)]
	// With the path's ICE credentials, the relay itself permits the source of a valid check.
	if isCheck && p.relay.paths[p.config.Username].IceUfrag != "" {
		client.ensureRoute(local.uplink, source)
	}
	if client.findRoute(local.uplink, source) == nil {
		return address{}, address{}
	}
	return source, local
}

func (p *path) passesNAT(source, destination address) bool {
	if !destination.uplink.filtersPackets || p.isRelayClient() {
		return true
	}
	r := p.findRoute(destination.uplink, source)
	return r != nil && r.sentFrom == destination
}

// receivePacket passes a packet from the core network to the instance.
func (p *path) receivePacket(destination address, traffic trafficSet, size int, arrive func()) {
	i := p.instance
	i.peer.transmitDown(destination.uplink, traffic, size, func() {
		if !p.isClosed && !i.isClockStopped {
			i.executeTask(arrive)
		}
	})
}
