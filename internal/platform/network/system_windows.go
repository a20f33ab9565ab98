package network

import (
	"net"
	"net/netip"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
)

// bindToDevice has nothing to do: under the strong host model of Windows, the bound address selects the interface.
func bindToDevice(uintptr, net.Interface, netip.Addr) error { return nil }

// hasWWANType reports whether interfaceType is one of the IANA types wwanPP and wwanPP2.
func hasWWANType(interfaceType uint32) bool {
	const type3GPP, type3GPP2 = 243, 244
	return interfaceType == type3GPP || interfaceType == type3GPP2
}

func isWWANDevice(d device) bool {
	row := windows.MibIfRow{Index: uint32(d.Index)}
	return windows.GetIfEntry(&row) == nil && hasWWANType(row.Type) || hasMeteredHint(d.Interface)
}

// readLinkTypes returns the type of each device by its index. The adapters of many VPNs
// claim the type of Ethernet, so every adapter without hardware counts as a tunnel.
func readLinkTypes(interfaces []net.Interface) map[int]linkType {
	// The bits HardwareInterface and ConnectorPresent of InterfaceAndOperStatusFlags.
	const hardwareFlags = 1<<0 | 1<<2
	links := map[int]linkType{}
	for _, systemInterface := range interfaces {
		row := windows.MibIfRow2{InterfaceIndex: uint32(systemInterface.Index)}
		if windows.GetIfEntry2Ex(windows.MibIfEntryNormal, &row) != nil {
			links[systemInterface.Index] = linkTunnel
			continue
		}
		isVirtualSwitch := strings.HasPrefix(windows.UTF16ToString(row.Description[:]), "Hyper-V Virtual Ethernet")
		isAdapter := row.InterfaceAndOperStatusFlags&hardwareFlags == hardwareFlags || hasWWANType(row.Type)
		if !isAdapter && !isVirtualSwitch && row.Type != windows.IF_TYPE_SOFTWARE_LOOPBACK {
			links[systemInterface.Index] = linkTunnel
		}
	}
	return links
}

// connectivityHintProcedure exists since Windows 10, version 2004.
var connectivityHintProcedure = windows.NewLazySystemDLL("iphlpapi.dll").NewProc("GetNetworkConnectivityHintForInterface")

// hasMeteredHint reports whether the user or the system has marked the connection of device as metered.
func hasMeteredHint(device net.Interface) bool {
	// The values of NL_NETWORK_CONNECTIVITY_COST_HINT for a data cap, and for a charge by volume.
	const costFixed, costVariable = 2, 3
	if connectivityHintProcedure.Find() != nil {
		return false
	}
	// hint is an NL_NETWORK_CONNECTIVITY_HINT.
	var hint struct {
		_    int32
		cost int32
		_    [3]bool
	}
	status, _, _ := connectivityHintProcedure.Call(uintptr(device.Index), uintptr(unsafe.Pointer(&hint)))
	return status == 0 && (hint.cost == costFixed || hint.cost == costVariable)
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
			metric:      row.Metric + readInterfaceMetric(&row),
		})
	}
	return routes, nil
}

// readInterfaceMetric returns the metric of the interface of a default route, which Windows adds to that of the route.
func readInterfaceMetric(route *windows.MibIpForwardRow2) uint32 {
	row := windows.MibIpInterfaceRow{Family: route.DestinationPrefix.Prefix.Family, InterfaceIndex: route.InterfaceIndex}
	if route.DestinationPrefix.PrefixLength > 1 || windows.GetIpInterfaceEntry(&row) != nil {
		return 0
	}
	return row.Metric
}

func convertAddress(address *windows.RawSockaddrInet) netip.Addr {
	if address.Family == windows.AF_INET {
		return netip.AddrFrom4((*windows.RawSockaddrInet4)(unsafe.Pointer(address)).Addr)
	}
	return netip.AddrFrom16((*windows.RawSockaddrInet6)(unsafe.Pointer(address)).Addr)
}
