package network

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/net/route"
)

func bindToDevice(descriptor uintptr, device net.Interface, local netip.Addr) error {
	if local.Is4() {
		return syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IP, syscall.IP_BOUND_IF, device.Index)
	}
	return syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IPV6, syscall.IPV6_BOUND_IF, device.Index)
}

func isWWANDevice(device) bool { return false }

// listRoutes includes the default routes that are scoped to one interface. Routes have no metric here.
func listRoutes() ([]systemRoute, error) {
	dump, err := route.FetchRIB(syscall.AF_UNSPEC, route.RIBTypeRoute, 0)
	if err != nil {
		return nil, err
	}
	messages, err := route.ParseRIB(route.RIBTypeRoute, dump)
	var routes []systemRoute
	for _, message := range messages {
		entry, ok := message.(*route.RouteMessage)
		if !ok || entry.Flags&syscall.RTF_WASCLONED != 0 || len(entry.Addrs) <= syscall.RTAX_NETMASK {
			continue
		}
		destination := convertAddress(entry.Addrs[syscall.RTAX_DST])
		prefixLength, _ := net.IPMask(convertAddress(entry.Addrs[syscall.RTAX_NETMASK]).AsSlice()).Size()
		if prefixLength == 0 && !destination.IsUnspecified() {
			prefixLength = destination.BitLen()
		}
		if destination.IsValid() {
			routes = append(routes, systemRoute{
				deviceIndex: entry.Index,
				destination: netip.PrefixFrom(destination, prefixLength),
				gateway:     convertAddress(entry.Addrs[syscall.RTAX_GATEWAY]),
			})
		}
	}
	return routes, err
}

func convertAddress(address route.Addr) netip.Addr {
	switch address := address.(type) {
	case *route.Inet4Addr:
		return netip.AddrFrom4(address.IP)
	case *route.Inet6Addr:
		return netip.AddrFrom16(address.IP)
	default:
		return netip.Addr{}
	}
}
