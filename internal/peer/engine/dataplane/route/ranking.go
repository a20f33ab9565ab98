package route

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

// Costs, as the time by which a route must be faster than one without that cost.
const (
	// switchCost keeps traffic on its route while another is about as good. A standby path and TCP each cost twice
	// that.
	switchCost = 30 * time.Millisecond
	// relayCost exceeds the advantage that a route in use has over one at the start rate. A retired relay costs twice
	// that.
	relayCost = 120 * time.Millisecond
	// backupCost applies to each step of wire.UplinkCost. It exceeds the costs of a standby relay.
	backupCost = 200 * time.Millisecond
)

const (
	// The ranking predicts the arrival of a frame of referenceFrameSize bytes. Each lost packet of
	// referencePacketCount costs a round trip, because a frame also waits for those before it.
	referenceFrameSize   = 2500
	referencePacketCount = 4
	// maxLossRatio ranks a route behind every one that works, but before a long silence.
	maxLossRatio = 0.6
	// A run of arrivals refutes a loss ratio that predicts refutingLossCount losses in it.
	refutingLossCount = 5
	// An overdue report is expected to take latenessGain times as long as it has exceeded its timeout.
	latenessGain = 5
	// lateRoundTrip is the round trip above which a picture cannot be proved fresh.
	lateRoundTrip = 900 * time.Millisecond
	// splitDelay is how much later than the best route another uplink may deliver, to add its rate to the video's.
	splitDelay = 100 * time.Millisecond
	// maxVideoDelay is the predicted queue above which a route takes no
	// new frame. The error of the prediction adds an eighth of the round trip.
	maxVideoDelay = 150 * time.Millisecond
)

// Rank orders the routes as of now, and resends the payloads that a better route would deliver sooner.
// The methods that select or pace routes use its result.
func (t *Table) Rank(now time.Duration) {
	for _, route := range t.routes {
		isUnused := now-route.payloadSentAt > idleTimeout+route.Estimator.GetStandingQueue()
		if !route.isIdle && isUnused && route.delay < outageTimeout {
			route.isIdle = true
			route.Estimator.Restart(restartShare)
		}
		route.lateness = now - route.getReportDueTime()
		route.isSilent = route.lateness >= t.getSilenceTimeout(now)
		route.mayLackOnlyReports = route.IsSilent() && route.lateness < maxFlightTime &&
			(route.Estimator.IsIntermittent() || route.Estimator.GetReturnQueue() >= outageTimeout) &&
			route.GetUnreportedTime(now) > SilenceTimeout/2
		if route.lateness >= outageTimeout {
			route.pausedAt = now
			if route == t.best {
				route.uplink.pauses.addInstant(now)
			}
		}
		route.delay = max(route.Estimator.GetQueueDelay(), route.Estimator.GetStandingQueue())
		if route.IsOverdue() {
			route.delay = max(route.delay, latenessGain*route.lateness-overdueTimeout*(latenessGain-1))
		}
	}
	for _, uplink := range t.uplinks {
		t.updateTrial(now, uplink)
	}
	for _, route := range t.routes {
		arrivalTime := t.predictArrival(route)
		if leader := route.uplink.leader; leader != nil && route.sharesNarrowLink(now, leader) {
			arrivalTime = max(arrivalTime, t.predictArrival(leader))
		}
		route.score = arrivalTime + route.getCostTime()
	}
	t.requireProofs(now)
	t.selectLeaders(now)
	t.selectFileLeaders(now)
	for _, uplink := range t.uplinks {
		t.updateBudget(now, uplink)
	}
	for _, route := range t.routes {
		if t.shouldReinject(route) {
			route.history.markPayloadsLost(Urgent)
			route.reinjectedAt = now
			if max(route.lateness, route.Estimator.GetQueueDelay()) >= outageTimeout {
				route.history.markPayloadsLost(Segments)
			}
		}
	}
}

// shouldReinject reports whether the best route would deliver sooner what route has in flight.
func (t *Table) shouldReinject(route *Route) bool {
	best := t.best
	if route.delay < overdueTimeout || best == nil || route == best || best.IsOverdue() {
		return false
	}
	if route.uplink == best.uplink {
		return best.hasBypassed(route)
	}
	return route.IsOverdue() || route.score > best.score+splitDelay
}

func (t *Table) selectLeaders(now time.Duration) {
	previousBest := t.best
	t.best, t.leaders = nil, t.leaders[:0]
	for _, uplink := range t.uplinks {
		previous := uplink.leader
		uplink.leader = t.findBest(previous, func(route *Route) bool { return route.uplink == uplink })
		if uplink.leader != nil {
			if previous != nil && previous != uplink.leader && (uplink.leader.isIdle && !previous.IsSilent() || previous.hasSlowLink()) {
				uplink.leader.Estimator.ShareUplink(previous.Estimator)
			}
			if previous != nil && previous != uplink.leader {
				uplink.leader.Estimator.InheritSharing(previous.Estimator)
				uplink.leader.takeOverMTU(previous)
			}
			uplink.leader.startBursts(now)
			t.best = selectBetter(t.best, uplink.leader, previousBest)
			t.leaders = append(t.leaders, uplink.leader)
		}
	}
	t.startFailover(now, previousBest)
}

func (t *Table) isUsable(route *Route) bool { return route.path.InUse || !t.config.DisableStandbys }

// findBest returns the best usable route for which isCandidate is true, or nil.
func (t *Table) findBest(incumbent *Route, isCandidate func(*Route) bool) (best *Route) {
	for _, route := range t.routes {
		if isCandidate(route) && t.isUsable(route) {
			best = selectBetter(best, route, incumbent)
		}
	}
	return best
}

// selectBetter returns the route with the lower score, where incumbent has an advantage. first may be nil.
func selectBetter(first, second, incumbent *Route) *Route {
	if first == nil || second.getScore(incumbent) < first.getScore(incumbent) {
		return second
	}
	return first
}

func (r *Route) getScore(incumbent *Route) time.Duration {
	if r == incumbent {
		return r.score
	}
	return r.score + switchCost
}

// predictArrival returns how long a frame would take on route. An idle route looks fast
// only because it is idle, so it shares the wait of a route in use until it proves better.
func (t *Table) predictArrival(route *Route) time.Duration {
	waitTime := route.getWaitTime()
	if leader := route.uplink.leader; leader != nil && leader != route && !route.hasBypassed(leader) {
		waitTime = max(waitTime, leader.getWaitTime())
	}
	roundTrip := route.Estimator.GetRoundTrip()
	lossRatio := route.getRankedLossRatio()
	if route.IsStream() {
		// TCP hides the uplink's loss, but each retransmission costs as much time as a repair.
		lossRatio = max(lossRatio, min(route.uplink.loss.GetRatio(0), maxInheritedLoss))
	}
	if leader := route.uplink.leader; leader != nil && (lossRatio > leader.getRankedLossRatio()/2 ||
		leader.Estimator.GetStandingQueue() >= overdueTimeout && !route.hasBypassed(leader)) {
		// A smaller difference between the routes of one uplink is noise, and they share the overflow of its queue.
		lossRatio = max(lossRatio, leader.getRankedLossRatio())
	}
	if route.mtu.isBlocked {
		lossRatio = maxLossRatio
	}
	repairTime := float64(roundTrip+maxReportDelay) * referencePacketCount * lossRatio / getRepairProbability(lossRatio)
	return roundTrip/2 + 2*max(roundTrip-lateRoundTrip, 0) + waitTime + time.Duration(repairTime)
}

// getRepairProbability returns the probability that a later packet, its report and the resent packet all arrive.
func getRepairProbability(lossRatio float64) float64 {
	return (1 - lossRatio) * (1 - lossRatio) * (1 - lossRatio)
}

// getRankedLossRatio returns the loss ratio, unless the newest run of arrivals is too long for that ratio.
func (r *Route) getRankedLossRatio() float64 {
	return min(r.GetLossRatio(), maxLossRatio, refutingLossCount/float64(r.history.arrivalRunCount+1))
}

func (r *Route) getWaitTime() time.Duration {
	waitTime := r.delay + bandwidth.GetSendDuration(referenceFrameSize, r.Estimator.GetRate())
	if r.progressAt < r.reinjectedAt && r.IsOverdue() {
		waitTime += SilenceTimeout
	}
	return waitTime
}

// requireProofs lets a route replace the best one only if it has been heard since a best route was last overdue. That
// shows that it has not failed too, and brings the missing report. A route that would take too long is trusted.
func (t *Table) requireProofs(now time.Duration) {
	if t.best == nil {
		return
	}
	if t.best.IsOverdue() {
		t.failedAt = t.best.getReportDueTime()
	}
	for _, route := range t.routes {
		isAwaited := route.history.inFlightSize > 0
		if t.best.IsOverdue() {
			isAwaited = route.Estimator.GetRoundTrip() < resetTimeout
		}
		route.isProven = route.heardAt > max(t.failedAt, now-uplinkProbeInterval)
		if isAwaited && route.heardAt <= t.failedAt {
			route.score = max(route.score, t.best.score)
		}
	}
}

// hasBypassed reports whether r is free of what delays another route of its uplink. Either a
// packet on r has overtaken one on the other route, or only r still carries the other peer's packets.
func (r *Route) hasBypassed(other *Route) bool {
	isReported := other.history.summary.SentAt >= r.history.summary.SentAt || other.IsSilent()
	hasOvertaken := other.history.inFlightSize > 0 &&
		r.history.arrivedSentAt > other.history.inFlightSince+jitterTime
	if r.Estimator.GetStandingQueue() >= outageTimeout {
		return other.IsSilent() && !r.IsOverdue() && hasOvertaken
	}
	return isReported && hasOvertaken || other.IsOverdue() && r.peerProbedAt > other.heardAt+overdueTimeout
}

func (r *Route) getCostTime() time.Duration {
	cost := time.Duration(r.GetCost()) * backupCost
	if r.path.Kind == wire.PathKind_RELAY {
		cost += relayCost
	}
	if r.path.Retired {
		cost += 2 * relayCost
	}
	if r.path.Kind == wire.PathKind_RELAY && (!r.path.InUse || r.path.IsDetour) {
		cost += 2 * switchCost
	}
	if r.usesStream() {
		cost += 2 * switchCost
	}
	if !r.IsStream() && r.uplink.trial.prefersStreamTo(r) {
		cost += throttlingCost
	}
	return cost
}

// GetBest returns the best ranked route, or nil.
func (t *Table) GetBest() *Route { return t.best }

// SelectVideoRoute returns the route on which the next of queuedSize bytes of video would arrive first.
// There must be a best route.
func (t *Table) SelectVideoRoute(queuedSize int) *Route {
	if len(t.leaders) == 1 {
		return t.best
	}
	predictArrival := func(route *Route) time.Duration {
		backlogSize := route.pacer.buckets[Video].GetSize()
		if !route.CanSend(Video) {
			backlogSize += float64(queuedSize) * route.Estimator.GetRate() / route.GetPacingRate(Video)
		}
		return route.getScore(t.best) + bandwidth.GetSendDuration(backlogSize, route.Estimator.GetRate())
	}
	selected := t.best
	for _, route := range t.leaders {
		if t.carriesVideo(route) && predictArrival(route) < predictArrival(selected) {
			selected = route
		}
	}
	return selected
}

func (t *Table) carriesVideo(leader *Route) bool {
	isDelivering := !leader.IsOverdue() && leader.isProven && leader.progressAt >= leader.reinjectedAt
	return leader == t.best ||
		isDelivering && leader.score <= t.best.score+splitDelay && leader.GetCost() <= t.best.GetCost()
}

// GetVideoRate returns the sum of the rates of the routes that would deliver a new frame in time.
func (t *Table) GetVideoRate() (rate float64) {
	for _, route := range t.leaders {
		// The error of the prediction grows with the round trip. A competing flow's queue in it counts half.
		roundTrip, _ := route.GetDelays()
		maxDelay := maxVideoDelay + (roundTrip+route.Estimator.GetRoundTrip())/8
		if t.carriesVideo(route) && !route.IsSilent() && route.Estimator.GetQueueDelay() <= maxDelay {
			rate += route.Estimator.GetRate()
		}
	}
	return rate
}
