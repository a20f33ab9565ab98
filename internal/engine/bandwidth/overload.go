package bandwidth

import "time"

const (
	// overloadRateGain times the minimum video rate bounds the estimate of an overloaded
	// link. With the probes, that fits the least usable capacity of 1.5 times the minimum.
	overloadRateGain = 1.25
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
	until   time.Duration
	maxRate float64
}

// SetOverloaded states whether the link is overloaded, whatever the reports show.
func (a *Allocator) SetOverloaded(now time.Duration, overloaded bool) {
	if a.overloaded = overloaded; !overloaded {
		return
	}
	a.caution = caution{until: now + cautionPeriod, maxRate: a.minVideoRate * cautionRateGain}
	a.setRate(min(a.rate, a.minVideoRate*overloadRateGain))
	a.meanDeliveryRate, a.previousRouteRate = min(a.meanDeliveryRate, a.rate), 0
	a.beforeDrain, a.beforeLossTest = a.controlState, a.controlState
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
