package bandwidth

import (
	"math"
	"time"
)

// Control of the queue.
const (
	// The standing queue that starts a drain is minThreshold, one packet, and scaledThreshold at maxStartRate.
	// The last falls with the square root of the rate, so that the fastest flow on a shared link yields first.
	minThreshold    = 10 * time.Millisecond
	scaledThreshold = 40 * time.Millisecond
	// noiseGain times the delay noise is added for a file that is alone on a fluctuating link.
	noiseGain = 8
	// The rate aims at targetGain times the threshold, and during a drain at drainTargetGain times it.
	targetGain      = 1.3
	drainTargetGain = -0.5
	// minDrainGain is the least share of the capacity that is sent.
	minDrainGain = 0.3
	// reactionTime, plus the round trip, is the loop delay: the time from a change of rate to its measured effect.
	reactionTime = 150 * time.Millisecond
)

// messageScale keeps a message within about 60 ms of the route's own delay.
const messageScale = 0.2

// predictQueue sets queueDelay. It returns the capacity, including the time in which a due packet has not arrived.
func (e *Estimator) predictQueue(now time.Duration, report *Report) float64 {
	passedAt := e.GetPassedTime(report.SentAt)
	var stallTime time.Duration
	if report.InFlightSize > 0 {
		stallTime = min(min(passedAt, now)-report.InFlightSince, report.SentAt-e.meter.arrivedAt)
	}
	if e.retransmissions != nil {
		heldTime := min(max(stallTime, 0), e.GetRoundTrip()+reactionTime)
		stallTime, passedAt = stallTime-heldTime, passedAt-heldTime
	}
	e.stallTime = stallTime
	_, capacity := e.meter.getRates(stallTime, e.limit)
	e.queueDelay = max(GetSendDuration(float64(report.InFlightSize), capacity)-max(now-passedAt, 0), stallTime, 0)
	return capacity
}

// respondToDelay updates the limit, and returns the queue to aim at. All flows of a link drain
// its queue together, so that each of them sees the route's own delay.
func (e *Estimator) respondToDelay(now, elapsed time.Duration, report *Report) time.Duration {
	queue, threshold := e.delay.getExcessQueue(), e.getThreshold()
	if !e.isDraining {
		e.drainedAt = now
		// A flow that has only started, or has skipped frames, has delivered less than its share.
		e.undrainedRate = max(e.deliveryRate, min(e.limit, maxStartRate))
		if e.hasFileBesideMedia() {
			e.undrainedRate = max(e.undrainedRate, min(e.limit, protectedRate))
		}
	}
	e.isDraining = queue > threshold || e.isDraining && queue > threshold/2
	isYielding := e.isDraining && e.sharing.isShared()
	isForeign := e.detectForeignQueue(now, elapsed, report, isYielding)
	switch {
	case !e.isDraining:
		e.raiseLimit(elapsed, queue < threshold/2)
		return scaleDuration(threshold, targetGain)
	case e.isUnsharedFile() && e.sharing.isIntermittent:
		// Each rise of such a link's capacity empties the queue, and a drain would leave the link idle.
		return threshold
	case !isYielding:
		return scaleDuration(threshold, drainTargetGain)
	case isForeign:
		e.foreign.acceptQueue(&e.delay)
		e.restoreLimit()
		return threshold
	}
	e.lowerLimit(elapsed, queue)
	return scaleDuration(threshold, drainTargetGain) - max(queue-e.queueDelay, 0)
}

// detectForeignQueue reports whether the present drain has lowered the rate without an effect on the queue.
func (e *Estimator) detectForeignQueue(now, elapsed time.Duration, report *Report, isYielding bool) bool {
	// A full relay, or a site's videos in a short queue, may be slow to drain, and must not count as competitors.
	mayBeForeign := e.delay.getExcessQueue() >= minForeignQueue || e.traffic == Files && !e.isRelayed()
	// The queue of a link that has paused only looks flat, because no arrival updates it.
	mayBeForeign = mayBeForeign && e.stallTime < flatTime
	isOverflowing := report.LostCount > 0 && e.loss.isOverflowing()
	isFlat := e.foreign.observeQueue(now, elapsed, &e.delay, isYielding && mayBeForeign && !isOverflowing)
	// A loss-based flow does empty a short queue after each loss, and a file must keep competing there.
	if e.traffic != Files || e.depth.getPeak(0) > deepQueue/2 {
		e.foreign.detectEmptyQueue(elapsed, &e.delay)
	}
	drainedRate := e.undrainedRate*minDrainGain + minRate
	// The ordinary drains of a slow flow among many would pass this test.
	if e.traffic == Files && e.undrainedRate > 2*protectedRate || e.foreign.isCompeting() {
		drainedRate = max(drainedRate, e.undrainedRate*shortDrainGain)
	}
	return isFlat && e.deliveryRate < drainedRate
}

// getThreshold returns the queue that starts a drain. A full relay's queue is too short for the
// usual one, so its flows above protectedRate yield before they have seen it overflow.
func (e *Estimator) getThreshold() time.Duration {
	threshold := minThreshold + GetSendDuration(packetSize, e.undrainedRate) +
		scaleDuration(scaledThreshold, min(math.Sqrt(maxStartRate/e.undrainedRate), 2))
	if e.isUnsharedFile() {
		threshold += noiseGain * e.delay.noise
	}
	if e.isRelayed() && e.reportedAt < e.relay.fullUntil && e.sharing.isShared() {
		slowness := protectedRate / e.undrainedRate
		threshold = scaleDuration(threshold, min(max(slowness*slowness, minDepthScale), 1))
	}
	if e.sharing.backlogged.isShareBelow(competingShare) {
		threshold = e.foreign.raiseThreshold(threshold, e.traffic)
	}
	return scaleDuration(threshold, e.getQueueScale())
}

func (e *Estimator) getQueueScale() float64 {
	if e.traffic == Messages && !e.sharing.isShared() {
		return min(e.depth.scale, messageScale)
	}
	return e.depth.scale
}

// getJitterAllowance returns the part of queueDelay that is attributed to jitter. On a fast route, jitter counts as
// busy time and getJitter underestimates it, so with a lowered threshold the rate would stay below the capacity.
func (e *Estimator) getJitterAllowance() time.Duration {
	jitter := e.delay.getJitter()
	if !e.isUnsharedFile() {
		return jitter
	}
	return jitter + scaleDuration(min(2*jitter, standingPeriod), 1-e.depth.scale)
}

// getLeastRate lets a slow flow keep half of its frames while faster ones drain the queue that they have built.
func (e *Estimator) getLeastRate(now time.Duration) float64 {
	if e.sharing.isShared() && now-e.drainedAt < cautiousLoopCount*e.getLoopDelay() &&
		max(e.queueDelay, e.GetStandingQueue()) < e.getLoopDelay() && !e.loss.isOverflowing() {
		return maxStartRate * decreaseGain
	}
	return minRate
}
