package route

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// A route is throttled if it carries only small packets, loses more than maxInheritedLoss, or
	// delivers less than throttledRate, which is two thirds of a usual minimum bitrate.
	throttledRate = 200_000
	// throttlingTimeout outlasts the fades of a cellular link. It is also the period of requests for streams.
	throttlingTimeout = 5 * time.Second
	// blockedGain divides that timeout for a route that is policed or drops large packets, which no fade explains.
	blockedGain = 8
	// On a radio link that has worked before, a low rate is usually a fade, and counts 1/fadeDivisor.
	fadeDivisor = 4
	// The time for which streams are preferred doubles with each trial, between these bounds.
	minTrialDuration, maxTrialDuration = 30 * time.Second, 16 * time.Minute
	// maxIncomingLoss is the share of missing packets above which their receiver opens streams too.
	maxIncomingLoss = 0.4
	// A link below maxOverflowedRate loses more than maxInheritedLoss of the start rate of 400 kbit/s.
	maxOverflowedRate = 300_000
	// throttlingCost exceeds the costs of a stream to a standby relay.
	throttlingCost = 500 * time.Millisecond
)

// streamTrial tells a slow uplink from one that throttles UDP, by moving its payload to a TCP or TLS route.
type streamTrial struct {
	// throttledTime is the time in which the leader answered but was throttled, less all other time, as of updatedAt.
	throttledTime, updatedAt time.Duration
	// deliveredTime is the time in which the leader carried payload and was not throttled.
	deliveredTime time.Duration
	// The newest trial lasts for duration, until endsAt. It has failed if the stream was throttled too.
	duration, endsAt time.Duration
	hasFailed        bool
	// mayBeSlowLink is true if the link's rate explained that of UDP when the newest trial started.
	mayBeSlowLink bool
	overtaking    overtakingDetector
	isRequestDue  bool
	// hasStream is true while a stream answers, and prefersStream if a trial is in progress too.
	hasStream, prefersStream bool
	// incomingLoss counts the other peer's packets.
	incomingLoss bandwidth.LossCounter
	// nextRequestAt limits the rate of requestWithoutTrial.
	nextRequestAt time.Duration
}

// requestWithoutTrial opens streams and leaves their use to the rankings of both peers.
func (s *streamTrial) requestWithoutTrial(now time.Duration) {
	if now >= s.nextRequestAt {
		s.isRequestDue, s.nextRequestAt = true, now+throttlingTimeout
	}
}

// handleNewRoute repeats a current request for a new relay path, which may replace the one that has the streams.
func (s *streamTrial) handleNewRoute(now time.Duration, route *Route) {
	isRequested := now < s.endsAt && !s.hasFailed || now < s.nextRequestAt
	if isRequested && route.path.Kind == wire.PathKind_RELAY && !route.IsStream() {
		s.isRequestDue = true
	}
}

// prefersStreamTo reports whether the UDP route ranks behind the streams of its uplink.
func (s *streamTrial) prefersStreamTo(route *Route) bool {
	return s.prefersStream || s.hasStream && route.answeredAt == 0
}

// countIncomingLoss takes an arrival that follows missingCount packets. If this uplink
// drops them, only its streams give the other peer a route that delivers.
func (s *streamTrial) countIncomingLoss(now time.Duration, missingCount int) {
	s.incomingLoss.AddCounts(now, missingCount+1, missingCount)
	if s.incomingLoss.GetRatio(0) > maxIncomingLoss {
		s.requestWithoutTrial(now)
	}
}

func (r *Route) isThrottled() bool {
	// On a longer route, the handshakes and the slow start of a stream would use up a slow link for a whole trial.
	if r.mtu.isBlocked || r.Estimator.GetRoundTrip() > lateRoundTrip {
		return r.mtu.isBlocked
	}
	lossRatio := r.GetLossRatio()
	isGranted := r.path.MaxRate == 0 || r.path.MaxRate > 2*throttledRate
	// Speech alone lowers the rate only on a link that the handshakes of streams would fill for seconds.
	needsRate := r.bulkUntil > r.sentAt
	// A shaper of UDP looks like a slow link. Only a short route can afford a trial to tell them apart, and needs only one.
	roundTrip, _ := r.GetDelays()
	isExplained := r.isLimitedByLink() && (roundTrip > narrowDelay || r.uplink.trial.hasFailed)
	isRateLow := r.Estimator.GetRate()*(1-lossRatio) < throttledRate && !isExplained
	return !r.isIdle && (lossRatio > maxInheritedLoss || isGranted && needsRate && isRateLow)
}

// isLimitedByLink reports whether the spacing of bursts explains the rate of a UDP route, and the link can carry a picture.
// A policer passes bursts much faster. A stream on the same link would only freeze the picture with each overflow.
func (r *Route) isLimitedByLink() bool {
	linkRate := r.Estimator.GetLinkRate()
	return !r.IsStream() && linkRate >= narrowRate && linkRate < linkRateErrorGain*r.Estimator.GetRate()
}

// hasSlowLink reports whether even bursts pass more slowly than throttledRate, and packets of every size do pass.
func (r *Route) hasSlowLink() bool {
	return r.Estimator.GetLinkRate() < throttledRate && !r.mtu.isBlocked
}

// isSlowLongLink reports whether the start rate overflows the link for a long round trip. That loss lowers
// the route's rate far below the link's, so isLimitedByLink is false for a while.
func (r *Route) isSlowLongLink() bool {
	roundTrip, _ := r.GetDelays()
	linkRate := r.Estimator.GetLinkRate()
	return roundTrip > narrowDelay && linkRate >= narrowRate && linkRate < maxOverflowedRate
}

// isPoliced reports whether the uplink of a UDP route has lost packets without a queue from its first
// payload on. It uses the loss of the whole uplink, because the payload alternates among lossy routes.
func (r *Route) isPoliced() bool {
	trial := &r.uplink.trial
	return trial.deliveredTime < throttlingTimeout && trial.duration == 0 && !r.IsStream() &&
		r.uplink.loss.GetRatio(0) > maxInheritedLoss && !r.isLimitedByLink() && !r.hasSlowLink() && !r.isSlowLongLink() &&
		r.Estimator.GetStandingQueue() < overdueTimeout && r.Estimator.GetRoundTrip() <= lateRoundTrip
}

// hasRecovered reports whether a UDP route carries payload, and is a factor of two from being throttled.
func (r *Route) hasRecovered() bool {
	return !r.IsStream() && !r.isIdle && !r.mtu.isBlocked && r.IsConfirmed() &&
		r.GetLossRatio() < maxInheritedLoss/2 && r.Estimator.GetRate() >= 2*throttledRate
}

// addElapsedTime attributes the time since updatedAt to the state of leader, which may be nil.
func (s *streamTrial) addElapsedTime(now time.Duration, leader *Route) {
	switch elapsed := now - s.updatedAt; {
	case leader != nil && !leader.IsSilent() && (leader.mtu.isBlocked || leader.isPoliced()):
		s.throttledTime += blockedGain * elapsed
	case leader == nil || !leader.isThrottled() || leader.IsSilent():
		s.throttledTime = max(s.throttledTime-elapsed, 0)
		if leader != nil && !leader.isIdle && !leader.IsOverdue() {
			s.deliveredTime += elapsed
		}
	case s.deliveredTime >= throttlingTimeout && leader.Estimator.IsIntermittent():
		s.throttledTime += elapsed / fadeDivisor
	default:
		s.throttledTime += elapsed
	}
	s.updatedAt = now
}

// handleThrottling starts a trial, or ends it as failed if leader is a stream already.
func (s *streamTrial) handleThrottling(now time.Duration, leader *Route) {
	s.throttledTime = 0
	if leader.IsStream() {
		s.hasFailed = true
	} else if now >= s.endsAt {
		s.duration = min(max(2*s.duration, minTrialDuration), maxTrialDuration)
		s.endsAt, s.hasFailed = now+s.duration, false
		s.mayBeSlowLink, s.overtaking = leader.isLimitedByLink() || leader.hasSlowLink(), overtakingDetector{}
	}
	s.isRequestDue = !s.hasFailed || leader.mtu.isBlocked
}

// updateTrial precedes the ranking of the routes of uplink.
func (t *Table) updateTrial(now time.Duration, uplink *uplink) {
	trial, leader := &uplink.trial, uplink.leader
	trial.addElapsedTime(now, leader)
	if trial.throttledTime >= throttlingTimeout {
		trial.handleThrottling(now, leader)
	}
	if trial.prefersStream && leader != nil && t.best != nil && t.best.GetCost() > leader.GetCost() {
		// The stream has lost the ranking, so throttlingCost would only keep the payload on a costlier uplink.
		trial.hasFailed = true
	}
	if trial.prefersStream && trial.mayBeSlowLink && leader != nil && leader.IsStream() && !leader.isIdle &&
		leader.delay >= overdueTimeout && leader.Estimator.GetRate() < throttledRate {
		// The stream has filled the same link.
		trial.hasFailed = true
	}
	if !trial.prefersStream && leader != nil && leader.hasRecovered() {
		// The other peer's streams may have removed the cause before this peer's have answered.
		trial.endsAt = min(trial.endsAt, now)
	}
	if t.passesOnlyChecks(uplink) {
		trial.requestWithoutTrial(now)
	}
	trial.hasStream = slices.ContainsFunc(t.routes, func(route *Route) bool {
		return route.uplink == uplink && route.IsStream() && route.IsConfirmed() && t.isUsable(route)
	})
	trial.prefersStream = trial.hasStream && now < trial.endsAt && !trial.hasFailed && !trial.needsOvertaking()
}

// passesOnlyChecks reports whether the transport's checks have opened a route of uplink,
// but no packet of this Table has been answered since, on any route.
func (t *Table) passesOnlyChecks(uplink *uplink) bool {
	return slices.ContainsFunc(t.routes, func(route *Route) bool {
		// A route that the other peer's check has opened takes the round trip of an earlier one, or a default.
		isMeasured := route.info.RoundTrip > 0 || t.answeredAt > 0
		// The other peer may need another round trip to get the path's keys through signaling.
		return route.uplink == uplink && t.answeredAt < route.openedAt && isMeasured &&
			route.lateness >= outageTimeout+route.Estimator.GetRoundTrip()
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
