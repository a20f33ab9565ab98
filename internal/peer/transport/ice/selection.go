package ice

import (
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// setupRoundInterval is the period of checks until a pair is selected.
	setupRoundInterval = 100 * time.Millisecond
	// minRoundInterval bounds the checks on a silent path. It is below the
	// engine's probe interval in a stall, so that each probe gets a round.
	minRoundInterval = 80 * time.Millisecond
	// silenceMargin is added to the round trip to get the time after which
	// unanswered data makes a pair silent. It covers delayed feedback and jitter.
	silenceMargin = 200 * time.Millisecond
	// idleTimeout is the time without incoming packets after which keepalives
	// start. It is just above the engine's probe interval on a spare path, so
	// that a standby outlasts a 10 s outage even if the probe before it was lost.
	idleTimeout = 3300 * time.Millisecond
	// keepaliveInterval is the period of keepalives until one is answered.
	keepaliveInterval = 500 * time.Millisecond
	// backupRoundInterval keeps the NAT bindings of unselected pairs open.
	backupRoundInterval = 12 * time.Second

	// A field peer returns to a preferred interface after failbackResponseCount
	// responses with no gap over maxFailbackGap, so a flapping link is not used.
	failbackCheckInterval = 500 * time.Millisecond
	failbackResponseCount = 3
	maxFailbackGap        = 1200 * time.Millisecond

	// A peer moves to the pair on which data arrives once its selected pair has
	// carried none for its follow delay. The field peer knows which interface is
	// preferred, so the expert follows first; equal delays could swap forever.
	expertFollowDelay = 200 * time.Millisecond
	fieldFollowDelay  = 2 * time.Second
)

// isSilent reports whether data sent on the selected pair is overdue for an answer.
func (a *Agent) isSilent(now time.Duration) bool {
	return a.selected != nil && now-a.unansweredSince >= a.selected.roundTrip+silenceMargin
}

// needsRoute reports whether no pair is known to work.
func (a *Agent) needsRoute(now time.Duration) bool {
	return a.selected == nil || a.isSilent(now) || now-a.selected.lastReceivedAt >= idleTimeout+keepaliveInterval+a.selected.roundTrip
}

func (a *Agent) getRoundTime() time.Duration {
	if a.remote.Ufrag == "" {
		return clock.Never
	}
	if a.selected == nil {
		return a.lastRoundAt + setupRoundInterval
	}
	keepaliveAt := max(a.selected.lastReceivedAt+idleTimeout, a.lastRoundAt+keepaliveInterval)
	for _, route := range a.pairs {
		if route != a.selected && a.isViable(route) {
			return min(keepaliveAt, a.lastRoundAt+backupRoundInterval)
		}
	}
	return keepaliveAt
}

// isViable excludes, after setup, the remote private addresses that never answered.
func (a *Agent) isViable(route *pair) bool {
	return a.selected == nil || route.authenticated || route.remote.Type != Host || route.remote.Address == a.selected.remote.Address
}

// runRound checks every viable pair, the selected one first.
func (a *Agent) runRound(now time.Duration) {
	a.lastRoundAt = now
	if a.selected != nil {
		a.sendCheck(now, a.selected)
	}
	for _, route := range a.pairs {
		if route != a.selected && a.isViable(route) {
			a.sendCheck(now, route)
		}
	}
	switch {
	case !a.isRelayPath() || !a.needsRoute(now):
	case a.isExpert():
		a.relay.allocation.Verify()
	default:
		a.probeRelay(now)
	}
}

func (a *Agent) getFailbackCheckTime() time.Duration {
	if a.isExpert() || a.selected == nil || a.selected.local == a.endpoints[0] {
		return clock.Never
	}
	return a.lastFailbackCheckAt + failbackCheckInterval
}

func (a *Agent) sendFailbackChecks(now time.Duration) {
	a.lastFailbackCheckAt = now
	for _, route := range a.pairs {
		if a.isPreferred(route) && a.isViable(route) {
			a.sendCheck(now, route)
		}
	}
}

func (a *Agent) isPreferred(route *pair) bool {
	return !a.isExpert() && route.local.preference > a.selected.local.preference
}

// checkReceived switches at once to a new address of the other peer. The expert
// also leaves a silent pair. The field peer waits for a response instead, because
// a check does not prove that the uplink works.
func (a *Agent) checkReceived(now time.Duration, route *pair, newAddress bool) {
	if a.selected != nil && route != a.selected &&
		(a.isExpert() && a.isSilent(now) || newAddress && now-a.selected.lastReceivedAt >= silenceMargin) {
		a.selectPair(now, route)
	}
	a.markReceived(now, route)
}

func (a *Agent) responseReceived(now time.Duration, route *pair, mapped netip.AddrPort) {
	if now-route.lastResponseAt > maxFailbackGap {
		route.responseCount = 0
	}
	route.responseCount++
	readdressed := route.mapped.IsValid() && route.mapped != mapped
	route.lastResponseAt, route.mapped = now, mapped
	if route == a.selected && readdressed ||
		route != a.selected && (a.needsRoute(now) || a.isPreferred(route) && route.responseCount >= failbackResponseCount) {
		a.selectPair(now, route)
	}
	a.markReceived(now, route)
}

func (a *Agent) dataReceived(now time.Duration, route *pair) {
	route.lastDataAt = now
	followDelay := fieldFollowDelay
	if a.isExpert() {
		followDelay = expertFollowDelay
	}
	// Data shows that the other peer's check was answered, so the pair works both ways.
	if a.selected == nil || route != a.selected && now-max(a.selected.lastDataAt, a.selectedAt) >= followDelay {
		a.selectPair(now, route)
	}
	// Until the other peer has followed a switch, its answers arrive on the previous pair.
	if now-a.selectedAt < followDelay {
		a.unansweredSince = clock.Never
	}
	a.markReceived(now, route)
}

func (a *Agent) markReceived(now time.Duration, route *pair) {
	route.lastReceivedAt = now
	if a.selected != nil {
		a.lastReceivedAt = now
	}
	if route == a.selected {
		a.unansweredSince = clock.Never
		a.peerAnswered()
	}
}

func (a *Agent) selectPair(now time.Duration, route *pair) {
	if route.roundTrip == 0 && a.selected != nil {
		route.roundTrip = a.selected.roundTrip
	}
	a.selected, a.selectedAt, a.unansweredSince = route, now, clock.Never
	a.owner.RouteSelected(now)
}
