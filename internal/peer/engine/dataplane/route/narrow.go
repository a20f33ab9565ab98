package route

// This file recognizes a link so narrow and so full that probes, handshakes and changes of route compete with speech.

import (
	"math"
	"time"
)

const (
	narrowRate  = throttledRate / 2
	narrowDelay = 2 * overdueTimeout
	// linkRateErrorGain allows for the error of a slow link's measured rate.
	linkRateErrorGain = 4
	maxSlowLinkRate   = linkRateErrorGain * throttledRate
)

// getLoadedRoundTrip includes the queue, which a link that has never been empty also hides in its round trip.
func (r *Route) getLoadedRoundTrip() time.Duration {
	return r.Estimator.GetRoundTrip() + r.Estimator.GetStandingQueue()
}

// trackNarrowLink follows each report of new arrivals. A route that delivers nothing has failed, and is not narrow.
func (r *Route) trackNarrowLink(now time.Duration) {
	r.uplink.budget.incoming.addReturnQueue(now, r.Estimator.GetReturnQueue())
	if r.isIdle || r.getLoadedRoundTrip() <= narrowDelay {
		return
	}
	rate, linkRate := r.Estimator.GetRate(), r.Estimator.GetLinkRate()
	if rate < narrowRate {
		r.narrowAt = now
	}
	if rate < throttledRate && (linkRate < maxSlowLinkRate || math.IsInf(linkRate, 1)) {
		r.slowAt = now
	}
}

func (r *Route) isSlow(now time.Duration) bool { return r.slowAt > 0 && now-r.slowAt < idleTimeout }

// isSlowLinkAnswering reports whether the best route is slow, is on the uplink of route, and has just been answered.
// A missing report is then an overflow. Checks would make the transport add fallback routes to the same link.
func (t *Table) isSlowLinkAnswering(now time.Duration, route *Route) bool {
	return t.best != nil && t.best.isSlow(now) && now-t.best.answeredAt < outageTimeout && route.uplink == t.best.uplink
}

// IsNarrow reports whether the route has recently been slow and full.
func (r *Route) IsNarrow(now time.Duration) bool {
	return r.narrowAt > 0 && now-r.narrowAt < idleTimeout
}

// sharesNarrowLink reports whether the probes of r wait about as long as the payload of leader, a slow route of the
// same uplinks. One packet there changes a prediction by more than any cost, so a lower one is noise.
// The budget allows few probes, so a short round trip may also be outdated.
func (r *Route) sharesNarrowLink(now time.Duration, leader *Route) bool {
	isFull := leader.IsNarrow(now) && leader.lateness < outageTimeout || leader.isSlow(now) && !leader.IsSilent()
	return r != leader && r.sharesUplinks(leader) && isFull &&
		!leader.mtu.isBlocked && (2*r.getLoadedRoundTrip() > leader.getLoadedRoundTrip() || !r.hasBypassed(leader))
}
