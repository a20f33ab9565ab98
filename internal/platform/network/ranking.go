package network

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

var loopbackAddress = netip.MustParseAddr("127.0.0.1")

// routingState is the devices of the system, and the result of ListDefaultSources.
type routingState struct {
	devices        []device
	defaultSources []netip.Addr
}

// rankUplinks lists the uplinks through which the system sends to the Internet, the other uplinks with a default route,
// those that reach only some prefixes, and loopback, which alone reaches a cluster on the same machine's loopback.
func rankUplinks(devices []device, defaultSources []netip.Addr) []Uplink {
	routing := routingState{devices, defaultSources}
	var uplinks []Uplink
	if len(devices) == 0 && len(defaultSources) > 0 {
		uplinks = append(uplinks, Uplink{Name: "default", Addresses: defaultSources})
	}
	loopback := Uplink{
		Name:      "loopback",
		Addresses: []netip.Addr{loopbackAddress},
		Prefixes:  []netip.Prefix{netip.PrefixFrom(loopbackAddress, 8)},
	}
	if index := slices.IndexFunc(devices, func(d device) bool { return d.hasAddress(loopbackAddress) }); index >= 0 {
		loopback.Prefixes = devices[index].addresses
	}
	usable := slices.DeleteFunc(slices.Clone(devices), func(d device) bool { return !d.hasGlobalAddress() })
	slices.SortStableFunc(usable, func(first, second device) int {
		return slices.Compare(routing.getSortKey(first), routing.getSortKey(second))
	})
	primaryIndex := routing.selectPrimary(usable)
	hasActiveTunnel := slices.ContainsFunc(usable, routing.isActiveTunnel)
	for index, ranked := range usable {
		uplink := routing.buildUplink(ranked)
		if uplink.usesModem || uplink.HasDefaultRoute() && index != primaryIndex {
			uplink.Cost, uplink.IsPreferredBackup = wire.CostBackup, index == primaryIndex
		}
		// The system's resolvers are meant for the first uplink. A query to a gateway would bypass a tunnel's resolver.
		if index == 0 || hasActiveTunnel {
			uplink.Resolvers = nil
		}
		uplinks = append(uplinks, uplink)
	}
	return append(uplinks, loopback)
}

func (s routingState) isSystemChoice(d device) bool {
	return slices.ContainsFunc(s.defaultSources, d.hasAddress)
}

// isActiveTunnel excludes a tunnel that only stands by, with a default route of a lower priority.
func (s routingState) isActiveTunnel(d device) bool {
	return d.isTunnel() && (s.isSystemChoice(d) || !d.hasDefaultRoute())
}

// listDefaultRoutes returns the default routes of d in the address families that the system routes into no other tunnel.
func (s routingState) listDefaultRoutes(d device) []systemRoute {
	return slices.DeleteFunc(slices.Clone(d.routes), func(route systemRoute) bool {
		return !route.isDefault() || slices.ContainsFunc(s.defaultSources, func(source netip.Addr) bool {
			return source.Is4() == route.destination.Addr().Is4() && !d.hasAddress(source) &&
				slices.ContainsFunc(s.devices, func(other device) bool { return other.hasAddress(source) && other.isTunnel() })
		})
	})
}

// reachesInternet also holds for the system's choice if its routes are unreadable, or a tunnel's list of ranges.
func (s routingState) reachesInternet(d device) bool {
	return len(s.listDefaultRoutes(d)) > 0 || s.isSystemChoice(d) && (len(d.routes) == 0 || d.isTunnel())
}

// usesModem is true for a modem, and for a tunnel whose packets can leave only through modems.
func (s routingState) usesModem(d device) bool {
	if !d.isTunnel() {
		return d.isModem()
	}
	underlays := slices.DeleteFunc(slices.Clone(s.devices), func(other device) bool {
		return other.isTunnel() || !other.hasGlobalAddress() || !other.hasDefaultRoute()
	})
	return len(underlays) > 0 && !slices.ContainsFunc(underlays, func(other device) bool { return !other.isModem() })
}

// getSortKey orders devices by: a route to the Internet, the system's choice for IPv4 and
// then for IPv6, and the metric of the default route of IPv4 and then of IPv6.
func (s routingState) getSortKey(d device) []uint64 {
	const absent = math.MaxUint64
	reach, choice, ipv4Metric, ipv6Metric := uint64(absent), uint64(absent), uint64(absent), uint64(absent)
	if s.reachesInternet(d) {
		reach = 0
	}
	if index := slices.IndexFunc(s.defaultSources, d.hasAddress); index >= 0 {
		choice = uint64(index)
	}
	for _, route := range s.listDefaultRoutes(d) {
		if route.destination.Addr().Is4() {
			ipv4Metric = min(ipv4Metric, uint64(route.metric))
		} else {
			ipv6Metric = min(ipv6Metric, uint64(route.metric))
		}
	}
	return []uint64{reach, choice, ipv4Metric, ipv6Metric}
}

// selectPrimary returns the index of the device that carries files while it works, or -1. It
// is the first of ranked that uses no modem and is no standby tunnel, or else the first.
func (s routingState) selectPrimary(ranked []device) int {
	if index := slices.IndexFunc(ranked, func(d device) bool {
		return s.reachesInternet(d) && !s.usesModem(d) && (!d.isTunnel() || s.isActiveTunnel(d))
	}); index >= 0 {
		return index
	}
	return slices.IndexFunc(ranked, s.reachesInternet)
}

func (s routingState) buildUplink(d device) Uplink {
	// The system's choice comes first: it avoids deprecated addresses and prefers temporary ones.
	addresses := slices.DeleteFunc(slices.Clone(s.defaultSources), func(a netip.Addr) bool { return !d.hasAddress(a) })
	uplink := Uplink{Name: d.Name, deviceIndex: d.Index, usesModem: s.usesModem(d)}
	for _, prefix := range d.addresses {
		if prefix.Addr().IsGlobalUnicast() {
			addresses = append(addresses, prefix.Addr())
			uplink.Prefixes = appendUnique(uplink.Prefixes, prefix.Masked())
		}
	}
	slices.SortStableFunc(addresses, func(a, b netip.Addr) int { return cmp.Compare(a.BitLen(), b.BitLen()) })
	uplink.Addresses = slices.CompactFunc(addresses, func(a, b netip.Addr) bool { return a.Is4() == b.Is4() })
	if !s.reachesInternet(d) {
		for _, route := range d.routes {
			if !route.isDefault() {
				uplink.Prefixes = append(uplink.Prefixes, route.destination)
			}
		}
		slices.SortFunc(uplink.Prefixes, netip.Prefix.Compare)
		uplink.Prefixes = slices.Compact(uplink.Prefixes)
		return uplink
	}
	uplink.Prefixes = nil
	for _, route := range s.listDefaultRoutes(d) {
		if route.gateway.IsGlobalUnicast() {
			// Access points, tethered phones and USB modems forward DNS queries.
			uplink.Resolvers = appendUnique(uplink.Resolvers, route.gateway)
		}
	}
	return uplink
}

func appendUnique[T comparable](values []T, value T) []T {
	if slices.Contains(values, value) {
		return values
	}
	return append(values, value)
}
