package route

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// GetFileRoutes returns the best route of each uplink, among those
// of the lowest cost that deliver. The caller must not modify the slice.
func (t *Table) GetFileRoutes() []*Route { return t.fileLeaders }

func (t *Table) selectFileLeaders(now time.Duration) {
	if t.fileLeaders = t.fileLeaders[:0]; t.best == nil {
		return
	}
	cost := t.findFileCost()
	for _, leader := range t.leaders {
		if leader.GetCost() == cost {
			t.fileLeaders = append(t.fileLeaders, leader)
		} else {
			// Another route of the uplink may reach a cheaper uplink of the other peer.
			t.addFileLeader(now, func(route *Route) bool { return route.uplink == leader.uplink && route.GetCost() == cost })
		}
	}
	t.omitOtherBackups()
	if t.config.Role.IsMobile() {
		// Its own uplinks are the bottlenecks, in which a second flow would compete with the video.
		return
	}
	reachesUnusedUplink := func(route *Route) bool {
		return route.GetCost() == cost && route.receivedBytes > 0 &&
			!slices.ContainsFunc(t.fileLeaders, func(other *Route) bool {
				return other.remoteUplinkIndex == route.remoteUplinkIndex || other.receivedBytes == 0
			})
	}
	for isAdded := true; isAdded; {
		isAdded = t.addFileLeader(now, reachesUnusedUplink)
	}
}

// findFileCost returns the lowest cost of the routes that deliver.
func (t *Table) findFileCost() wire.UplinkCost {
	cost := t.best.GetCost()
	for _, route := range t.routes {
		if route.GetCost() < cost && t.deliversFiles(route) && !t.isOutpacedByBackup(route) {
			cost = route.GetCost()
		}
	}
	return cost
}

func (t *Table) deliversFiles(route *Route) bool {
	isTimely := max(route.lateness, route.Estimator.GetStandingQueue()) < 2*outageTimeout
	return isTimely && !route.mtu.isBlocked && t.isUsable(route)
}

// isOutpacedByBackup reports whether the best route is a backup, and route carries less than half of
// its rate and less than ReservedFileRate. Files would take minutes there, and their saves would stall.
// An uplink that has never delivered twice ReservedFileRate is narrow, not impaired, and keeps the files.
func (t *Table) isOutpacedByBackup(route *Route) bool {
	if route.uplink.arrivals.peakRate < 2*ReservedFileRate {
		return false
	}
	goodput := route.Estimator.GetRate() * getRepairProbability(route.uplink.loss.GetRatio(0))
	return t.best.GetCost() == wire.CostBackup && goodput < min(ReservedFileRate, t.best.Estimator.GetRate()/2)
}

// omitOtherBackups keeps files on the preferred backup while that delivers, also beside an unmetered uplink that is only silent.
func (t *Table) omitOtherBackups() {
	isOnPreferred := func(route *Route) bool { return route.uplink.name == t.preferredBackup }
	if t.preferredBackup != "" && slices.ContainsFunc(t.fileLeaders, func(route *Route) bool { return isOnPreferred(route) && t.deliversFiles(route) }) {
		t.fileLeaders = slices.DeleteFunc(t.fileLeaders, func(route *Route) bool {
			return route.uplink.cost == wire.CostBackup && !isOnPreferred(route)
		})
	}
}

// addFileLeader adds the best route for which isCandidate is true, and reports whether there is one.
func (t *Table) addFileLeader(now time.Duration, isCandidate func(*Route) bool) bool {
	leader := t.findBest(nil, isCandidate)
	if leader != nil {
		leader.startBursts(now)
		t.fileLeaders = append(t.fileLeaders, leader)
	}
	return leader != nil
}
