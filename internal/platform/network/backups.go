package network

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// backupHistory maps the name of each uplink that has been a backup to that of the uplink which the system then preferred.
type backupHistory map[string]string

// retainCosts takes a result of rankUplinks. It keeps the first uplink a backup if that has only
// inherited the default route of one that is gone, because a phone can look like Ethernet or Wi-Fi.
func (h backupHistory) retainCosts(uplinks []Uplink) {
	first := &uplinks[0]
	if !first.HasDefaultRoute() {
		return
	}
	for _, other := range uplinks[1:] {
		if other.HasDefaultRoute() {
			h[other.Name] = first.Name
		}
	}
	preferredName, wasBackup := h[first.Name]
	if slices.ContainsFunc(uplinks, func(u Uplink) bool { return u.Name == preferredName && u.HasDefaultRoute() }) {
		// The system has changed the order.
		delete(h, first.Name)
	} else if wasBackup {
		first.Cost, first.IsPreferredBackup = wire.CostBackup, true
	}
}
