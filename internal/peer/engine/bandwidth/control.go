package bandwidth

import (
	"math"
	"time"
)

// A link is crowded for a flow that gets less than one of crowdedFlowCount equal shares.
const crowdedFlowCount = 7

// controlRate applies the control law: the rate is the capacity, plus what moves
// the queue to its target in one loop delay, and at most the limit.
func (e *Estimator) controlRate(now, elapsed time.Duration, capacity float64) {
	// The base delay is that of small packets, so a large one seems to queue for its own sending time.
	queue := e.delay.getExcessQueue() - min(GetSendDuration(packetSize, e.GetLinkRate()), tuned.standingPeriod)
	threshold := e.getThreshold()
	if queue > tuned.standingPeriod {
		e.longQueueAt = now
	}
	if e.trackCrowding(now, elapsed); queue > threshold {
		e.enterCrowding(now)
	}
	if e.advanceState(now, elapsed, queue, threshold); e.crowding.isActive {
		e.controlCrowdedRate(now, elapsed, queue, threshold)
		return
	}
	target := -threshold / 2
	switch {
	case e.state == compete && (queue > threshold || e.spacing.isShared()):
		e.approachShare(elapsed)
		e.rate = e.limit
		return
	case e.state != drain:
		e.raiseLimit(elapsed, queue < threshold/2)
		target = scaleDuration(threshold, tuned.targetGain)
	case e.spacing.isShared():
		e.lowerLimit(elapsed, queue)
		// The prediction covers only the flow's own packets.
		target -= max(queue-e.queueDelay, 0)
	case e.spacing.isIntermittent && threshold < e.demand.MaxQueue:
		// Each rise of such a link's capacity empties the queue, and a drain would leave the link idle.
		target = threshold
	}
	gain := 1 + divideDurations(target+e.delay.getJitter()-e.queueDelay, e.getLoopDelay())
	e.rate = min(max(capacity*max(gain, tuned.minDrainGain), e.getLeastRate(now)), e.limit)
}

// getLeastRate lets a slow flow keep most of its frames while faster ones drain the queue that they have built.
func (e *Estimator) getLeastRate(now time.Duration) float64 {
	if !e.spacing.isShared() {
		return minRate
	}
	if max(e.queueDelay, e.GetStandingQueue()) >= e.getLoopDelay() ||
		e.state == drain && now-e.drain.startedAt >= e.getTestTime()/2 {
		return minRate
	}
	keptRate := tuned.startRate
	if e.state == drain && e.drain.deliveryRate*crowdedFlowCount < e.GetLinkRate() {
		// The least rates of many flows must add up to less than the link, or no drain would empty its queue.
		keptRate = min(keptRate, e.drain.deliveryRate)
	}
	return max(min(keptRate*tuned.decreaseGain, tuned.competingShare*e.GetLinkRate()), minRate)
}

// getReservedRate returns the rate that the flow claims in a shared queue that overflows.
func (e *Estimator) getReservedRate() float64 {
	if e.crowding.isActive {
		return e.getEssentialRate()
	}
	return min(tuned.startRate, tuned.competingShare/3*e.GetLinkRate())
}

// getThreshold returns the queue that starts a drain.
func (e *Estimator) getThreshold() time.Duration {
	if e.crowding.isActive {
		return 2 * (e.getCrowdedTarget() + tuned.visibleQueue)
	}
	threshold := tuned.visibleQueue + GetSendDuration(packetSize, e.drain.rate) +
		scaleDuration(tuned.scaledThreshold, min(math.Sqrt(tuned.startRate/e.drain.rate), 2))
	// Beside other flows, a threshold of its own would only change the flow's share.
	if !e.spacing.isShared() {
		threshold = min(threshold+scaleDuration(e.delay.noise, tuned.noiseGain), e.demand.MaxQueue)
	}
	return scaleDuration(threshold, e.depth.scale)
}

// raiseLimit lets the limit grow, but never far above what the route has shown.
func (e *Estimator) raiseLimit(elapsed time.Duration, isUncongested bool) {
	roundCount := divideDurations(elapsed, e.getLoopDelay())
	if isUncongested {
		e.uncongestedRoundCount += roundCount
	}
	// Growth is slow where the flow has met congestion before, or begins to meet other flows.
	if e.isNearCongestion() || !isUncongested && e.spacing.isShared() {
		e.uncongestedRoundCount = min(e.uncongestedRoundCount, tuned.additiveRoundCount)
	}
	headroom := min(divideDurations(tuned.overshootBudget, e.getLoopDelay()), 1)
	growth := tuned.baseGrowth + tuned.additiveGrowth/e.limit
	growth *= math.Exp2(max(e.uncongestedRoundCount-tuned.additiveRoundCount, 0))
	maxGrowth := headroom * e.overflows.growthScale * e.overflows.growthScale
	if e.spacing.isShared() {
		maxGrowth = headroom * e.depth.scale * e.depth.scale
	}
	if e.limit < e.demand.EssentialRate && !e.isLongRoute() {
		// At one factor for all flows, a call that skips frames would never regain its share from the faster ones.
		maxGrowth = max(maxGrowth, 1/tuned.yieldGain-1)
	}
	growth = min(growth, max(maxGrowth, tuned.baseGrowth))
	if e.state == compete {
		growth = max(growth, 1/tuned.yieldGain-1)
	}
	ceiling := max(e.deliveryRate*(1+headroom*e.depth.scale), min(e.capacity, 2*e.deliveryRate), e.capacity/2)
	e.setLimit(max(e.limit, min(e.limit*(1+growth*roundCount), ceiling)))
}

// lowerLimit yields to the other flows of a queue that is draining.
func (e *Estimator) lowerLimit(elapsed, queue time.Duration) {
	share := max(e.deliveryRate*tuned.yieldGain, e.drain.rate*tuned.decreaseGain)
	if queue < e.getLoopDelay() {
		// Faster flows yield instead.
		share = max(share, min(e.drain.rate*math.Sqrt(tuned.yieldGain), e.demand.MinRate))
	}
	e.setLimit(e.limit - max(e.limit-share, 0)*min(divideDurations(elapsed, tuned.reactionTime), 1))
	e.uncongestedRoundCount, e.congestedRate = 0, e.drain.rate
	if e.spacing.isIntermittent && e.spacing.isUnspaced() {
		// Whole bursts cannot show other flows, and a fade is the likelier cause.
		e.uncongestedRoundCount = tuned.additiveRoundCount
	}
}

// approachShare moves the limit toward the flow's share of the link, from either side.
// If bursts hide the link's rate, the flow keeps what it had. A queue that falls may be the drain of
// another flow, which would fail if this one took its rate. The flow joins it, so that both find the queue empty.
func (e *Estimator) approachShare(elapsed time.Duration) {
	share := tuned.competingShare * e.spacing.backlogged.getLinkRate()
	if e.spacing.hidesLinkRate() {
		share = e.drain.rate
	}
	share = min(share, max(e.limit, e.deliveryRate/tuned.decreaseGain))
	roundCount, change := divideDurations(elapsed, e.getLoopDelay()), e.delay.standing.getValue()-e.competition.meanDelay
	if e.competition.meanDelay += scaleDuration(change, min(roundCount, 1)); change < -2*tuned.visibleQueue {
		share = 0
	}
	gain := math.Pow(tuned.yieldGain, -roundCount)
	e.setLimit(min(max(share, e.limit/gain), e.limit*gain))
	e.uncongestedRoundCount = 0
}

// isNearCongestion reports whether the flow is near the rate at which it last met congestion.
// The capacity of an intermittent link has changed since then.
func (e *Estimator) isNearCongestion() bool {
	return !e.spacing.isIntermittent &&
		e.limit > e.congestedRate*tuned.decreaseGain && e.deliveryRate*tuned.yieldGain < e.congestedRate
}

func (e *Estimator) setLimit(limit float64) {
	e.limit = max(min(limit, e.maxRate), minRate)
	e.rate = min(e.rate, e.limit)
}
