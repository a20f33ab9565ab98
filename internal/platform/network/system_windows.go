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
	return windows.GetIfEntry(&row) == nil && (row.Type == type3GPP || row.Type == type3GPP2) || hasMeteredHint(device)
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
