package network

import (
	"context"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// uplinkPollInterval bounds the time until a new interface or address is noticed.
const uplinkPollInterval = 500 * time.Millisecond

// Access is the view that one session has of a [Network]: its uplinks, the addresses of the names
// that it has looked up, and the proxy. It is safe for concurrent use and needs no closing.
type Access struct {
	network        Network
	clock          clock.Clock
	selectProxy    func(*url.URL) (*url.URL, error)
	lookupInSystem func(ctx context.Context, family, host string) ([]netip.Addr, error)

	// mutex guards names and its entries.
	mutex sync.Mutex
	names map[nameKey]*nameEntry
}

// NewAccess returns an Access that uses the proxy named by HTTPS_PROXY and NO_PROXY.
func NewAccess(network Network, clock clock.Clock) *Access {
	access := &Access{
		network:     network,
		clock:       clock,
		selectProxy: readProxyEnvironment(),
		names:       map[nameKey]*nameEntry{},
	}
	access.lookupInSystem = access.raceSystemServers
	return access
}

// ListUplinks returns the uplinks, best first, or none if they cannot be listed. The result is read-only.
func (a *Access) ListUplinks() []Uplink {
	if lister, ok := a.network.(UplinkLister); ok {
		uplinks, _ := lister.ListUplinks()
		return uplinks
	}
	addresses, _ := a.network.ListInterfaces()
	return convertToUplinks(addresses)
}

// ListInternetUplinks returns the uplinks that have a default route, best first.
func (a *Access) ListInternetUplinks() []Uplink {
	return slices.DeleteFunc(slices.Clone(a.ListUplinks()), func(u Uplink) bool { return !u.HasDefaultRoute() })
}

// findUplink returns the uplink that has the address local. Among several, it prefers the one called name.
func (a *Access) findUplink(local netip.Addr, name string) (selected Uplink, found bool) {
	for _, uplink := range a.ListUplinks() {
		if slices.Contains(uplink.Addresses, local) && (!found || uplink.Name == name) {
			selected, found = uplink, true
		}
	}
	return selected, found
}

// WatchUplinks calls changed, on another goroutine, after the result of ListUplinks has changed.
// Calls do not overlap. stop does not wait for a call in progress.
func (a *Access) WatchUplinks(changed func()) (stop func()) {
	// mutex guards timer and isStopped.
	var mutex sync.Mutex
	var timer clock.Timer
	var isStopped bool
	previous := a.ListUplinks()
	mutex.Lock()
	defer mutex.Unlock()
	timer = a.clock.AfterFunc(uplinkPollInterval, func() {
		if host, isHost := a.network.(interface{ waitForDiscovery() }); isHost {
			// Otherwise a slow reading would delay the report of its change until the next poll.
			host.waitForDiscovery()
		}
		current := a.ListUplinks()
		mutex.Lock()
		defer mutex.Unlock()
		if !isStopped && !slices.EqualFunc(previous, current, Uplink.isEqual) {
			previous = current
			mutex.Unlock()
			changed()
			mutex.Lock()
		}
		if !isStopped {
			timer.Reset(uplinkPollInterval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		isStopped = true
		timer.Stop()
	}
}

// ListenUDP binds an ephemeral port of the address local on the uplink called uplinkName.
func (a *Access) ListenUDP(uplinkName string, local netip.Addr, receive Receiver) (Socket, error) {
	if host, isHost := a.network.(*Host); isHost {
		return host.listenOnUplink(uplinkName, local, receive)
	}
	return a.network.ListenUDP(local, receive)
}
