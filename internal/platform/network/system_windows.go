package network

import (
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/windows"
)

// bindToDevice has nothing to do: under the strong host model of Windows, the bound address selects the interface.
func bindToDevice(uintptr, net.Interface, netip.Addr) error { return nil }

func isWWANDevice(device net.Interface) bool {
	// The IANA interface types wwanPP and wwanPP2.
	const type3GPP, type3GPP2 = 243, 244
	row := windows.MibIfRow{Index: uint32(device.Index)}
	return windows.GetIfEntry(&row) == nil && (row.Type == type3GPP || row.Type == type3GPP2)
}

func listRoutes() ([]systemRoute, error) {
	var table *windows.MibIpForwardTable2
	if err := windows.GetIpForwardTable2(windows.AF_UNSPEC, &table); err != nil {
		return nil, err
	}
	defer windows.FreeMibTable(unsafe.Pointer(table))
	var routes []systemRoute
	for _, row := range table.Rows() {
		destination := &row.DestinationPrefix
		routes = append(routes, systemRoute{
			deviceIndex: int(row.InterfaceIndex),
			destination: netip.PrefixFrom(convertAddress(&destination.Prefix), int(destination.PrefixLength)),
			gateway:     convertAddress(&row.NextHop),
			metric:      row.Metric,
		})
	}
	return routes, nil
}

func convertAddress(address *windows.RawSockaddrInet) netip.Addr {
	if address.Family == windows.AF_INET {
		return netip.AddrFrom4((*windows.RawSockaddrInet4)(unsafe.Pointer(address)).Addr)
	}
	return netip.AddrFrom16((*windows.RawSockaddrInet6)(unsafe.Pointer(address)).Addr)
}
