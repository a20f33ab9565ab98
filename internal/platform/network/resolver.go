package network

import (
	"context"
	"fmt"
	"net"
	"net/netip"
)

const dnsPort = 53

// resolverDialer is implemented by a [Network] that can carry DNS queries on a chosen interface.
type resolverDialer interface {
	dialResolver(ctx context.Context, protocol string, local netip.Addr, server netip.AddrPort) (net.Conn, error)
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
			if !isReachable {
				return nil, fmt.Errorf("uplink %s has no route to %s", uplink.Name, server)
			}
			return dialer.dialResolver(ctx, protocol, local, server)
		}
		attempts = append(attempts, func(ctx context.Context) ([]netip.Addr, error) {
			return (&net.Resolver{PreferGo: true, Dial: dial}).LookupNetIP(ctx, family, host)
		})
	}
	return raceAttempts(ctx, a.clock, attempts, func([]netip.Addr) {})
}
