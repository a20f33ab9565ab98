package simulation

import (
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// An uplink without a route is searched at intervals that grow from minSearchInterval to maxSearchInterval.
	minSearchInterval, maxSearchInterval = 200 * time.Millisecond, 5 * time.Second
	// repairSearchInterval limits the searches that CheckRoute causes.
	repairSearchInterval = 500 * time.Millisecond
	// Calls of CheckRoute at most checkSeriesTimeout apart verify the route at intervals of up to maxVerifyInterval.
	checkSeriesTimeout, maxVerifyInterval = 1500 * time.Millisecond, 3 * time.Second
	// maxLateCallbackDelay is how long after Close a path may still call its handler.
	maxLateCallbackDelay = 10 * time.Second
)

var errPathFailed = errors.New("simulation: the transport has failed the path")

// path is a model of one end of an ICE path. It implements transport.Path.
type path struct {
	instance *instance
	config   *wire.PathConfig
	handler  transport.Handler
	// sessionPathID differs from the ID in config at a device's secondary leg.
	sessionPathID wire.PathID
	// index is the position in the session's paths.
	index   int
	traffic trafficSet
	// relay is nil for a direct path. The expert's allocations exist in relayIncarnation only.
	relay            *relay
	relayIncarnation uint64
	// candidates has the public addresses that a server has reported. On a relay path
	// the expert has an allocation for each.
	candidates []address

	remote *path
	// remoteCandidates has the addresses of the newest remote description.
	remoteCandidates []address
	routes           []*route
	routeCount       int
	searchedAt       time.Duration
	isClosed         bool
	// callbackAt keeps delayed callbacks in order.
	callbackAt time.Duration
	// generation is that of instance. The relay has been in contact with a leader that
	// has revoked the path's ticket from revokedSince until revocationSeenAt.
	generation                     uint64
	revokedSince, revocationSeenAt time.Duration
}

// description is the payload of a path's description. A candidate is an uplink's index and generation.
type description struct {
	Index      int
	Candidates [][2]int
}

// modelTransport implements transport.Transport.
type modelTransport struct{ instance *instance }

func (t modelTransport) OpenPath(_ wire.Role, config *wire.PathConfig, h transport.Handler) (transport.Path, error) {
	i, s := t.instance, t.instance.peer.session.getPathOwner()
	p := &path{instance: i, config: config, handler: h, index: len(s.paths), traffic: directTraffic, generation: i.grant.GetGeneration(i.peer.role)}
	s.paths, p.sessionPathID = append(s.paths, p), i.engine.GetSessionPathID(wire.PathID(config.Id))
	for _, r := range i.simulator.relays {
		if r.id == config.RelayId {
			p.relay, p.traffic = r, relayTraffic
		}
	}
	i.scheduleTask(0, func() { p.searchUntilOpen(minSearchInterval) })
	return p, nil
}

func (p *path) isRelayClient() bool {
	return p.relay != nil && p.instance.peer.role == wire.Role_EXPERT
}

func (p *path) hasAllocation() bool {
	return p.relay.incarnation == p.relayIncarnation && p.relay.forwardsFor(p.config.Username)
}

func (p *path) searchUntilOpen(interval time.Duration) {
	isComplete := true
	for _, local := range p.instance.peer.uplinks {
		if !p.reachesAllUplinks(local) {
			isComplete = false
			p.searchUplink(local)
		}
	}
	if !isComplete && !p.isClosed {
		p.instance.scheduleTask(interval, func() { p.searchUntilOpen(min(interval+interval/8, maxSearchInterval)) })
	}
}

// reachesAllUplinks reports whether local has an open route to each uplink of the other peer.
func (p *path) reachesAllUplinks(local *uplink) bool {
	return !slices.ContainsFunc(p.instance.peer.getOtherPeer().uplinks, func(remote *uplink) bool {
		return !slices.ContainsFunc(p.routes, func(r *route) bool {
			return r.local == local && r.remote.uplink == remote && r.isOpen
		})
	})
}

// searchUplink asks a relay for the public address of local, and checks each candidate that it has no route to.
func (p *path) searchUplink(local *uplink) {
	owner, source := p.instance.peer, local.getAddress()
	if p.isClosed {
		return
	}
	owner.transmitUp(local, relayTraffic, checkSize, func() {
		if !p.isRelayClient() || p.relay.forwardsFor(p.config.Username) {
			p.receivePacket(source, relayTraffic, checkSize, func() { p.candidateGathered(source) })
		}
	})
	p.checkCandidates(local)
}

func (p *path) findCandidate(local *uplink) int {
	return slices.IndexFunc(p.candidates, func(known address) bool { return known.uplink == local })
}

// candidateGathered also creates the allocation, or moves it to the client's new address.
func (p *path) candidateGathered(candidate address) {
	switch index := p.findCandidate(candidate.uplink); {
	case index < 0:
		p.candidates = append(p.candidates, candidate)
		if p.isRelayClient() {
			p.relayIncarnation = p.relay.incarnation
		}
	case p.candidates[index].generation >= candidate.generation || p.instance.peer.session.config.hasFixedCandidates:
		return
	default:
		p.candidates[index] = candidate
	}
	// The field peer answers, so it has no description before the offer.
	if p.remote != nil || p.instance.peer.role == wire.Role_EXPERT {
		p.postCallback(p.reportDescription)
	}
}

func (p *path) reportDescription() {
	local := description{Index: p.index}
	for _, candidate := range p.candidates {
		if p.isRelayClient() {
			candidate = candidate.getRelayedAddress()
		}
		index := slices.Index(p.instance.peer.uplinks, candidate.uplink)
		local.Candidates = append(local.Candidates, [2]int{index, candidate.generation})
	}
	payload, err := json.Marshal(local)
	checkError(err)
	credential := strconv.Itoa(p.index)
	p.handler.DescriptionChanged(transport.LocalDescription{
		Payload: payload, ICEUfrag: credential, ICEPassword: credential,
	})
}

func (p *path) SetRemoteDescription(payload []byte) {
	var received description
	checkError(json.Unmarshal(payload, &received))
	i := p.instance
	remote := i.peer.session.getPathOwner().paths[received.Index]
	if remote.sessionPathID != p.sessionPathID || p.remote != nil && p.remote != remote {
		i.simulator.reportf("%s applied the description of path %d of %s to path %d",
			i.name, remote.config.Id, remote.instance.name, p.config.Id)
		return
	}
	if p.remote == nil && i.peer.role == wire.Role_FIELD {
		p.postCallback(p.reportDescription)
	}
	p.remote, p.remoteCandidates = remote, nil
	for _, candidate := range received.Candidates {
		p.remoteCandidates = append(p.remoteCandidates, address{remote.instance.peer.uplinks[candidate[0]], candidate[1]})
	}
	for _, local := range p.instance.peer.uplinks {
		p.checkCandidates(local)
	}
}

// postCallback calls the handler after the peer's current callback delay.
func (p *path) postCallback(callback func()) {
	i, sim := p.instance, p.instance.simulator
	p.callbackAt = max(p.callbackAt, sim.Now()+sim.DrawDuration(i.peer.maxCallbackDelay))
	i.scheduleEvent(p.callbackAt-sim.Now(), func(time.Duration) { callback() })
}

func (p *path) failPath() {
	if !p.isClosed {
		p.isClosed = true
		p.instance.logf("path %d failed", p.config.Id)
		p.postCallback(func() { p.handler.PathFailed(errPathFailed) })
	}
}

// Close is followed by one late callback of a random kind.
func (p *path) Close() {
	p.isClosed = true
	sim, handler := p.instance.simulator, p.handler
	callback := drawElement(sim, p.reportDescription,
		func() { handler.RouteOpened(transport.Route{ID: transport.RouteID(p.routeCount + 1), Uplink: "late"}) },
		func() { handler.RouteClosed(1) },
		func() { handler.RouteFailed(transport.RouteFailure{Cause: "late"}) },
		func() { handler.PathFailed(errPathFailed) })
	delay := sim.drawLogUniform(time.Millisecond, maxLateCallbackDelay)
	p.instance.scheduleEvent(delay, func(time.Duration) { callback() })
}
