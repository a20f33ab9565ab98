package network

import (
	"cmp"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

var (
	loopbackAddress = netip.MustParseAddr("127.0.0.1")
	// internetAddresses are documentation addresses that stand for the Internet in route lookups.
	// No packet is sent to them.
	internetAddresses = []netip.Addr{netip.MustParseAddr("198.51.100.254"), netip.MustParseAddr("2001:db8:ffff::1")}
	// phoneSubnets are those that an iPhone assigns, and Android up to version 10 over USB and Wi-Fi.
	phoneSubnets = []netip.Prefix{
		netip.MustParsePrefix("172.20.10.0/28"), netip.MustParsePrefix("192.168.42.0/24"), netip.MustParsePrefix("192.168.43.0/24"),
	}
)

// systemRoute is a unicast entry of the system's routing tables.
type systemRoute struct {
	deviceIndex int
	destination netip.Prefix
	// gateway is the zero value for an on-link route.
	gateway netip.Addr
	metric  uint32
}

// isDefault includes the two halves with which a VPN overrides a default route.
func (r systemRoute) isDefault() bool { return r.destination.Bits() <= 1 }

// device is a running network interface of the system.
type device struct {
	net.Interface
	// addresses carry the length of their subnets.
	addresses []netip.Prefix
	routes    []systemRoute
	// isWWAN is true if the system classifies the device as mobile broadband or metered, or its driver is that of a tethered phone.
	isWWAN bool
}

// systemState is one reading of the system's tables. It is immutable.
type systemState struct {
	devices []device
	uplinks []Uplink
	readAt  time.Time
}

// listDevices returns nothing where the system forbids the listing, as Android does.
func listDevices() []device {
	interfaces, _ := net.Interfaces()
	routes, _ := listRoutes()
	routesByDevice := map[int][]systemRoute{}
	for _, route := range routes {
		if route.isDefault() || route.destination.Addr().IsGlobalUnicast() {
			routesByDevice[route.deviceIndex] = append(routesByDevice[route.deviceIndex], route)
		}
	}
	var devices []device
	for _, systemInterface := range interfaces {
		found := device{Interface: systemInterface, routes: routesByDevice[systemInterface.Index]}
		// Each call of Addrs reads the whole address table, and a container host has many bridge ports.
		isUnrouted := len(routes) > 0 && len(found.routes) == 0 && found.Flags&net.FlagLoopback == 0
		if found.Flags&net.FlagRunning == 0 || isUnrouted {
			continue
		}
		found.isWWAN = found.hasDefaultRoute() && isWWANDevice(systemInterface)
		// Addrs fails if the device was removed after it was listed.
		addresses, _ := found.Addrs()
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				found.addresses = append(found.addresses, prefix)
			}
		}
		devices = append(devices, found)
	}
	return devices
}

// listDefaultSources returns the addresses from which the system itself would send to the
// Internet, IPv4 first. Unlike the route metrics, they reflect policy rules and service orders.
func listDefaultSources() []netip.Addr {
	const discardPort = 9
	var sources []netip.Addr
	for _, address := range internetAddresses {
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, discardPort)))
		if err != nil {
			continue
		}
		if source := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(); source.IsGlobalUnicast() {
			sources = append(sources, source)
		}
		_ = conn.Close()
	}
	return sources
}

func (d device) hasAddress(address netip.Addr) bool {
	return slices.ContainsFunc(d.addresses, func(prefix netip.Prefix) bool { return prefix.Addr() == address })
}

func (d device) hasDefaultRoute() bool { return slices.ContainsFunc(d.routes, systemRoute.isDefault) }

// isVPN recognizes a VPN by the halves of a default route, or by the names that common ones give their devices.
func (d device) isVPN() bool {
	return slices.ContainsFunc(d.routes, func(route systemRoute) bool { return route.destination.Bits() == 1 }) ||
		d.hasNamePrefix("tun", "utun", "wg", "ipsec", "tailscale", "cscotun", "gpd")
}

func (d device) isModem() bool {
	isOfPhone := func(address netip.Prefix) bool { return slices.Contains(phoneSubnets, address.Masked()) }
	return d.isWWAN || d.hasNamePrefix("ww", "rmnet", "ccmni", "pdp_ip") || slices.ContainsFunc(d.addresses, isOfPhone)
}

func (d device) hasNamePrefix(prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(strings.ToLower(d.Name), prefix) })
}

// getSortKey orders devices by: a default route, the system's own choice, the metric, IPv4 before IPv6.
func (d device) getSortKey(defaultSources []netip.Addr) []uint32 {
	key := []uint32{1, 1, math.MaxUint32, 0}
	for _, route := range d.routes {
		if route.isDefault() {
			key[0], key[2] = 0, min(key[2], route.metric)
		}
	}
	if index := slices.IndexFunc(defaultSources, d.hasAddress); index >= 0 {
		key[1], key[3] = 0, uint32(index)
	}
	return key
}

// rankUplinks lists the uplink of the system's default route, the other uplinks with a default route as backups,
// those that reach only some prefixes, and loopback, which alone reaches a cluster on the same machine's loopback.
func rankUplinks(devices []device, defaultSources []netip.Addr) []Uplink {
	var uplinks []Uplink
	if len(devices) == 0 && len(defaultSources) > 0 {
		uplinks = append(uplinks, Uplink{Name: "default", Addresses: defaultSources})
	}
	loopback := Uplink{
		Name:      "loopback",
		Addresses: []netip.Addr{loopbackAddress},
		Prefixes:  []netip.Prefix{netip.PrefixFrom(loopbackAddress, 8)},
	}
	isSystemChoice := func(d device) bool { return slices.ContainsFunc(defaultSources, d.hasAddress) }
	hasFullVPN := slices.ContainsFunc(devices, func(d device) bool { return d.isVPN() && isSystemChoice(d) })
	for _, ranked := range slices.SortedStableFunc(slices.Values(devices), func(first, second device) int {
		return slices.Compare(first.getSortKey(defaultSources), second.getSortKey(defaultSources))
	}) {
		if ranked.hasAddress(loopbackAddress) {
			loopback.Prefixes = ranked.addresses
		}
		if hasFullVPN && !ranked.isVPN() && !isSystemChoice(ranked) {
			// The device keeps only the destinations that the system itself routes outside the VPN.
			ranked.routes = slices.DeleteFunc(slices.Clone(ranked.routes), systemRoute.isDefault)
		}
		uplink := ranked.buildUplink(defaultSources)
		// A modem is unmetered only if the system prefers it to another kind of device.
		hasOnlyModems := ranked.isModem() &&
			!slices.ContainsFunc(devices, func(d device) bool { return !d.isModem() && d.hasDefaultRoute() })
		if uplink.HasDefaultRoute() && (len(uplinks) > 0 || hasOnlyModems) {
			uplink.Cost, uplink.IsPreferredBackup = wire.CostBackup, len(uplinks) == 0
		}
		if len(uplink.Addresses) > 0 {
			uplinks = append(uplinks, uplink)
		}
	}
	if len(uplinks) > 0 {
		// The system's resolvers are meant for this uplink.
		uplinks[0].Resolvers = nil
	}
	return append(uplinks, loopback)
}

func (d device) buildUplink(defaultSources []netip.Addr) Uplink {
	// The system's choice comes first: it avoids deprecated addresses and prefers temporary ones.
	addresses := slices.DeleteFunc(slices.Clone(defaultSources), func(a netip.Addr) bool { return !d.hasAddress(a) })
	// Without readable routes, the system's choice is the only sign of a default route.
	isRestricted := !d.hasDefaultRoute() && (len(d.routes) > 0 || len(addresses) == 0)
	uplink := Uplink{Name: d.Name, deviceIndex: d.Index}
	for _, prefix := range d.addresses {
		if prefix.Addr().IsGlobalUnicast() {
			addresses = append(addresses, prefix.Addr())
			if isRestricted {
				uplink.Prefixes = appendUnique(uplink.Prefixes, prefix.Masked())
			}
		}
	}
	slices.SortStableFunc(addresses, func(a, b netip.Addr) int { return cmp.Compare(a.BitLen(), b.BitLen()) })
	uplink.Addresses = slices.CompactFunc(addresses, func(a, b netip.Addr) bool { return a.Is4() == b.Is4() })
	for _, route := range d.routes {
		if isRestricted {
			uplink.Prefixes = appendUnique(uplink.Prefixes, route.destination)
		} else if route.isDefault() && route.gateway.IsGlobalUnicast() {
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
