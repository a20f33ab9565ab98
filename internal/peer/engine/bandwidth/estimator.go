// Package bandwidth estimates the rate that one route carries. It has no I/O, goroutines or clock.
// Rates are in bits per second, and sizes include packet headers.
//
// The rate is the route's measured capacity, corrected so that its queue approaches a target. That
// follows a fluctuating link within one round trip. A limit above it grows only as fast as reports
// can follow, and falls when other flows share the queue or packets overflow it.
// docs/data-plane.md explains the model, and journal/small-controller.md has its measurements.
package bandwidth

import (
	"cmp"
	"math"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// maxStartSize bounds what the start rate sends before the first report can arrive.
	maxStartSize = 33_000
	// minRate keeps enough packets flowing to measure the route.
	minRate    = 24_000
	packetSize = 1200
)

// Estimator holds the congestion state of one route.
type Estimator struct {
	state                     state
	rate, limit               float64
	grantedStartRate, maxRate float64
	// inheritedRate is set by InheritRate, and is 0 from the first measurement.
	inheritedRate float64
	demand        Demand
	// deliveryRate is the mean of recent arrivals, and capacity their rate while the route was busy.
	deliveryRate, capacity       float64
	queueDelay, assumedRoundTrip time.Duration
	// stallTime is how long the newest report has waited for a packet that was due.
	stallTime, reportedAt time.Duration
	// congestedRate is the rate at which the flow last met a shared queue or an overflow, or 0.
	// uncongestedRoundCount loop delays without a queue have followed.
	congestedRate, uncongestedRoundCount float64
	overflows                            overflowMemory
	drain                                drainProgress
	competition                          competition
	crowding                             crowding
	// emptiedAt is when the flow last found no queue of other flows, and longQueueAt one above standingPeriod.
	emptiedAt, longQueueAt time.Duration

	delay    delayFilter
	meter    capacityMeter
	spacing  spacingMeter
	depth    depthMeter
	detector overflowDetector
	sizeBias sizeBiasDetector
	tester   lossTester
	loss     LossCounter
	// retransmissions is nil unless the route is a stream.
	retransmissions *retransmissionFilter
}

// NewEstimator returns the estimator of a new route. If its roundTrip is 0,
// assumedRoundTrip applies until the first measurement, and otherwise a default.
func NewEstimator(now, roundTrip, assumedRoundTrip time.Duration) *Estimator {
	estimator := &Estimator{
		depth: depthMeter{scale: 1}, overflows: overflowMemory{burstScale: 1, growthScale: 1}, assumedRoundTrip: assumedRoundTrip,
		demand: Demand{MaxQueue: tuned.deepQueue},
	}
	if roundTrip > 0 {
		estimator.delay.roundTrip.addLastingValue(now, roundTrip)
	}
	estimator.SetGrant(0, 0)
	return estimator
}

// MarkStream states that TCP repairs the route's losses, which delays the packets behind them.
func (e *Estimator) MarkStream() { e.retransmissions = &retransmissionFilter{} }

// SetGrant applies the rates of a relay's grant. Each may be 0 for its default.
func (e *Estimator) SetGrant(startRate, maxRate float64) {
	e.grantedStartRate, e.maxRate = cmp.Or(startRate, tuned.startRate), cmp.Or(maxRate, math.Inf(1))
	e.setLimit(e.limit)
	if e.reportedAt == 0 {
		e.Restart(0)
	}
}

// Restart follows a time in which the route was not measured.
// It keeps keptShare of the limit, and at least the start rate.
func (e *Estimator) Restart(keptShare float64) {
	startRate := min(e.grantedStartRate, tuned.startRate, e.GetLinkRate(), maxStartSize*8/e.GetRoundTrip().Seconds())
	e.setLimit(max(e.limit*keptShare, startRate, e.getInheritedRate()))
	e.state, e.uncongestedRoundCount, e.demand.MinRate, e.emptiedAt = startup, math.Inf(1), 0, clock.Never
	e.resetMeters()
}

// LowerStartRate reports whether rate is below the usual start rate. It then
// lowers the limit to rate, unless that is the share of a crowded link which the route has measured since its last restart.
func (e *Estimator) LowerStartRate(rate float64) (isLower bool) {
	if isLower = rate < tuned.startRate; isLower && (!e.crowding.isActive || e.state == startup) {
		e.setLimit(min(e.limit, rate))
		e.resetMeters()
	}
	return isLower
}

func (e *Estimator) resetMeters() {
	e.rate, e.capacity, e.drain.rate = e.limit, e.limit, e.limit
	e.crowding.meanRate, e.crowding.yieldedShare = 0, 0
	e.queueDelay, e.meter, e.spacing.recent = 0, capacityMeter{}, spacingMean{}
}

// ShareUplink lowers the rate to the capacity that another route has measured on the same uplink.
func (e *Estimator) ShareUplink(other *Estimator) {
	e.setLimit(min(e.limit, other.capacity))
	if other.GetLinkRate() < slowLinkRate {
		// The capacity bounds the link rate from below, and a restart would return to the start rate.
		e.capacity = min(e.capacity, other.capacity)
	}
	e.spacing.backlogged = other.spacing.backlogged
}

// InheritSharing makes the route as cautious as another one of its uplink, whose other flows, pauses and policer it will meet.
func (e *Estimator) InheritSharing(other *Estimator) {
	e.congestedRate = other.congestedRate
	if other.crowding.isActive {
		e.crowding, e.sizeBias, e.spacing.backlogged = other.crowding, other.sizeBias, other.spacing.backlogged
		e.crowding.probe.forgetDelays()
		e.setLimit(min(e.limit, other.limit))
	}
	// The overflows of a flow that has competed were those of a queue, not of a policer.
	if other.overflows.growthScale < e.overflows.growthScale && other.competition.recentUntil == 0 {
		e.overflows = other.overflows
	}
	e.spacing.intermittentUntil = max(e.spacing.intermittentUntil, other.spacing.intermittentUntil)
	e.spacing.isIntermittent = e.spacing.isIntermittent || other.spacing.isIntermittent
}

// GetRate returns the rate at which the route may be used.
func (e *Estimator) GetRate() float64 { return e.rate }

// GetRoundTrip returns the recent minimum of the round trip.
func (e *Estimator) GetRoundTrip() time.Duration {
	return cmp.Or(e.delay.roundTrip.getValue(), e.assumedRoundTrip, 2*tuned.reactionTime)
}

// IsShared reports whether the route's packets wait for those of other flows, or have at about this rate.
func (e *Estimator) IsShared() bool { return e.spacing.isShared() || e.isNearCongestion() }

// SharesOverflowingQueue reports whether the route shares a short queue that has recently overflowed.
func (e *Estimator) SharesOverflowingQueue() bool {
	return e.IsShared() && e.GetBurstScale() < tuned.scaleGain
}

// AddReturnTime takes a report that left at sentAt and came back on the route itself. It corrects too short a
// round trip, which HandleReport cannot measure if copies on a faster route bring every arrival first.
func (e *Estimator) AddReturnTime(now, sentAt time.Duration) {
	if roundTrip := now - e.GetPassedTime(sentAt); roundTrip > e.GetRoundTrip() {
		e.delay.roundTrip.addLastingValue(now, roundTrip)
	}
}

// IsIntermittent reports whether the link delivers in irregular batches, as a fading radio link does.
func (e *Estimator) IsIntermittent() bool { return e.spacing.isIntermittent }

// GetCapacity returns the rate at which packets have recently arrived while the route had any to carry.
func (e *Estimator) GetCapacity() float64 { return e.capacity }

// GetLinkRate returns what the link carries for all flows together. It is infinite until that is known.
func (e *Estimator) GetLinkRate() float64 {
	if e.spacing.recent.burstSize < packetSize/4 && e.state == drain {
		// No burst has arrived lately, but the queue shows what passes.
		return e.capacity
	}
	return max(min(e.spacing.backlogged.getLinkRate(), e.spacing.recent.getLinkRate()), e.capacity)
}

// GetPacketTime returns how long a full packet takes at the measured capacity.
func (e *Estimator) GetPacketTime() time.Duration { return GetSendDuration(packetSize, e.capacity) }

// GetPassedTime returns when a packet was sent that arrives, without a queue, at arrivedAt on the receiver's clock.
func (e *Estimator) GetPassedTime(arrivedAt time.Duration) time.Duration {
	return arrivedAt - e.delay.base.getValue()
}

// GetQueueDelay returns how long a packet that was sent with the newest report is expected
// to queue. It omits the queue of the flows with which the route competes.
func (e *Estimator) GetQueueDelay() time.Duration { return max(e.queueDelay-e.getCompetingQueue(), 0) }

func (e *Estimator) getCompetingQueue() time.Duration {
	if e.state != compete {
		return 0
	}
	return e.GetStandingQueue()
}

// GetStandingQueue returns the least time that the newest packets have queued.
func (e *Estimator) GetStandingQueue() time.Duration { return e.delay.getStandingQueue() }

// GetReturnQueue returns how long the newest report has queued.
func (e *Estimator) GetReturnQueue() time.Duration { return e.delay.getReturnQueue() }

// GetLossRatio returns the recent share of lost packets. With few of them it approaches assumedRatio.
func (e *Estimator) GetLossRatio(assumedRatio float64) float64 {
	return e.loss.GetRatio(assumedRatio)
}

// GetBurstScale returns the share of the usual burst size that fits the route's queue.
// A short queue that has also overflowed needs much smaller bursts, because those of several flows collide in it.
func (e *Estimator) GetBurstScale() float64 {
	return min(e.depth.scale*max(e.depth.scale, e.overflows.burstScale), e.overflows.burstScale)
}

// GetWindow returns how many bytes may be in flight, which bounds the queue when reports stop.
func (e *Estimator) GetWindow() float64 {
	margin := min(tuned.reactionTime, tuned.standingPeriod/2+e.demand.MaxQueue) + e.delay.getJitter() + e.getCompetingQueue()
	return GetSendSize(e.GetRoundTrip()+margin+scaleDuration(e.getThreshold(), tuned.targetGain), e.rate)
}

// HandleReport updates the estimate. Reports must be passed in the order in which they were sent.
func (e *Estimator) HandleReport(now time.Duration, report *Report) {
	elapsed := min(now-e.reportedAt, e.getLoopDelay())
	e.reportedAt = now
	e.setDemand(report.Demand)
	if len(report.Samples) > 0 {
		e.addSamples(now, report)
	}
	e.loss.AddCounts(now, report.PacketCount, report.LostCount)
	if !e.meter.hasSample() {
		return
	}
	e.respondToLoss(now, elapsed, report)
	e.controlRate(now, elapsed, e.predictQueue(now, report))
}

// setDemand gives traffic that starts its minimum rate at once, to which a shared link would take long to grow.
func (e *Estimator) setDemand(demand Demand) {
	addedRate := demand.MinRate - e.demand.MinRate
	if addedRate > 0 && e.limit >= tuned.startRate*tuned.decreaseGain {
		e.setLimit(max(e.limit, min(e.limit+addedRate, demand.MinRate)))
		e.drain.rate = max(e.drain.rate, min(e.limit, demand.MinRate))
	}
	e.demand = demand
}

// predictQueue sets queueDelay. It returns the capacity, including the time in which a due packet has not arrived.
func (e *Estimator) predictQueue(now time.Duration, report *Report) float64 {
	passedAt := e.GetPassedTime(report.SentAt)
	var stallTime time.Duration
	if report.InFlightSize > 0 {
		stallTime = min(min(passedAt, now)-report.InFlightSince, report.SentAt-e.meter.arrivedAt)
	}
	if e.retransmissions != nil {
		heldTime := min(max(stallTime, 0), e.GetRoundTrip()+tuned.reactionTime)
		stallTime, passedAt = stallTime-heldTime, passedAt-heldTime
	}
	e.stallTime = stallTime
	_, capacity := e.meter.getRates(stallTime, e.limit)
	capacity = min(capacity, e.spacing.getMaxCapacity())
	e.queueDelay = max(GetSendDuration(float64(report.InFlightSize), capacity)-max(now-passedAt, 0), stallTime, 0)
	return capacity
}

func (e *Estimator) addSamples(now time.Duration, report *Report) {
	if e.retransmissions != nil {
		e.retransmissions.correctSamples(report.Samples, e.GetRoundTrip()+tuned.reactionTime)
	}
	for _, sample := range report.Samples {
		e.delay.addDelay(sample.SentAt, sample.ArrivedAt-sample.SentAt)
	}
	newest := report.Samples[len(report.Samples)-1]
	roundTrip := max(now-newest.SentAt-(report.SentAt-newest.ArrivedAt), time.Microsecond)
	if report.IsRoundTrip {
		e.delay.addRoundTrip(now, roundTrip)
	} else {
		// Too low an assumption would keep the route overdue at both peers, so that no report ever returned on it.
		e.assumedRoundTrip = max(e.assumedRoundTrip, roundTrip-(e.delay.newest-e.delay.base.getValue()))
	}
	if report.PrecedesPayload {
		return
	}
	e.meter.setRate(e.limit)
	e.inheritedRate = 0
	baseDelay, jitter := e.delay.base.getValue(), e.delay.getJitter()
	for _, sample := range report.Samples {
		sample.SkippedSize = e.spacing.limitSkippedSize(sample, sample.ArrivedAt-e.meter.arrivedAt)
		packet := e.meter.addSample(sample, sample.SentAt+baseDelay, jitter, e.capacity, e.spacing.recent.getLinkRate())
		e.spacing.addPacket(now, packet, jitter, e.deliveryRate)
	}
	e.deliveryRate, e.capacity = e.meter.getRates(0, e.limit)
	e.capacity = min(e.capacity, e.spacing.getMaxCapacity())
	if e.delay.packetTime = 0; !e.spacing.isIntermittent {
		e.delay.packetTime = GetSendDuration(packetSize, e.spacing.backlogged.getLinkRate())
	}
}

func (e *Estimator) getLoopDelay() time.Duration {
	return e.GetRoundTrip() + max(tuned.reactionTime, e.delay.getReturnQueue())
}
