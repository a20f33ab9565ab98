package route

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
)

const (
	// A route is throttled if it carries only small packets, loses more than maxInheritedLoss, or
	// delivers less than throttledRate, which is two thirds of a usual minimum bitrate.
	throttledRate = 200_000
	// throttlingTimeout outlasts the fades of a cellular link. It is also the period of requests for streams.
	throttlingTimeout = 5 * time.Second
	// blockedGain divides that timeout for a route that carries only small packets, which no fade explains.
	blockedGain = 8
	// The time for which streams are preferred doubles with each trial, between these bounds.
	minTrialDuration, maxTrialDuration = 30 * time.Second, 16 * time.Minute
	// maxIncomingLoss is the share of missing packets above which their receiver opens streams too.
	maxIncomingLoss = 0.4
	// throttlingCost exceeds the costs of a stream to a standby relay.
	throttlingCost = 500 * time.Millisecond
)

// streamTrial tells a slow uplink from one that throttles UDP, by moving its payload to a TCP or TLS route.
type streamTrial struct {
	// throttledTime is the time in which the leader answered but was throttled, less all other time, as of updatedAt.
	throttledTime, updatedAt time.Duration
	// The newest trial lasts for duration, until endsAt. It has failed if the stream was throttled too.
	duration, endsAt time.Duration
	hasFailed        bool
	isRequestDue     bool
	// prefersStream is true during a trial while a stream answers.
	prefersStream bool
	// incomingLoss counts the other peer's packets. It causes no request before nextRequestAt.
	incomingLoss  bandwidth.LossCounter
	nextRequestAt time.Duration
}

// countIncomingLoss takes an arrival that follows missingCount packets. If this uplink
// drops them, only its streams give the other peer a route that delivers.
func (s *streamTrial) countIncomingLoss(now time.Duration, missingCount int) {
	s.incomingLoss.AddCounts(now, missingCount+1, missingCount)
	if s.incomingLoss.GetRatio(0) > maxIncomingLoss && now >= s.nextRequestAt {
		s.isRequestDue, s.nextRequestAt = true, now+throttlingTimeout
	}
}

func (r *Route) isThrottled() bool {
	// On a longer route, the handshakes and the slow start of a stream would use up a slow link for a whole trial.
	if r.mtu.isBlocked || r.Estimator.GetRoundTrip() > lateRoundTrip {
		return r.mtu.isBlocked
	}
	lossRatio := r.GetLossRatio()
	isGranted := r.path.MaxRate == 0 || r.path.MaxRate > 2*throttledRate
	return !r.isIdle &&
		(lossRatio > maxInheritedLoss || isGranted && r.Estimator.GetRate()*(1-lossRatio) < throttledRate)
}

// updateTrial precedes the ranking of the routes of uplink.
func (t *Table) updateTrial(now time.Duration, uplink *uplink) {
	trial, leader := &uplink.trial, uplink.leader
	switch elapsed := now - trial.updatedAt; {
	case leader == nil || !leader.isThrottled() || leader.IsSilent():
		trial.throttledTime = max(trial.throttledTime-elapsed, 0)
	case leader.mtu.isBlocked:
		trial.throttledTime += blockedGain * elapsed
	default:
		trial.throttledTime += elapsed
	}
	trial.updatedAt = now
	if trial.throttledTime >= throttlingTimeout {
		trial.throttledTime = 0
		if leader.IsStream() {
			trial.hasFailed = true
		} else if now >= trial.endsAt {
			trial.duration = min(max(2*trial.duration, minTrialDuration), maxTrialDuration)
			trial.endsAt, trial.hasFailed = now+trial.duration, false
		}
		trial.isRequestDue = !trial.hasFailed || leader.mtu.isBlocked
	}
	if trial.prefersStream && leader != nil && t.best != nil && t.best.GetCost() > leader.GetCost() {
		// The stream has lost the ranking, so throttlingCost would only keep the payload on a costlier uplink.
		trial.hasFailed = true
	}
	trial.prefersStream = now < trial.endsAt && !trial.hasFailed &&
		slices.ContainsFunc(t.routes, func(route *Route) bool {
			return route.uplink == uplink && route.IsStream() && route.IsConfirmed() && t.isUsable(route)
		})
}

// TakeStreamRequests returns the names of the uplinks on which the transport should open TCP or TLS routes.
func (t *Table) TakeStreamRequests() (names []string) {
	for _, uplink := range t.uplinks {
		if uplink.trial.isRequestDue {
			uplink.trial.isRequestDue, names = false, append(names, uplink.name)
		}
	}
	return names
}
