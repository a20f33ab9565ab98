package paths

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// lateRoundTrip is the round trip above which no picture can be proved fresh.
	lateRoundTrip = 900 * time.Millisecond
	// minRouteGain is how much shorter the route of an earlier uplink must have been.
	minRouteGain = 250 * time.Millisecond
)

// routeSearch opens new paths for a call that has fallen back to a route too long for a fresh picture. The short
// uplink may only have a new address, which a transport that cannot gather candidates again finds no other way.
type routeSearch struct {
	// uplink carries the session with roundTrip. The others had at least minRoundTrip when they last did; 0 if none has.
	uplink                  string
	roundTrip, minRoundTrip time.Duration
	// since is the start of the present wait for a new path, or 0. Each wait is twice the previous one.
	since, delay time.Duration
}

// extendPlan takes the round trip and the uplink of proven, the path that carries the session.
func (s *routeSearch) extendPlan(plan *Plan, now, roundTrip time.Duration, uplink string, open []Path, proven *wire.Path) {
	if uplink != s.uplink {
		s.minRoundTrip = min(cmp.Or(s.minRoundTrip, s.roundTrip), s.roundTrip)
	}
	if s.uplink, s.roundTrip = uplink, roundTrip; roundTrip <= lateRoundTrip || s.minRoundTrip == 0 || roundTrip-s.minRoundTrip < minRouteGain {
		s.since, s.delay = 0, 0
		return
	}
	s.since, s.delay = cmp.Or(s.since, now), cmp.Or(s.delay, promotionDelay+6*roundTrip)
	dueAt := s.since + s.delay
	if now < dueAt {
		return
	}
	if slices.ContainsFunc(open, func(path Path) bool { return path.Kind == proven.GetKind() && path.OpenedAt >= dueAt }) {
		s.since, s.delay = now, min(2*s.delay, replacementTimeout)
		return
	}
	plan.RenewDirect = proven.GetKind() == wire.PathKind_DIRECT
	for _, path := range open {
		// The planner adds another in place of a spare relay path.
		if !plan.RenewDirect && !plan.AddRelay && path.Kind == wire.PathKind_RELAY && !path.InUse && path.Id != proven.GetId() {
			plan.Drop = cmp.Or(plan.Drop, wire.PathID(path.Id))
		}
	}
}
