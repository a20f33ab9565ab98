package network

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// backupHistory maps the name of each uplink that has been a backup to that of the uplink which was then the primary one.
type backupHistory map[string]string

// retainCosts takes a result of rankUplinks. It keeps the primary uplink a backup if that has only
// inherited the role of one that is gone, because a phone can look like Ethernet or Wi-Fi.
func (h backupHistory) retainCosts(uplinks []Uplink) {
	primaryIndex := slices.IndexFunc(uplinks, func(u Uplink) bool {
		return u.HasDefaultRoute() && (u.Cost == wire.CostUnmetered || u.IsPreferredBackup)
	})
	if primaryIndex < 0 {
		return
	}
	primary := &uplinks[primaryIndex]
	for index, other := range uplinks {
		if index != primaryIndex && other.HasDefaultRoute() {
			h[other.Name] = primary.Name
		}
	}
	previousName, wasBackup := h[primary.Name]
	if slices.ContainsFunc(uplinks, func(u Uplink) bool { return u.Name == previousName && u.HasDefaultRoute() }) {
		// The system has changed the order.
		delete(h, primary.Name)
	} else if wasBackup {
		primary.Cost, primary.IsPreferredBackup = wire.CostBackup, true
	}
}

// preferBackupToModems keeps files off the modems when the primary uplink fails and another backup works.
func preferBackupToModems(uplinks []Uplink) {
	index := slices.IndexFunc(uplinks, func(u Uplink) bool { return u.Cost == wire.CostBackup && !u.usesModem })
	hasModem := slices.ContainsFunc(uplinks, func(u Uplink) bool { return u.usesModem })
	if index >= 0 && hasModem && !slices.ContainsFunc(uplinks, func(u Uplink) bool { return u.IsPreferredBackup }) {
		uplinks[index].IsPreferredBackup = true
	}
}
