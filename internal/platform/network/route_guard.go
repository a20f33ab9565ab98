package network

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// routeLifetime is how long the system's route to a destination is reused. It bounds both the
// rate of lookups, and the time for which packets still bypass a tunnel that has just come up.
const routeLifetime = 5 * time.Millisecond

// Results of a route lookup that name no device.
const (
	// noRoute means that the system has no route, or does not tell.
	noRoute = 0
	// rejectingRoute is a blackhole, prohibit or unreachable route, as in the kill switch of a VPN.
	rejectingRoute = -1
)

// ErrTunnelBypass is the refusal to send through an uplink what the system keeps away from it.
var ErrTunnelBypass = errors.New("the system routes the destination through a VPN or another private link")

// routeGuard keeps packets on the device that the system would choose, if that device is exclusive. It asks the
// system for each destination, so policy rules apply as they do to other programs. It is safe for concurrent use.
type routeGuard struct {
	// listDevices returns the latest reading without blocking, and requestReading starts another if that is outdated.
	listDevices    func() []device
	requestReading func()
	// lookupRoute returns the index of the device through which the system sends to remote, noRoute or rejectingRoute.
	lookupRoute func(remote netip.Addr, devices []device) int

	mutex sync.Mutex // protects the fields below
	// exclusiveIndexes holds the results of findExclusiveDevice until expiresAt.
	exclusiveIndexes map[netip.Addr]int
	expiresAt        time.Time
}

// isDiverted reports whether the device with deviceIndex must not send to remote. A nil guard permits everything.
func (g *routeGuard) isDiverted(deviceIndex int, remote netip.Addr) bool {
	if g == nil || deviceIndex == 0 || !remote.IsGlobalUnicast() {
		return false
	}
	exclusiveIndex := g.findExclusiveDevice(remote.Unmap())
	return exclusiveIndex != noRoute && exclusiveIndex != deviceIndex
}

// findExclusiveDevice returns the index of the only device that may send to remote, rejectingRoute if none may, or noRoute if all may.
func (g *routeGuard) findExclusiveDevice(remote netip.Addr) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now := time.Now(); !now.Before(g.expiresAt) {
		g.exclusiveIndexes, g.expiresAt = map[netip.Addr]int{}, now.Add(routeLifetime)
	}
	deviceIndex, isCached := g.exclusiveIndexes[remote]
	if isCached {
		return deviceIndex
	}
	devices := g.listDevices()
	deviceIndex = g.lookupRoute(remote, devices)
	position := slices.IndexFunc(devices, func(d device) bool { return d.Index == deviceIndex })
	if position >= 0 && !devices[position].isExclusiveFor(remote) {
		deviceIndex = noRoute
	} else if deviceIndex > 0 && (position < 0 || len(devices[position].addresses) == 0) {
		// The device has come up since the reading, and counts as a tunnel until the next.
		g.requestReading()
	}
	g.exclusiveIndexes[remote] = deviceIndex
	return deviceIndex
}

// lookupRouteBySource implements routeGuard.lookupRoute with the source address that the system selects.
func lookupRouteBySource(remote netip.Addr, devices []device) int {
	return findDeviceBySource(findSystemSource(remote), devices)
}

// unlistedDevice is the index of a device whose address is newer than the latest reading.
const unlistedDevice = 1 << 30

// findDeviceBySource prefers a tunnel among the devices that have the address source.
func findDeviceBySource(source netip.Addr, devices []device) int {
	if !source.IsGlobalUnicast() {
		return noRoute
	}
	deviceIndex := unlistedDevice
	for _, d := range devices {
		if d.hasAddress(source) && (deviceIndex == unlistedDevice || d.isTunnel()) {
			deviceIndex = d.Index
		}
	}
	return deviceIndex
}
