package route

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// maxUnusedUplinkCount bounds the uplinks without a route, whose loss and trial apply to their next routes.
const maxUnusedUplinkCount = 4

// uplink is a local network interface. Its routes share one bottleneck, so only one of them carries payload.
type uplink struct {
	name string
	// index differs among the uplinks that have routes, if there are at most packet.UplinkIndexCount.
	index      uint8
	routeCount int
	// cost is the stated one, and rankedCost the one by which both peers select routes.
	cost, rankedCost wire.UplinkCost
	loss             bandwidth.LossCounter
	arrivals         peakRateMeter
	// hasFaded is true once a route has worked and delivered irregularly or held a packet. The small packets of a deep fade no longer show that.
	hasFaded bool
	// A route that opens before lastingUntil starts at lastingRate.
	lastingRate  float64
	lastingUntil time.Duration
	pauses       pauseMeter
	// leader is the best ranked route, or nil.
	leader *Route
	trial  streamTrial
	budget controlBudget
}

// SetUplinkCost overrides the cost that the transport reports for an uplink.
func (t *Table) SetUplinkCost(name string, cost wire.UplinkCost) {
	t.uplinkCosts[name] = min(cost, wire.CostMetered)
	if found := t.findUplink(name); found != nil {
		found.cost = t.uplinkCosts[name]
	}
	if name == t.preferredBackup {
		t.preferredBackup = ""
	}
	t.updateRankedCosts()
}

// SetPreferredBackup lets the backup called name precede the other backups, until its cost is next set.
func (t *Table) SetPreferredBackup(name string) {
	t.preferredBackup = name
	t.updateRankedCosts()
}

// updateRankedCosts ranks a sole or preferred backup as unmetered while no unmetered uplink has routes. A route has the
// higher cost of its two ends, so the backup would otherwise hide the difference between the other peer's uplinks.
func (t *Table) updateRankedCosts() {
	hasUnmetered := slices.ContainsFunc(t.uplinks, func(u *uplink) bool { return u.routeCount > 0 && u.cost == wire.CostUnmetered })
	for _, uplink := range t.uplinks {
		uplink.rankedCost = uplink.cost
		isPreferred := t.preferredBackup != "" && uplink.name == t.preferredBackup
		if uplink.cost == wire.CostBackup && !hasUnmetered && (isPreferred || uplink.routeCount == len(t.routes)) {
			uplink.rankedCost = wire.CostUnmetered
		}
	}
}

func (t *Table) findUplink(name string) *uplink {
	if index := slices.IndexFunc(t.uplinks, func(other *uplink) bool { return other.name == name }); index >= 0 {
		return t.uplinks[index]
	}
	return nil
}

// acquireUplink returns the uplink of a new route, for which the transport reports cost.
func (t *Table) acquireUplink(name string, cost wire.UplinkCost) *uplink {
	acquired := t.findUplink(name)
	if acquired == nil {
		acquired = &uplink{name: name}
		t.uplinks = append(t.uplinks, acquired)
	}
	hasSameIndex := func(other *uplink) bool { return other.routeCount > 0 && other.index == acquired.index }
	for range packet.UplinkIndexCount {
		if acquired.routeCount == 0 && slices.ContainsFunc(t.uplinks, hasSameIndex) {
			acquired.index = (acquired.index + 1) % packet.UplinkIndexCount
		}
	}
	acquired.routeCount++
	acquired.cost = cost
	if override, isSet := t.uplinkCosts[name]; isSet {
		acquired.cost = override
	}
	return acquired
}

// releaseUplink follows the removal of a route, and removes the oldest uplinks above maxUnusedUplinkCount.
func (t *Table) releaseUplink(released *uplink) {
	released.routeCount--
	unusedCount := 0
	for index, other := range slices.Backward(t.uplinks) {
		if other.routeCount > 0 {
			continue
		}
		if unusedCount++; unusedCount > maxUnusedUplinkCount {
			t.uplinks = slices.Delete(t.uplinks, index, index+1)
		}
	}
}
