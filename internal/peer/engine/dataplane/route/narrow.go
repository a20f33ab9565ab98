package route

// This file recognizes a link so narrow and so full that probes, handshakes and changes of route compete with speech.

import "time"

const (
	narrowRate  = throttledRate / 2
	narrowDelay = 2 * overdueTimeout
)

// getLoadedRoundTrip includes the queue, which a link that has never been empty also hides in its round trip.
func (r *Route) getLoadedRoundTrip() time.Duration {
	return r.Estimator.GetRoundTrip() + r.Estimator.GetStandingQueue()
}

// trackNarrowLink follows each report of new arrivals. A route that delivers nothing has failed, and is not narrow.
func (r *Route) trackNarrowLink(now time.Duration) {
	if !r.isIdle && r.Estimator.GetRate() < narrowRate && r.getLoadedRoundTrip() > narrowDelay {
		r.narrowAt = now
	}
}

// IsNarrow reports whether the route has recently been slow and full.
func (r *Route) IsNarrow(now time.Duration) bool {
	return r.narrowAt > 0 && now-r.narrowAt < idleTimeout
}

// sharesNarrowLink reports whether the probes of r wait about as long as the payload of leader, a narrow route of the
// same uplinks. One packet there changes a prediction by more than any cost, so a lower one is noise.
func (r *Route) sharesNarrowLink(now time.Duration, leader *Route) bool {
	return r != leader && r.sharesUplinks(leader) && leader.IsNarrow(now) && leader.lateness < outageTimeout &&
		!leader.mtu.isBlocked && 2*r.getLoadedRoundTrip() > leader.getLoadedRoundTrip()
}
