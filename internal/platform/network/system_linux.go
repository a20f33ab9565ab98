package network

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// bindToDevice needs no privilege since Linux 5.7.
func bindToDevice(descriptor uintptr, device net.Interface, _ netip.Addr) error {
	return syscall.BindToDevice(int(descriptor), device.Name)
}

// adapterKinds are the kinds of virtual devices that pass their frames on unchanged. Hardware has no kind.
var adapterKinds = []string{
	"", "veth", "netkit", "bridge", "openvswitch", "bond", "team", "vlan", "macvlan", "macvtap", "ipvlan", "ipvtap",
	"macsec", "dsa", "ipoib", "rmnet", "wwan",
}

// readLinkTypes returns the type of each device by its index.
func readLinkTypes([]net.Interface) map[int]linkType {
	// Without the listing there are no devices either.
	messages, _ := dumpTable(syscall.RTM_GETLINK, syscall.RTM_NEWLINK)
	links := map[int]linkType{}
	for _, message := range messages {
		// A struct ifinfomsg has its device index at offset 4.
		index := int(binary.NativeEndian.Uint32(message.Data[4:]))
		if kind := parseLinkKind(&message); kind == "tun" {
			links[index] = linkUserSpace
		} else if !slices.Contains(adapterKinds, kind) {
			links[index] = linkTunnel
		}
	}
	return links
}

// parseLinkKind returns IFLA_INFO_KIND, which is the first attribute in IFLA_LINKINFO if the device has it.
func parseLinkKind(message *syscall.NetlinkMessage) string {
	attributes, _ := syscall.ParseNetlinkRouteAttr(message)
	for _, attribute := range attributes {
		nested := attribute.Value
		if attribute.Attr.Type&^unix.NLA_F_NESTED == syscall.IFLA_LINKINFO &&
			len(nested) >= syscall.SizeofRtAttr && binary.NativeEndian.Uint16(nested[2:]) == unix.IFLA_INFO_KIND {
			return unix.ByteSliceToString(nested[syscall.SizeofRtAttr:])
		}
	}
	return ""
}

func dumpTable(requestType int, entryType uint16) ([]syscall.NetlinkMessage, error) {
	dump, err := syscall.NetlinkRIB(requestType, syscall.AF_UNSPEC)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseNetlinkMessage(dump)
	return slices.DeleteFunc(messages, func(message syscall.NetlinkMessage) bool { return message.Header.Type != entryType }), err
}

// listRoutes reads every routing table, since policy routing keeps default routes outside the main one.
func listRoutes() ([]systemRoute, error) {
	messages, err := dumpTable(syscall.RTM_GETROUTE, syscall.RTM_NEWROUTE)
	var routes []systemRoute
	for _, message := range messages {
		routes = append(routes, parseRoutes(&message)...)
	}
	return routes, err
}

// parseRoutes returns one route for each next hop of message, which starts with a struct rtmsg.
func parseRoutes(message *syscall.NetlinkMessage) []systemRoute {
	family, prefixLength, routeType := message.Data[0], int(message.Data[1]), message.Data[7]
	attributes, err := syscall.ParseNetlinkRouteAttr(message)
	if err != nil || routeType != syscall.RTN_UNICAST || family != syscall.AF_INET && family != syscall.AF_INET6 {
		return nil
	}
	route := systemRoute{destination: netip.PrefixFrom(netip.IPv6Unspecified(), 0)}
	if family == syscall.AF_INET {
		route.destination = netip.PrefixFrom(netip.IPv4Unspecified(), 0)
	}
	var nextHops []byte
	for _, attribute := range attributes {
		switch attribute.Attr.Type {
		case syscall.RTA_DST:
			address, _ := netip.AddrFromSlice(attribute.Value)
			route.destination = netip.PrefixFrom(address, prefixLength)
		case syscall.RTA_GATEWAY:
			route.gateway, _ = netip.AddrFromSlice(attribute.Value)
		case syscall.RTA_OIF:
			route.deviceIndex = int(binary.NativeEndian.Uint32(attribute.Value))
		case syscall.RTA_PRIORITY:
			route.metric = binary.NativeEndian.Uint32(attribute.Value)
		case syscall.RTA_MULTIPATH:
			nextHops = attribute.Value
		}
	}
	if nextHops == nil {
		return []systemRoute{route}
	}
	var routes []systemRoute
	// A struct rtnexthop has its length at offset 0 and its device index at offset 4.
	for len(nextHops) >= syscall.SizeofRtNexthop {
		route.deviceIndex = int(binary.NativeEndian.Uint32(nextHops[4:]))
		routes = append(routes, route)
		length := max(int(binary.NativeEndian.Uint16(nextHops)), syscall.SizeofRtNexthop)
		nextHops = nextHops[min(length, len(nextHops)):]
	}
	return routes
}
