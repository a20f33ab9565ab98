package network

import (
	"net"
	"net/netip"
	"time"
)

// internetAddresses are documentation addresses that stand for the Internet in route lookups. No packet is sent to them.
var internetAddresses = []netip.Addr{netip.MustParseAddr("198.51.100.254"), netip.MustParseAddr("2001:db8:ffff::1")}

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
	links := readLinkTypes(interfaces)
	routesByDevice := map[int][]systemRoute{}
	for _, route := range routes {
		if route.isDefault() || route.overridesDefault() || route.destination.Addr().IsGlobalUnicast() {
			routesByDevice[route.deviceIndex] = append(routesByDevice[route.deviceIndex], route)
		}
	}
	var devices []device
	for _, systemInterface := range interfaces {
		found := device{Interface: systemInterface, link: links[systemInterface.Index], routes: routesByDevice[systemInterface.Index]}
		// Each call of Addrs reads the whole address table, and a container host has many bridge ports.
		isUnrouted := len(routes) > 0 && len(found.routes) == 0 && found.Flags&net.FlagLoopback == 0
		if found.Flags&net.FlagRunning != 0 && !isUnrouted {
			found.addresses = listAddresses(systemInterface)
			found.isWWAN = found.hasGlobalAddress() && isWWANDevice(found)
		}
		devices = append(devices, found)
	}
	return devices
}

func listAddresses(systemInterface net.Interface) (prefixes []netip.Prefix) {
	// Addrs fails if the device was removed after it was listed.
	addresses, _ := systemInterface.Addrs()
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// ListDefaultSources returns the addresses from which the system itself would send to the
// Internet, IPv4 first. Unlike the route metrics, they reflect policy rules and service orders.
func ListDefaultSources() []netip.Addr {
	var sources []netip.Addr
	for _, address := range internetAddresses {
		if source := findSystemSource(address); source.IsGlobalUnicast() {
			sources = append(sources, source)
		}
	}
	return sources
}

// findSystemSource returns the address from which the system would send to remote, or the zero value. It sends nothing.
func findSystemSource(remote netip.Addr) netip.Addr {
	const discardPort = 9
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(remote, discardPort)))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}
