package network

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
)

const (
	dnsPort = 53
	// maxSystemServerCount is the number of nameserver lines that resolvers use.
	maxSystemServerCount = 3
)

// resolverDialer is implemented by a [Network] that can carry DNS queries on a chosen interface.
type resolverDialer interface {
	dialResolver(ctx context.Context, protocol string, local netip.Addr, server netip.AddrPort) (net.Conn, error)
}

// raceSystemServers asks the system's resolver, which waits 5 s for each server that is silent or
// ignores AAAA queries. Further attempts therefore omit the first servers, and then IPv6.
func (a *Access) raceSystemServers(ctx context.Context, family, host string) ([]netip.Addr, error) {
	buildAttempt := func(resolver *net.Resolver, family string) attempt[[]netip.Addr] {
		return func(ctx context.Context) ([]netip.Addr, error) { return resolver.LookupNetIP(ctx, family, host) }
	}
	attempts := []attempt[[]netip.Addr]{buildAttempt(net.DefaultResolver, family)}
	// An application that sets the Dial function has chosen other servers than the system's.
	for skippedCount := 1; skippedCount < maxSystemServerCount && net.DefaultResolver.Dial == nil; skippedCount++ {
		attempts = append(attempts, buildAttempt(newSkippingResolver(skippedCount), family))
	}
	if family == "ip" {
		attempts = append(attempts, buildAttempt(net.DefaultResolver, "ip4"))
	}
	return raceAttempts(ctx, a.clock, attempts, func([]netip.Addr) {})
}

// newSkippingResolver returns a resolver that omits the first skippedCount of the system's DNS servers.
func newSkippingResolver(skippedCount int) *net.Resolver {
	// mutex guards servers.
	var mutex sync.Mutex
	var servers []string
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, protocol, server string) (net.Conn, error) {
		mutex.Lock()
		servers = appendUnique(servers, server)
		index := slices.Index(servers, server)
		mutex.Unlock()
		if index < skippedCount {
			return nil, fmt.Errorf("DNS server %s is among the first %d", server, skippedCount)
		}
		return new(net.Dialer).DialContext(ctx, protocol, server)
	}}
}

// LookupOnUplink asks the system's DNS servers and then uplink.Resolvers through uplink, without
// the cache. family is "ip", "ip4" or "ip6". The Network must be or embed a [Host].
func (a *Access) LookupOnUplink(ctx context.Context, uplink Uplink, family, host string) ([]netip.Addr, error) {
	dialer, ok := a.network.(resolverDialer)
	if !ok {
		return nil, fmt.Errorf("lookup %s: network %T carries no DNS queries", host, a.network)
	}
	var attempts []attempt[[]netip.Addr]
	for _, override := range append([]netip.Addr{{}}, uplink.Resolvers...) {
		dial := func(ctx context.Context, protocol, systemServer string) (net.Conn, error) {
			server := netip.AddrPortFrom(override, dnsPort)
			if !override.IsValid() {
				// The resolver passes only IP addresses.
				server, _ = netip.ParseAddrPort(systemServer)
			}
			local, isReachable := uplink.SelectAddress(server.Addr())
			// A stub resolver on this machine forwards the query through an uplink of its own choice.
			if !isReachable || !override.IsValid() && server.Addr().IsLoopback() && len(uplink.Resolvers) > 0 {
				return nil, fmt.Errorf("uplink %s has no route to %s", uplink.Name, server)
			}
			return dialer.dialResolver(WithUplinkName(ctx, uplink.Name), protocol, local, server)
		}
		attempts = append(attempts, func(ctx context.Context) ([]netip.Addr, error) {
			return (&net.Resolver{PreferGo: true, Dial: dial}).LookupNetIP(ctx, family, host)
		})
	}
	return raceAttempts(ctx, a.clock, attempts, func([]netip.Addr) {})
}
