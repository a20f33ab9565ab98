//go:build !linux

package network

import "net/netip"

func lookupRoute(remote netip.Addr, devices []device) int {
	return lookupRouteBySource(remote, devices)
}
