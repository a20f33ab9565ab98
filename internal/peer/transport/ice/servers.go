package ice

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxServerCount bounds the server addresses of each protocol.
	maxServerCount = 8
	// lookupRetryInterval is the wait after a name lookup has failed.
	lookupRetryInterval = 5 * time.Second
)

// serverList holds the STUN or TURN servers of a path.
type serverList struct {
	uris []*stun.URI
	// addresses holds the known addresses of the UDP servers.
	addresses []netip.AddrPort
	// lookupAt is when the UDP servers' hosts are looked up, or clock.Never.
	lookupAt time.Duration
}

// parseServers skips a URL that it cannot use, unless a relay path would have no other.
func parseServers(path *wire.PathConfig) (serverList, error) {
	servers := serverList{lookupAt: clock.Never}
	var parseErr error
	for _, url := range path.ServerUrls {
		uri, err := stun.ParseURI(url)
		if err != nil {
			parseErr = fmt.Errorf("%q: %w", url, err)
		} else if protocol := getProtocol(uri); protocol != "" && len(servers.listURIs(protocol)) < maxServerCount {
			servers.uris = append(servers.uris, uri)
		}
	}
	if path.Kind == wire.PathKind_RELAY && len(servers.uris) == 0 {
		return servers, errors.Join(
			fmt.Errorf("%w: relay path %d has no UDP, TCP or TLS server", ErrInvalidServerURL, path.Id), parseErr)
	}
	for _, uri := range servers.listURIs(transport.UDP) {
		if ip, err := netip.ParseAddr(uri.Host); err == nil {
			servers.addAddress(ip, uri.Port)
		}
	}
	return servers, nil
}

// getProtocol returns "" for DTLS.
func getProtocol(uri *stun.URI) transport.Protocol {
	switch isStream := uri.Proto == stun.ProtoTypeTCP; {
	case isStream && uri.IsSecure():
		return transport.TLS
	case isStream:
		return transport.TCP
	case uri.IsSecure():
		return ""
	}
	return transport.UDP
}

func hasName(uri *stun.URI) bool {
	_, err := netip.ParseAddr(uri.Host)
	return err != nil
}

func (l *serverList) listURIs(protocol transport.Protocol) []*stun.URI {
	return slices.DeleteFunc(slices.Clone(l.uris), func(uri *stun.URI) bool { return getProtocol(uri) != protocol })
}

func (l *serverList) hasAddress(address netip.AddrPort) bool {
	return slices.Contains(l.addresses, address)
}

func (l *serverList) addAddress(ip netip.Addr, port int) {
	address := netip.AddrPortFrom(ip.Unmap(), uint16(port))
	if len(l.addresses) < maxServerCount && !l.hasAddress(address) {
		l.addresses = append(l.addresses, address)
	}
}

// findServer returns the first UDP server that s can reach, or an invalid address.
func (a *Agent) findServer(s *socket) netip.AddrPort {
	for _, server := range a.servers.addresses {
		if a.canReach(&s.endpoint, server.Addr()) {
			return server
		}
	}
	return netip.AddrPort{}
}

func (a *Agent) canReachServerByUDP(u *uplink) bool {
	return slices.ContainsFunc(u.sockets, func(s *socket) bool { return a.findServer(s).IsValid() })
}

func (a *Agent) sendToServers(s *socket, message []byte) {
	for _, server := range a.servers.addresses {
		if a.canReach(&s.endpoint, server.Addr()) {
			s.writeTo(message, server)
		}
	}
}

// prefetchNames looks up the servers' names now, because the resolver may fail together with the first route.
func (a *Agent) prefetchNames() {
	for _, uri := range a.servers.uris {
		if hasName(uri) {
			go a.config.Access.PrefetchHost(a.ctx, uri.Host)
		}
	}
}

// scheduleLookup requests a lookup if a server has a name, or an uplink knows no server. For a literal, a lookup finds its NAT64 address.
func (a *Agent) scheduleLookup(now time.Duration) {
	if slices.ContainsFunc(a.servers.listURIs(transport.UDP), hasName) ||
		slices.ContainsFunc(a.uplinks, func(u *uplink) bool { return u.HasDefaultRoute() && !a.canReachServerByUDP(u) }) {
		a.servers.lookupAt = now
	}
}

func (a *Agent) advanceLookup(now time.Duration) {
	if now >= a.servers.lookupAt {
		a.servers.lookupAt = clock.Never
		for _, uri := range a.servers.listURIs(transport.UDP) {
			go a.lookUpServer(uri)
		}
	}
	a.scheduleAdvance(a.servers.lookupAt)
}

func (a *Agent) lookUpServer(uri *stun.URI) {
	addresses, err := a.config.Access.LookupHost(a.ctx, uri.Host)
	a.runLocked(func(now time.Duration) {
		if err != nil && len(a.uplinks) > 0 {
			a.servers.lookupAt = now + lookupRetryInterval
			a.reportFailure(a.uplinks[0], transport.UDP, uri.Host, network.DescribeError(err))
		}
		for _, ip := range addresses {
			a.servers.addAddress(ip, uri.Port)
		}
		a.serversChanged(now)
	})
}

// serversChanged starts the first requests of the sockets that can now reach a server.
func (a *Agent) serversChanged(now time.Duration) {
	for _, u := range a.uplinks {
		if a.usesAllocationsOnly() {
			a.startClient(now, u, transport.UDP)
		}
		for _, s := range u.sockets {
			if !s.binding.mapped.IsValid() {
				a.requestBinding(now, s)
			}
		}
	}
	a.scheduleAdvance(now)
}
