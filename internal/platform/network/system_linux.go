package network

import (
	"encoding/binary"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
)

// bindToDevice needs no privilege since Linux 5.7.
func bindToDevice(descriptor uintptr, device net.Interface, _ netip.Addr) error {
	return syscall.BindToDevice(int(descriptor), device.Name)
}

func isWWANDevice(device net.Interface) bool {
	return hasWWANProperties(os.DirFS("/sys/class/net/" + device.Name))
}

// hasWWANProperties reads the sysfs directory of an interface. Tethered Android phones and iPhones have their own drivers.
func hasWWANProperties(directory fs.FS) bool {
	// A missing file has no properties.
	ofInterface, _ := fs.ReadFile(directory, "uevent")
	ofDevice, _ := fs.ReadFile(directory, "device/uevent")
	return slices.ContainsFunc(strings.Fields(string(ofInterface)+string(ofDevice)), func(property string) bool {
		return property == "DEVTYPE=wwan" || property == "DRIVER=rndis_host" || property == "DRIVER=ipheth"
	})
}

// listRoutes reads every routing table, since policy routing keeps default routes outside the main one.
func listRoutes() ([]systemRoute, error) {
	dump, err := syscall.NetlinkRIB(syscall.RTM_GETROUTE, syscall.AF_UNSPEC)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseNetlinkMessage(dump)
	var routes []systemRoute
	for _, message := range messages {
		if message.Header.Type == syscall.RTM_NEWROUTE {
			routes = append(routes, parseRoutes(&message)...)
		}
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
