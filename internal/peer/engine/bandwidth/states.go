package bandwidth

import (
	"math"
	"time"
)

// state is what the estimator does about the route's queue.
type state uint8

const (
	// startup raises the limit as fast as reports can follow, until the first congestion.
	startup state = iota
	// steady raises the limit, and aims at a short queue.
	steady
	// drain aims at an empty queue, and lowers the limit if other flows share it.
	drain
	// compete follows a drain that has failed, and keeps a share of the link despite the queue.
	compete
)

// drainProgress describes the present drain, or in another state the next one.
type drainProgress struct {
	// rate is what the flow could claim before it, and deliveryRate what it delivered when it started.
	rate, deliveryRate float64
	// The queue has last changed noticeably at changedAt, to queue.
	startedAt, changedAt, queue time.Duration
}

// competition describes the present or the last time in the state compete. Its delays are one-way delays.
type competition struct {
	// emptyDelay is the base delay without the other flows' queue. A delay above toleratedDelay starts another drain.
	emptyDelay, toleratedDelay time.Duration
	// meanDelay is the mean of the standing delay over the last loop delay.
	meanDelay time.Duration
	// recentUntil is when it no longer explains a queue.
	recentUntil time.Duration
	// isDeep is true if the queue has exceeded reactionTime.
	isDeep bool
}

// advanceState applies the transitions that the queue causes.
func (e *Estimator) advanceState(now, elapsed, queue, threshold time.Duration) {
	// A shared queue must empty further, or each small drain would succeed beside a flow that grows slowly.
	isEmpty := queue < threshold/4 || queue < threshold/2 && !e.spacing.isShared()
	if isEmpty || !e.spacing.isShared() || e.state == compete {
		e.emptiedAt = now
	}
	switch e.state {
	case startup, steady:
		// A flow that has only started, or has skipped frames, has delivered less than its share.
		e.drain.rate = max(e.deliveryRate, min(e.limit, max(tuned.startRate, e.demand.MinRate), e.GetLinkRate()))
		if e.crowding.isActive {
			e.drain.rate = min(e.limit, e.crowding.meanRate)
		}
		// A queue that never empties would become part of the base delay, however long it grew.
		if queue > threshold || now-e.emptiedAt > e.getTestTime() {
			e.startDrain(now, queue)
		}
	case drain:
		e.observeDrain(now, elapsed, queue)
		if isEmpty || e.isHeldByCrowd(now, queue) {
			e.state, e.emptiedAt = steady, now
		} else if e.hasDrainFailed(now, queue) && e.mayCompete(now) {
			e.startCompeting(now)
		}
	case compete:
		e.competition.lowerTolerance(now, elapsed, &e.delay)
		if e.competition.toleratedDelay < e.delay.base.getValue()+threshold {
			e.state = steady
		} else if e.delay.base.getValue()+queue > e.competition.toleratedDelay {
			e.drain.rate = e.deliveryRate
			e.startDrain(now, queue)
		}
	}
}

// getTestTime returns the time in which flows that respond to delay all meet a queue and drain it.
func (e *Estimator) getTestTime() time.Duration {
	return scaleDuration(e.getLoopDelay(), 2*tuned.additiveRoundCount)
}

func (e *Estimator) startDrain(now, queue time.Duration) {
	e.state, e.drain = drain, drainProgress{rate: e.drain.rate, deliveryRate: e.deliveryRate, startedAt: now, changedAt: now, queue: queue}
}

func (e *Estimator) observeDrain(now, elapsed, queue time.Duration) {
	e.drain.rate = min(e.drain.rate, e.GetLinkRate())
	// Speech may leave a narrow link too little to drain its queue within memoryTime.
	if now-e.drain.startedAt < tuned.recoveryTime/4 && !e.isShortRelayQueue(queue) {
		e.delay.postponeAging(elapsed)
	}
	step := 3 * tuned.visibleQueue
	hasChanged := queue < e.drain.queue-min(queue/3, step) || queue > e.drain.queue+step+e.delay.getJitter()
	// The queue of a link that has paused only looks constant, because no arrival updates it.
	if hasChanged || !e.spacing.isShared() || e.stallTime > 2*tuned.capacityPeriod {
		e.drain.changedAt, e.drain.queue = now, queue
	}
}

// hasDrainFailed reports whether the flow has lowered its rate without an effect on the queue. Many calls in one
// short queue can look like that, and would collapse if they competed. A short or lossy queue needs more proof.
func (e *Estimator) hasDrainFailed(now, queue time.Duration) bool {
	if now-e.drain.changedAt < 2*tuned.capacityPeriod+e.GetRoundTrip() || e.meter.sentAt <= e.drain.changedAt ||
		e.deliveryRate > e.drain.rate*tuned.decreaseGain+minRate {
		return false
	}
	// The long mean of an intermittent link keeps the link's rate from before a lasting fall.
	if !e.spacing.recent.isShareBelow(tuned.sharedRatio) {
		return false
	}
	depth, runRatio := divideDurations(queue, tuned.standingPeriod), e.tester.runs.GetRatio(0)
	if e.isShortRelayQueue(queue) || depth < 1 && runRatio > tuned.toleratedRunRatio/2 {
		return false
	}
	return runRatio < e.tester.randomRatio+tuned.toleratedRunRatio*(2+depth/2) &&
		(now < e.competition.recentUntil || now-e.drain.startedAt > scaleDuration(e.getTestTime(), min(2/depth, 1)))
}

// isShortRelayQueue reports whether queue is too short to compete for on a relayed route.
// If it is really a longer route, only the aging of the base delay ends its drain.
func (e *Estimator) isShortRelayQueue(queue time.Duration) bool {
	return queue < tuned.standingPeriod && !math.IsInf(e.maxRate, 1)
}

// startCompeting counts the present queue as part of the route, which it is after a change of the route.
func (e *Estimator) startCompeting(now time.Duration) {
	baseDelay := e.delay.base.getValue()
	if now >= e.competition.recentUntil {
		e.competition.emptyDelay = baseDelay
	}
	e.competition.emptyDelay = min(e.competition.emptyDelay, baseDelay)
	// A flow with a fixed window yields a share of the link only if its round trip grows. Any
	// further margin would let flows that compete only with each other build a queue in large steps.
	addedQueue := scaleDuration(e.delay.newestRoundTrip, tuned.competingShare)
	e.competition.toleratedDelay = baseDelay + e.depth.getPeak(0) + addedQueue
	e.competition.meanDelay = e.delay.standing.getValue()
	e.competition.isDeep = baseDelay+e.depth.getPeak(0) > e.competition.emptyDelay+tuned.reactionTime
	e.state, e.crowding.isActive = compete, false
	e.delay.acceptQueue()
	e.setLimit(e.drain.rate)
	e.resetMeters()
}

// lowerTolerance moves toleratedDelay toward the base delay. Flows that compete
// only with each other follow it down to an empty queue.
func (c *competition) lowerTolerance(now, elapsed time.Duration, delay *delayFilter) {
	baseDelay, decayTime := delay.base.getValue(), tuned.recoveryTime/4
	c.recentUntil = now + tuned.memoryTime
	// Flows that respond to delay empty their queue often. One that slows down only
	// for loss empties a short queue at times, but a deep one only when it has ended.
	switch queue := baseDelay + delay.getExcessQueue() - c.emptyDelay; {
	case c.isDeep && queue < 3*tuned.visibleQueue:
		decayTime = 2 * tuned.capacityPeriod
		if c.toleratedDelay < c.emptyDelay+tuned.reactionTime {
			c.recentUntil, c.toleratedDelay = now, baseDelay
		}
	case queue < tuned.visibleQueue:
		decayTime = tuned.memoryTime / 3
	}
	c.toleratedDelay -= scaleDuration(c.toleratedDelay-baseDelay, min(divideDurations(elapsed, decayTime), 1))
}
