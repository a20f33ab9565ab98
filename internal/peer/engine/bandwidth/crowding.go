package bandwidth

import (
	"math"
	"time"
)

// A link is crowded for a call that gets a small part of it. The rules of controlRate assume a few flows: the rates that
// each keeps and the growth that each tries would add up to more than such a link. controlCrowdedRate replaces them.
// journal/crowded-sites.md has the measurements.

// crowding is the state of the control law for a crowded link.
type crowding struct {
	isActive bool
	// meanRate is the delivery rate over half a loop delay, or 0 before the first report.
	meanRate float64
	// congestedAt is when the flow last met a queue or an overflow.
	congestedAt time.Duration
	// yieldedShare of the essential rate is given up, because the link does not carry that rate of all its flows.
	yieldedShare float64
	probe        queueProbe
	// drainRoundCount sums the recent loop delays in a drain or without a plausible share. Too many show a flow
	// that ignores delay, and the link does not count as crowded before refutedUntil.
	drainRoundCount float64
	refutedUntil    time.Duration
}

// IsCrowded reports whether the flow has a small share of a full link or of a policer.
func (e *Estimator) IsCrowded() bool { return e.crowding.isActive }

// enterCrowding follows a queue above the threshold, and an overflow.
func (e *Estimator) enterCrowding(now time.Duration) {
	c, rate := &e.crowding, e.deliveryRate
	if e.state == drain && (e.competition.recentUntil != 0 || e.sizeBias.hasOverflowed(now)) {
		// The share may be small only because this drain has yielded it to a flow that ignores delay.
		rate = max(rate, e.drain.deliveryRate)
	}
	linkRate := e.spacing.backlogged.getLinkRate()
	isLinkKnown := !math.IsInf(linkRate, 1) && !e.spacing.isUnspaced() && !e.spacing.isIntermittent
	hasSmallShare := (e.spacing.isShared() || e.sizeBias.hasOverflowed(now)) &&
		rate < min(e.getMaxCrowdedRate(now), min(e.GetLinkRate(), linkRate)/e.getCrowdedFlowCount())
	// Calls that compete with each other by mistake overflow a short queue.
	hadCompetitor := now < c.refutedUntil || now < e.competition.recentUntil && (e.competition.isDeep || !e.isLossy())
	isCollapsing := e.sizeBias.hasOverflowed(now) && e.GetLossRatio(0) > crowded.collapseLossRatio
	hasCompetitor := e.state == compete || hadCompetitor && !isCollapsing
	if !c.isActive && isLinkKnown && hasSmallShare && !hasCompetitor && e.canGainFromCrowding(now) {
		c.isActive, c.probe = true, queueProbe{followsDrain: true}
		e.drain.startedAt = now
	}
	c.congestedAt = now
}

// getCrowdedFlowCount returns the number of equal shares below one of which the link is crowded.
func (e *Estimator) getCrowdedFlowCount() float64 {
	if e.isLongRoute() {
		return crowded.longRouteFlowCount
	}
	return crowded.flowCount
}

// getMaxCrowdedRate returns the rate above which no link becomes crowded. The floors of controlRate are far
// below it, and its drain finds a TCP flow sooner.
func (e *Estimator) getMaxCrowdedRate(now time.Duration) float64 {
	switch hasOverflowed := e.sizeBias.hasOverflowed(now); {
	case hasOverflowed && e.losesBurstStarts():
		return math.Inf(1)
	case hasOverflowed || e.isLongRoute():
		return crowded.maxRate
	}
	return crowded.maxShortRouteRate
}

// losesBurstStarts reports whether other flows may cause the overflows, since a flow's own spare the first packet of a burst.
// It is false on a long route, where the rules that even out the shares of a policer would prolong each overflow.
func (e *Estimator) losesBurstStarts() bool {
	return !e.isLongRoute() && e.detector.burstStarts.GetRatio(0) > crowded.sharedStartLossRatio
}

func (e *Estimator) isLongRoute() bool { return e.GetRoundTrip() > crowded.longRoundTrip }

// allowsCrowding is false without video, and on a route whose reports are too late for the crowded law.
func (e *Estimator) allowsCrowding() bool {
	return e.demand.EssentialRate > 0 && e.GetRoundTrip()+e.delay.getStandingQueue() < crowded.maxRoundTrip
}

// canGainFromCrowding is true for a call that needs less than getLeastRate keeps, meets a shared overflow or has a long route.
func (e *Estimator) canGainFromCrowding(now time.Duration) bool {
	rate := e.demand.EssentialRate
	return e.allowsCrowding() && (rate < tuned.startRate*tuned.decreaseGain || e.sizeBias.hasOverflowed(now) || e.isLongRoute())
}

// trackCrowding follows each report.
func (e *Estimator) trackCrowding(now, elapsed time.Duration) {
	c, roundCount := &e.crowding, divideDurations(elapsed, e.getLoopDelay())
	if c.meanRate == 0 {
		c.meanRate = e.limit
	}
	c.meanRate += (e.deliveryRate - c.meanRate) * min(2*roundCount, 1)
	isStarved := c.meanRate*crowded.maxFlowCount < e.spacing.backlogged.getLinkRate() && !e.sizeBias.hasOverflowed(now) &&
		e.delay.getExcessQueue() > crowded.target
	if c.isActive && (e.state == drain || isStarved) && !e.isLossy() {
		c.drainRoundCount += roundCount
	} else {
		c.drainRoundCount = max(c.drainRoundCount-roundCount*crowded.drainShare, 0)
	}
	if c.drainRoundCount > crowded.maxDrainRoundCount {
		c.isActive, c.drainRoundCount, c.refutedUntil = false, 0, now+tuned.recoveryTime/4
	}
	hasLargeShare := min(c.meanRate, e.limit)*e.getCrowdedFlowCount()*tuned.sharedRatio > e.spacing.backlogged.getLinkRate()
	mayBePoliced := !e.isLongRoute() && e.sizeBias.hasOverflowedSince(now-crowded.overflowMemoryTime)
	if now-c.congestedAt > tuned.memoryTime+e.getTestTime() && !mayBePoliced || hasLargeShare || !e.allowsCrowding() {
		c.isActive = false
	}
}

func (e *Estimator) isLossy() bool { return e.GetLossRatio(0) > crowded.lossyRatio }

// mayCompete reports whether a drain of a crowded link has failed for long enough. A queue also stays level
// while it overflows, and while calls join, because each takes the queue that it finds for part of its route.
func (e *Estimator) mayCompete(now time.Duration) bool {
	isProven := now < e.competition.recentUntil || now-e.drain.startedAt >= 2*e.getTestTime()
	return !e.crowding.isActive || isProven && !e.isLossy() && !e.sizeBias.hasOverflowed(now)
}

// isHeldByCrowd reports whether a flow well above its essential rate drains in vain, because slower calls aim at queue.
func (e *Estimator) isHeldByCrowd(now, queue time.Duration) bool {
	return e.crowding.isActive && now-e.drain.startedAt > e.getTestTime()/2 && e.competition.recentUntil == 0 &&
		e.drain.rate > e.getEssentialRate()+crowded.surplus/2 && queue < e.getSurplusTarget(crowded.minSurplus)
}

// getEssentialRate returns the rate that the flow keeps while other flows can yield.
func (e *Estimator) getEssentialRate() float64 {
	desiredRate := min(e.demand.MinRate, e.GetLinkRate()/crowded.minRateDivisor)
	return max(e.demand.EssentialRate, desiredRate) * (1 - e.crowding.yieldedShare)
}

// getCrowdedTarget returns the queue at which the limit stays. It falls with the rate above
// the essential one, so the flows of one queue converge on equal parts of what that rate leaves.
func (e *Estimator) getCrowdedTarget() time.Duration {
	surplus := e.limit - e.getEssentialRate()
	if e.demand.MinRate > 0 {
		// A call that also uploads gets a larger part.
		surplus -= min(surplus*crowded.fileShare, crowded.surplus)
	}
	return e.getSurplusTarget(max(surplus, crowded.minSurplus))
}

func (e *Estimator) getSurplusTarget(surplus float64) time.Duration {
	return scaleDuration(crowded.target, math.Pow(crowded.surplus/surplus, crowded.surplusExponent)*
		math.Pow(divideDurations(e.getLoopDelay(), crowded.loopDelay), crowded.loopExponent))
}

// controlCrowdedRate is a proportional-integral controller. The limit integrates the
// queue's distance from its target, and the rate is lower in proportion to the queue.
func (e *Estimator) controlCrowdedRate(now, elapsed, queue, threshold time.Duration) {
	c, loopDelay, target := &e.crowding, e.getLoopDelay(), e.getCrowdedTarget()
	roundCount := divideDurations(elapsed, loopDelay)
	if queue = max(queue, 0); queue > target/2 {
		c.congestedAt = now
	}
	if e.state == startup {
		e.state = steady
	}
	leastGain := e.yieldEssentialRate(now, roundCount, queue, target)
	// A queue that overflows cannot grow, so its loss stands in for its length.
	signal := queue + scaleDuration(min(queue, target), max(e.GetLossRatio(0)-crowded.lossyRatio/2, 0)*crowded.lossGain)
	gain := 1 - crowded.proportionalGain*divideDurations(signal, loopDelay)
	if e.state == drain {
		drainRoundCount := divideDurations(now-e.drain.startedAt, loopDelay)
		target, gain = 0, gain-crowded.drainGain*(1+drainRoundCount)
	}
	if c.probe.trackDelay(now, loopDelay, &e.delay, e.state, e.spacing.isShared()); c.probe.isActive(now) {
		target, gain, leastGain = 0, gain-crowded.probeGain, min(leastGain, tuned.yieldGain)
	}
	growth := max(crowded.integralGain*divideDurations(target-signal, loopDelay), tuned.yieldGain-1)
	if growth > 0 && e.sizeBias.hasOverflowed(now) {
		if growth *= crowded.overflowGrowthScale; !e.spacing.isShared() && !e.isLongRoute() {
			// No queue makes the shares of a policer converge.
			growth += crowded.additiveGrowth / e.limit
		}
	}
	limit := min(e.limit*(1+growth*roundCount), max(e.limit, c.meanRate*crowded.maxLead))
	if queue > threshold {
		// What a long queue delivers is the flow's share, however far the limit is above it.
		limit -= max(limit-c.meanRate/tuned.yieldGain, 0) * min(divideDurations(elapsed, tuned.reactionTime), 1)
	}
	essentialRate := e.getEssentialRate()
	e.setLimit(max(limit, min(essentialRate, e.limit*(1+(crowded.maxLead-1)*roundCount))))
	e.rate = min(max(e.limit*max(gain, crowded.minGain), essentialRate*leastGain, minRate), e.limit)
	e.uncongestedRoundCount, e.congestedRate = 0, c.meanRate
}

// yieldEssentialRate lowers the essential rate while the link is overloaded, and
// restores it afterwards. It returns the part of that rate which may be sent now.
func (e *Estimator) yieldEssentialRate(now time.Duration, roundCount float64, queue, target time.Duration) (gain float64) {
	c := &e.crowding
	overload := divideDurations(queue-crowded.overloadQueue, e.getLoopDelay()) - crowded.overloadLoopShare
	switch {
	case overload > 0:
		c.yieldedShare += (1 - c.yieldedShare) * crowded.integralGain * min(overload, 1) * roundCount
	case e.GetLossRatio(0) > crowded.overloadLossRatio && e.sizeBias.hasOverflowedSince(now-e.getLoopDelay()):
		c.yieldedShare += (1 - c.yieldedShare) * (1 - tuned.yieldGain) * roundCount
	case queue < target:
		c.yieldedShare = max(c.yieldedShare-crowded.restoredShare*roundCount, 0)
	}
	return min(max(1-tuned.sharedRatio*overload, tuned.minDrainGain), 1)
}

// yieldToSharedOverflow lowers the rate above the essential one for the excess evidence of an overflow.
func (e *Estimator) yieldToSharedOverflow(now time.Duration, excess float64) {
	if excess == 0 {
		return
	}
	gain := crowded.overflowGain
	if !e.isLongRoute() {
		excess, gain = min(excess, crowded.maxExcess), crowded.shortRouteOverflowGain
	}
	if e.enterCrowding(now); e.crowding.isActive {
		keptRate := min(e.limit, e.getEssentialRate())
		limit := keptRate + (e.limit-keptRate)*math.Pow(gain, excess)
		e.setLimit(max(limit, min(e.limit, e.crowding.meanRate*tuned.sharedRatio)))
	}
}
