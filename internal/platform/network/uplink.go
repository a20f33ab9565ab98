package network

import (
	"context"
	"net/netip"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Uplink is a local network interface.
type Uplink struct {
	Name string
	// Addresses holds at most one address of each family.
	Addresses []netip.Addr
	Cost      wire.UplinkCost
	// IsPreferredBackup is true for at most one backup, which precedes the others.
	IsPreferredBackup bool
	// Prefixes is empty if the uplink has a default route. Otherwise it holds the only
	// destinations that the uplink reaches, as for a container bridge, a split VPN or loopback.
	Prefixes []netip.Prefix
	// Resolvers are DNS servers to ask through this uplink, besides those of the system.
	Resolvers []netip.Addr
	// deviceIndex is the system's index of a discovered interface, or 0.
	deviceIndex int
	// usesModem is true for a discovered modem, and for a tunnel over one.
	usesModem bool
	// guard is nil unless the interface was discovered.
	guard *routeGuard
}

type uplinkNameKey struct{}

// WithUplinkName returns a context under which a dial selects the uplink called name among those
// that have its local address. Two modems of one model often assign the same address.
func WithUplinkName(ctx context.Context, name string) context.Context {
	return context.WithValue(ctx, uplinkNameKey{}, name)
}

func getUplinkName(ctx context.Context) string {
	name, _ := ctx.Value(uplinkNameKey{}).(string)
	return name
}

// UplinkLister is implemented by a [Network] that knows the names and costs of its interfaces.
type UplinkLister interface {
	// ListUplinks returns the usable uplinks, best first. It is called twice a second.
	// Neither the caller nor the implementation modifies the result later.
	ListUplinks() ([]Uplink, error)
}

// HasDefaultRoute reports whether the uplink may lead to the Internet.
func (u Uplink) HasDefaultRoute() bool { return len(u.Prefixes) == 0 }

// SelectAddress returns the address from which the uplink sends to remote, or false if it has no route to remote.
func (u Uplink) SelectAddress(remote netip.Addr) (netip.Addr, bool) {
	containsRemote := func(prefix netip.Prefix) bool { return prefix.Contains(remote) }
	if (u.HasDefaultRoute() || slices.ContainsFunc(u.Prefixes, containsRemote)) && !u.IsDiverted(remote) {
		for _, local := range u.Addresses {
			if local.Is4() == remote.Is4() {
				return local, true
			}
		}
	}
	return netip.Addr{}, false
}

// IsDiverted reports whether the system now routes remote through a tunnel or private link that this uplink must not bypass.
func (u Uplink) IsDiverted(remote netip.Addr) bool { return u.guard.isDiverted(u.deviceIndex, remote) }

// IsSameDevice is false for an interface that was created again under its name, which invalidates its sockets.
func (u Uplink) IsSameDevice(other Uplink) bool {
	return u.Name == other.Name && u.deviceIndex == other.deviceIndex
}

func (u Uplink) isEqual(other Uplink) bool {
	return u.IsSameDevice(other) && u.Cost == other.Cost && u.IsPreferredBackup == other.IsPreferredBackup &&
		slices.Equal(u.Addresses, other.Addresses) && slices.Equal(u.Prefixes, other.Prefixes)
}

// convertToUplinks makes each address an uplink that is named after it. All but the first are backups.
func convertToUplinks(addresses []netip.Addr) []Uplink {
	uplinks := make([]Uplink, len(addresses))
	for index, address := range addresses {
		uplinks[index] = Uplink{Name: address.String(), Addresses: []netip.Addr{address}}
		if index > 0 {
			uplinks[index].Cost = wire.CostBackup
		}
	}
	return uplinks
}
