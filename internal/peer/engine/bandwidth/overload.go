package bandwidth

import "time"

const (
	// overloadRateGain times the minimum video rate bounds the estimate of an overloaded
	// link. With the probes, that fits the least usable capacity of 1.5 times the minimum.
	overloadRateGain = 1.25
	// symptomMemory spans the steps of the ladder, whose new estimators show no symptom at first.
	symptomMemory = 4 * time.Second
	// For cautionPeriod after an overload, rates below cautionRateGain times the minimum
	// assume a queue of cautionDepthScale. The usual growth would overflow it again in 2 s.
	cautionPeriod     = time.Minute
	cautionRateGain   = 2.5
	cautionDepthScale = 0.35
	// maxKeyframePacing bounds the time over which a keyframe is spread, so that it causes no stall.
	maxKeyframePacing = 600 * time.Millisecond
)

// caution is what remains of an overload. It passes from one route to the next,
// because all routes of a peer usually share the overloaded link.
type caution struct {
	until, suspectUntil time.Duration
	maxRate             float64
}

// SetVideoFailing states whether video stays stalled on a link that answers probes.
// Together with any symptom of congestion, that is an overload.
func (a *Allocator) SetVideoFailing(now time.Duration, failing bool) {
	if a.hasCongestionSymptom(now) {
		a.caution.suspectUntil = now + symptomMemory
	}
	if a.overloaded = failing && now < a.caution.suspectUntil; !a.overloaded {
		return
	}
	a.caution.until, a.caution.maxRate = now+cautionPeriod, a.minVideoRate*cautionRateGain
	a.setRate(min(a.rate, a.minVideoRate*overloadRateGain))
	a.meanDeliveryRate, a.previousRouteRate = min(a.meanDeliveryRate, a.rate), 0
	a.beforeDrain, a.beforeLossTest = a.controlState, a.controlState
}

// hasCongestionSymptom is false if frames arrive in time, as they do at a stuck decoder.
func (e *Estimator) hasCongestionSymptom(now time.Duration) bool {
	queueDelay := e.delay.queueDelay
	if probed := e.flight.probedRoundTrip; probed > 0 {
		queueDelay = max(queueDelay, e.flight.roundTrip-probed)
	}
	losesPackets := e.loss.isHeavy() || e.flight.getSilence(now) > outageSilence
	// Heavy random loss stalls video at any rate, and a limit would only starve the files.
	return queueDelay > fullQueueDelay || losesPackets && e.loss.randomRatio < heavyLossRatio
}

func (e *Estimator) isCautious() bool {
	return e.flight.reportedAt < e.caution.until && e.rate < e.caution.maxRate
}

func (e *Estimator) getDepthScale() float64 {
	if e.isCautious() {
		return min(e.depthScale, cautionDepthScale)
	}
	return e.depthScale
}

// getCautiousPacingRate returns the rate that frames, parity and retransmissions share.
func (a *Allocator) getCautiousPacingRate() float64 {
	return max(a.getVideoRate()*overloadRateGain, float64(a.keyframeSize)*8/maxKeyframePacing.Seconds())
}
