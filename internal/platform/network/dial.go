package network

import (
	"context"
	"fmt"
	"net"
	"net/netip"
)

// DialTCP connects to address ("host:port"), through the proxy if one applies. It leaves by the uplink
// that has the address local, in either address family, unless the system routes the destination into a tunnel.
// The zero local leaves the choice to the system.
func (a *Access) DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error) {
	proxyURL, err := a.FindProxy(address)
	if err != nil {
		return nil, err
	}
	if proxyURL == nil {
		return a.DialWithoutProxy(ctx, local, address)
	}
	conn, err := a.dialThroughProxy(ctx, local, proxyURL, address)
	if err != nil {
		return nil, &ProxyError{Host: proxyURL.Host, Err: err}
	}
	return conn, nil
}

// DialWithoutProxy is like DialTCP, but ignores the proxy. The addresses of the host compete.
func (a *Access) DialWithoutProxy(ctx context.Context, local netip.Addr, address string) (net.Conn, error) {
	if a.hasOwnResolver() {
		return a.network.DialTCP(ctx, local, address)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	uplink, isBound := a.findUplink(local, getUplinkName(ctx))
	remotes, err := a.lookupForDial(ctx, uplink.Name, host)
	if err != nil && len(a.ListInternetUplinks()) == 0 {
		return nil, fmt.Errorf("no network interface has a default route (%s)", DescribeError(err))
	}
	if err != nil {
		return nil, err
	}
	var attempts []attempt[net.Conn]
	for _, remote := range interleaveFamilies(remotes) {
		source, isReachable := local, true
		if uplink.IsDiverted(remote) {
			source = netip.Addr{}
		} else if isBound {
			source, isReachable = uplink.SelectAddress(remote)
		}
		if isReachable {
			attempts = append(attempts, func(ctx context.Context) (net.Conn, error) {
				return a.network.DialTCP(ctx, source, net.JoinHostPort(remote.String(), port))
			})
		}
	}
	if len(attempts) == 0 {
		return nil, fmt.Errorf("uplink %s has no route to %s %v", uplink.Name, host, remotes)
	}
	return raceAttempts(ctx, a.clock, attempts, func(conn net.Conn) { _ = conn.Close() })
}

// interleaveFamilies alternates between IPv4 and IPv6, so that a broken family costs one attemptDelay.
func interleaveFamilies(addresses []netip.Addr) []netip.Addr {
	var preferred, others, interleaved []netip.Addr
	for _, address := range addresses {
		if address.Is4() == addresses[0].Is4() {
			preferred = append(preferred, address)
		} else {
			others = append(others, address)
		}
	}
	for _, address := range preferred {
		interleaved = append(interleaved, address)
		if len(others) > 0 {
			interleaved, others = append(interleaved, others[0]), others[1:]
		}
	}
	return append(interleaved, others...)
}
