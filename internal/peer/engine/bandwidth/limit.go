package bandwidth

import (
	"math"
	"time"
)

// Control of the limit.
const (
	// After a drain, the limit grows by baseGrowth plus additiveGrowth in
	// each loop delay. From cautiousLoopCount on, the growth doubles in each.
	baseGrowth        = 0.03
	additiveGrowth    = 8000
	cautiousLoopCount = 3
	// sharedGrowth replaces baseGrowth, and does not double, until the route has
	// delivered probedGain times the rate at which it last met a shared queue.
	sharedGrowth = 0.015
	probedGain   = 1.1
	// overshootBudget is the queue that growth may add before a report shows it. It allows at least minHeadroom.
	overshootBudget = 200 * time.Millisecond
	minHeadroom     = 0.25
	// A shared queue lowers the limit to sharedGain of the delivery rate. One
	// drain, or one verdict of excessive loss, leaves decreaseGain of the rate before it.
	sharedGain   = 0.9
	decreaseGain = 0.65
	// A flow with files keeps protectedGain of its rate up to protectedRate, so that faster flows yield instead.
	protectedGain = 0.95
	// After lossFreeTime without loss on an unshared link, the scales that loss has lowered recover faster.
	lossFreeTime         = 2 * time.Second
	lossFreeRecoveryGain = 20
	// minDrainableQueue is the least standing queue whose overflow is left to a drain. A policer's is shorter.
	minDrainableQueue = 50 * time.Millisecond
)

// setTraffic gives a file that starts or resumes its reserved rate, to which a shared link would take long to grow.
func (e *Estimator) setTraffic(report *Report) {
	if report.HasFiles && !e.hasFiles && report.Traffic != Files && e.limit >= maxStartRate*decreaseGain {
		e.setLimit(max(e.limit, min(e.limit+ReservedFileRate, protectedRate)))
		e.undrainedRate = max(e.undrainedRate, min(e.limit, protectedRate))
	}
	e.traffic, e.hasFiles = report.Traffic, report.HasFiles
}

func (e *Estimator) respondToLoss(now, elapsed time.Duration, report *Report) {
	queue := e.delay.getExcessQueue()
	if report.LostCount > 0 {
		e.lostAt = now
	} else if now-e.lostAt > lossFreeTime && !e.IsShared() {
		elapsed *= lossFreeRecoveryGain
	}
	e.depth.addReport(now, elapsed, report, &e.delay)
	e.loss.maxRandomRatio = e.depth.getMaxRandomRatio()
	if e.foreign.isCompeting() && e.sharing.backlogged.isShareBelow(backloggedSharedRatio) {
		// The base delay includes a foreign queue, so its overflow looks like loss without a queue.
		e.loss.maxRandomRatio = min(e.loss.maxRandomRatio, e.loss.randomRatio)
	}
	switch e.loss.addReport(now, elapsed, report, queue) {
	case lossExcessive:
		gain := decreaseGain
		if e.isUnsharedFile() && queue > visibleQueue && e.GetStandingQueue() > minDrainableQueue {
			// The delivery rate behind the flow's own queue is the capacity, and respondToDelay drains that queue.
			gain = 1
		}
		e.setLimit(min(e.limit, e.deliveryRate) * gain)
		e.depth.multiplyScale(decreaseGain, e.delay.getJitter())
		e.calmLoopCount = 0
	case lossRandom:
		e.depth.multiplyScale(1/(decreaseGain*decreaseGain), e.delay.getJitter())
		e.calmLoopCount = math.Inf(1)
	case lossExpected:
	}
}

// lowerLimit yields to the other flows of a queue that is draining.
func (e *Estimator) lowerLimit(elapsed, queue time.Duration) {
	share := max(e.deliveryRate*sharedGain, e.undrainedRate*decreaseGain)
	if e.hasFileBesideMedia() && queue < e.getLoopDelay() && !e.loss.isOverflowing() {
		share = max(share, min(e.undrainedRate*protectedGain, protectedRate))
	}
	e.setLimit(e.limit - max(e.limit-share, 0)*min(divideDurations(elapsed, reactionTime), 1))
	e.calmLoopCount, e.sharedLimit = 0, e.undrainedRate
	if e.sharing.isIntermittent && e.sharing.unspacedRatio > minUnspacedRatio {
		// Whole bursts cannot show other flows, and a fade is the likelier cause.
		e.calmLoopCount = cautiousLoopCount
	}
}

// restoreLimit undoes a drain without effect. Media beside other flows keep one decrease, in case those are calls too.
func (e *Estimator) restoreLimit() {
	limit := e.undrainedRate
	if e.traffic != Files && e.sharing.backlogged.isShareBelow(competingShare) {
		limit *= decreaseGain
	}
	e.setLimit(limit)
	e.Restart(1)
}

// raiseLimit lets the limit grow, but never far above what the route has shown.
func (e *Estimator) raiseLimit(elapsed time.Duration, isCalm bool) {
	loopCount := divideDurations(elapsed, e.getLoopDelay())
	if isCalm {
		e.calmLoopCount += loopCount
	}
	// Growth is slow where the flow has met others before, or begins to meet them.
	if e.isNearShare() || !isCalm && e.sharing.isShared() {
		e.calmLoopCount = min(e.calmLoopCount, cautiousLoopCount)
	}
	headroom := min(max(divideDurations(overshootBudget, e.getLoopDelay()), minHeadroom), 1) * e.depth.scale
	growth := (baseGrowth + additiveGrowth/e.limit) * math.Exp2(max(e.calmLoopCount-cautiousLoopCount, 0))
	if e.isNearShare() {
		growth = sharedGrowth + additiveGrowth/e.limit
	}
	if e.traffic == Files && e.foreign.isCompeting() && e.sharing.backlogged.isShareBelow(competingShare*sharedGain) {
		growth = max(growth, competingGrowth)
	}
	growth = min(growth, max(headroom*e.depth.scale, baseGrowth), e.loss.burstScale)
	ceiling := max(e.deliveryRate*(1+headroom), min(e.capacity, 2*e.deliveryRate), e.capacity/2)
	e.setLimit(max(e.limit, min(e.limit*(1+growth*loopCount), ceiling)))
}

// isNearShare reports whether the flow is near the rate at which it last met a shared queue.
// The capacity of an intermittent link has changed since then.
func (e *Estimator) isNearShare() bool {
	return !e.sharing.isIntermittent &&
		e.limit > e.sharedLimit*decreaseGain && e.deliveryRate < e.sharedLimit*probedGain
}

func (e *Estimator) setLimit(limit float64) {
	e.limit = max(min(limit, e.maxRate), minRate)
	e.rate = min(e.rate, e.limit)
}
