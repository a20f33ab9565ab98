package route

// This file serves the calls of a site that share a full link, or that all move to one when their uplink fails.

import "time"

// maxFailoverSize bounds what a call sends on a new uplink before the first report can arrive.
const maxFailoverSize = 12_000

// SetEssentialRate sets the rate that speech, feedback and the smallest frames need. It is 0 without video.
func (t *Table) SetEssentialRate(rate float64) { t.essentialRate = rate }

// startFailover follows each selection of the best route. If that has replaced a failed uplink, any number of calls
// may have moved to it too. A fast link does not show them, and on a long route their reports would come too late.
func (t *Table) startFailover(now time.Duration, previous *Route) {
	best := t.best
	if previous == nil || best == nil || best.uplink == previous.uplink || previous.isIdle || !previous.IsOverdue() || t.essentialRate == 0 {
		return
	}
	roundTrip := best.Estimator.GetRoundTrip()
	if best.Estimator.LowerStartRate(max(maxFailoverSize*8/roundTrip.Seconds(), t.essentialRate)) {
		best.failoverUntil = now + roundTrip + overdueTimeout
		best.startBursts(now)
	}
}

// IsFailingOver reports whether the route is long, has replaced a failed uplink, and cannot have reported on its payload yet.
func (r *Route) IsFailingOver(now time.Duration) bool { return now < r.failoverUntil }

// MayBeCrowded reports whether the route's link is crowded, or other calls may just have moved to it.
func (r *Route) MayBeCrowded(now time.Duration) bool {
	return r.Estimator.IsCrowded() || r.failoverUntil > 0 && r.IsFailingOver(now-r.Estimator.GetRoundTrip())
}

// GetSurplusRate returns the part of the rate of route that exceeds the essential rate.
func (t *Table) GetSurplusRate(route *Route) float64 {
	return max(route.Estimator.GetRate()-t.essentialRate, 0)
}

// IsInterrupted reports whether the next packet of the other peer is late, or
// was so recently that the payload of its failover may still be in flight behind its probes.
func (t *Table) IsInterrupted(now time.Duration) bool {
	return now >= t.getOutageTime() || t.searchedAt > 0 && t.best != nil && now-t.searchedAt < t.best.Estimator.GetRoundTrip()+resetTimeout
}
