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
	if t.config.Role == wire.Role_FIELD {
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
		isTimely := max(route.lateness, route.Estimator.GetStandingQueue()) < 2*outageTimeout
		if isTimely && !route.mtu.isBlocked && t.isUsable(route) {
			cost = min(cost, route.GetCost())
		}
	}
	return cost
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
