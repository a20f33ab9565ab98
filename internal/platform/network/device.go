package network

import (
	"net"
	"net/netip"
	"slices"
	"strings"
)

var (
	// phoneSubnets are those that an iPhone assigns, and Android up to version 10 over USB and Wi-Fi.
	phoneSubnets = []netip.Prefix{
		netip.MustParsePrefix("172.20.10.0/28"), netip.MustParsePrefix("192.168.42.0/24"), netip.MustParsePrefix("192.168.43.0/24"),
	}
	modemNamePrefixes = []string{"ww", "rmnet", "ccmni", "pdp_ip"}
	// tunnelNamePrefixes are the names of tunnel drivers, which macOS and the BSDs report instead of a device type.
	tunnelNamePrefixes = []string{"tun", "utun", "tap", "feth", "ppp", "wg", "ipsec", "tailscale", "cscotun", "gpd"}
	// adapterNamePrefixes are those that Linux gives to network adapters.
	adapterNamePrefixes = []string{"eth", "en", "wl", "usb"}
)

// systemRoute is a unicast entry of the system's routing tables.
type systemRoute struct {
	deviceIndex int
	destination netip.Prefix
	// gateway is the zero value for an on-link route.
	gateway netip.Addr
	// metric is comparable only within an address family.
	metric uint32
}

// isDefault includes the two halves with which a VPN overrides a default route.
func (r systemRoute) isDefault() bool { return r.destination.Bits() <= 1 }

// overridesDefault is true for a half of a default route, and for an IPv4 range larger than any assigned network.
func (r systemRoute) overridesDefault() bool {
	const largestNetworkBits = 8
	address, bits := r.destination.Addr(), r.destination.Bits()
	return bits == 1 || bits > 1 && bits < largestNetworkBits && address.Is4() && !address.IsMulticast()
}

// linkType is what the system reports about the lower layer of a device.
type linkType uint8

const (
	// linkAdapter is hardware, or a device that passes its frames on unchanged, such as a bridge or a VLAN.
	linkAdapter linkType = iota
	// linkTunnel encapsulates its packets, or has a type that is not known to do otherwise.
	linkTunnel
	// linkUserSpace passes its packets to a program: a VPN client, or an emulated adapter.
	linkUserSpace
)

// device is a network interface of the system.
type device struct {
	net.Interface
	link linkType
	// addresses carry the length of their subnets. A device that is not running, or has no route, has none.
	addresses []netip.Prefix
	routes    []systemRoute
	// isWWAN is true if the system classifies the device as mobile broadband or metered, or as a tethered phone.
	isWWAN bool
}

func (d device) hasAddress(address netip.Addr) bool {
	return slices.ContainsFunc(d.addresses, func(prefix netip.Prefix) bool { return prefix.Addr() == address })
}

func (d device) hasGlobalAddress() bool {
	return slices.ContainsFunc(d.addresses, func(prefix netip.Prefix) bool { return prefix.Addr().IsGlobalUnicast() })
}

func (d device) hasDefaultRoute() bool { return slices.ContainsFunc(d.routes, systemRoute.isDefault) }

// isTunnel errs toward true, which costs a failover and leaks nothing.
func (d device) isTunnel() bool {
	if slices.ContainsFunc(d.routes, systemRoute.overridesDefault) || d.hasNamePrefix(tunnelNamePrefixes) {
		return true
	}
	if d.link == linkUserSpace {
		// An emulated adapter, as of a rootless container, copies both the name and the default gateway of a real one.
		hasGateway := func(route systemRoute) bool { return route.isDefault() && route.gateway.IsValid() }
		if d.hasNamePrefix(adapterNamePrefixes) && slices.ContainsFunc(d.routes, hasGateway) {
			return false
		}
	}
	return d.link != linkAdapter && !d.hasNamePrefix(modemNamePrefixes)
}

// isExclusiveFor reports whether no other device may carry the packets to remote, given that the system routes them
// through d. Besides a tunnel, that holds for a device which leads only to certain networks, such as a private WAN.
func (d device) isExclusiveFor(remote netip.Addr) bool {
	isToRemote := func(route systemRoute) bool { return route.destination.Contains(remote) }
	return d.isTunnel() || d.hasGlobalAddress() && !d.hasDefaultRoute() && !d.isModem() && slices.ContainsFunc(d.routes, isToRemote)
}

func (d device) isModem() bool {
	isOfPhone := func(address netip.Prefix) bool { return slices.Contains(phoneSubnets, address.Masked()) }
	return d.isWWAN || d.hasNamePrefix(modemNamePrefixes) || slices.ContainsFunc(d.addresses, isOfPhone)
}

func (d device) hasNamePrefix(prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(strings.ToLower(d.Name), prefix) })
}
