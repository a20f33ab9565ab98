package ice

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// gatherInterval is the first wait for a STUN server's response.
	gatherInterval = 150 * time.Millisecond
	// maxGatherInterval is the period of requests from an interface that stays down.
	maxGatherInterval = 3 * time.Second
	// maxServerCount bounds the server addresses that get requests.
	maxServerCount = 8
)

// serverList holds a path's servers by transport protocol, TLS before TCP.
type serverList struct{ datagrams, streams []*stun.URI }

func parseServers(path *wire.PathConfig) (serverList, error) {
	var servers serverList
	for _, url := range path.ServerUrls {
		uri, err := stun.ParseURI(url)
		switch {
		case err != nil:
			return serverList{}, fmt.Errorf("%w: %q: %w", ErrInvalidServerURL, url, err)
		case uri.Proto == stun.ProtoTypeTCP && uri.IsSecure():
			servers.streams = slices.Insert(servers.streams, 0, uri)
		case uri.Proto == stun.ProtoTypeTCP:
			servers.streams = append(servers.streams, uri)
		case !uri.IsSecure():
			servers.datagrams = append(servers.datagrams, uri)
		}
	}
	if path.Kind == wire.PathKind_RELAY && len(servers.datagrams)+len(servers.streams) == 0 {
		return serverList{}, fmt.Errorf("%w: relay path %d has no UDP, TCP or TLS server", ErrInvalidServerURL, path.Id)
	}
	return servers, nil
}

// gatherer learns the server-reflexive address of each socket.
type gatherer struct {
	servers []netip.AddrPort
	// request is the one Binding request that is sent to every server.
	request         *stun.Message
	dueAt, interval time.Duration
}

func (g *gatherer) isServer(address netip.AddrPort) bool { return slices.Contains(g.servers, address) }

func (a *Agent) startGathering(now time.Duration, servers []*stun.URI) {
	a.gatherer = gatherer{request: stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.Fingerprint), dueAt: clock.Never}
	var named []*stun.URI
	for _, server := range servers {
		if ip, err := netip.ParseAddr(server.Host); err == nil {
			a.addServer(now, ip, server.Port)
		} else {
			named = append(named, server)
		}
	}
	if len(named) > 0 {
		var ctx context.Context
		ctx, a.cancelResolution = context.WithCancel(context.Background())
		for _, server := range named {
			go a.resolveServer(ctx, server)
		}
	}
}

// resolveServer treats a name that does not resolve as a server that does not answer.
func (a *Agent) resolveServer(ctx context.Context, server *stun.URI) {
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", server.Host)
	if now, open := a.owner.Enter(); open {
		for _, ip := range addresses {
			a.addServer(now, ip, server.Port)
		}
		a.owner.Leave()
	}
}

func (a *Agent) addServer(now time.Duration, ip netip.Addr, port int) {
	address := netip.AddrPortFrom(ip.Unmap(), uint16(port))
	if g := &a.gatherer; len(g.servers) < maxServerCount && !g.isServer(address) {
		g.servers, g.dueAt, g.interval = append(g.servers, address), now, gatherInterval
	}
}

func (a *Agent) retryGathering(now time.Duration) {
	g := &a.gatherer
	g.dueAt = clock.Never
	for _, local := range a.endpoints {
		if !local.mapped.IsValid() && !a.usesAllocationOnly() && a.sendToServers(local, g.request.Raw) {
			g.dueAt = now + g.interval
		}
	}
	g.interval = min(g.interval*3/2, maxGatherInterval)
}

// sendToServers reports whether local can reach any server.
func (a *Agent) sendToServers(local *endpoint, message []byte) (sent bool) {
	for _, server := range a.gatherer.servers {
		if local.canReach(server) {
			local.writeTo(message, server)
			sent = true
		}
	}
	return sent
}

// handleBindingResponse reports whether packet answers the gatherer's request.
func (a *Agent) handleBindingResponse(now time.Duration, local *endpoint, packet []byte) bool {
	if !turnwire.IsResponse(packet) {
		return false
	}
	var response stun.Message
	if turnwire.DecodeMessage(packet, &response) != nil || response.TransactionID != a.gatherer.request.TransactionID {
		return false
	}
	// A later change of the mapping is not advertised: the engine decides on path restarts.
	if mapped, err := turnwire.GetAddress(&response, stun.AttrXORMappedAddress); err == nil && !local.mapped.IsValid() {
		local.mapped = mapped
		a.owner.CandidatesChanged(now)
	}
	return true
}

// DescribeLocal returns the local credentials and candidates. complete is false
// while a server's response is still expected to add a candidate.
func (a *Agent) DescribeLocal() (description Description, complete bool) {
	description, complete = a.local, true
	add := func(candidateType CandidateType, address netip.AddrPort, base *endpoint) {
		description.Candidates = append(description.Candidates, Candidate{candidateType, address, computePriority(candidateType, base.preference)})
	}
	if relayed := a.relay.endpoint; relayed != nil {
		add(Relayed, relayed.address, relayed)
	}
	if a.usesAllocationOnly() {
		return description, a.relay.endpoint != nil
	}
	for _, local := range a.endpoints {
		// A relay sees, and must permit, only the mapped address.
		if !a.isRelayPath() {
			add(Host, local.address, local)
		}
		if !local.mapped.IsValid() {
			complete = complete && !slices.ContainsFunc(a.gatherer.servers, local.canReach)
		} else if a.isRelayPath() || local.mapped != local.address {
			add(ServerReflexive, local.mapped, local)
		}
	}
	return description, complete
}
