// Package bandwidth estimates the rate that one route carries. It has no I/O, goroutines or clock.
// Rates are in bits per second, and sizes include packet headers.
//
// The rate is the route's measured capacity, corrected so that its queue approaches a target. That
// follows a fluctuating link within one round trip. A limit above it grows only as fast as reports
// can follow, and falls when other flows share the queue, so that the shares converge.
// The measurements behind the constants are in journal/route-estimator.md.
package bandwidth

import (
	"cmp"
	"math"
	"time"
)

// Rates and sizes.
const (
	// maxStartRate carries video at a usual minimum bitrate and fits a link of 0.5 Mbit/s.
	// A relay can only lower it, because its headroom says nothing about the site's link.
	maxStartRate = 400_000
	// ReservedFileRate completes a chunk in about 3 s. Video above its minimum bitrate leaves it to files.
	ReservedFileRate = 180_000
	// protectedRate carries video at a usual minimum bitrate, and ReservedFileRate.
	protectedRate = 510_000
	// maxStartSize bounds what the start rate sends before the first report can arrive.
	maxStartSize = 33_000
	// minRate keeps enough packets flowing to measure the route.
	minRate    = 24_000
	packetSize = 1200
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
	// minDrainableQueue is the least standing queue whose overflow is left to a drain. A policer's is shorter.
	minDrainableQueue = 50 * time.Millisecond
)

// Sample is the arrival of one packet.
type Sample struct {
	// SentAt is on the sender's clock, and ArrivedAt on the receiver's.
	SentAt, ArrivedAt time.Duration
	// SkippedSize is that of the packets since the previous sample, which were lost or have no arrival time.
	Size, SkippedSize int
}

// Traffic is the most urgent kind of payload on a route. It selects how much queue is worth a higher rate.
type Traffic uint8

// Kinds of traffic.
const (
	Files Traffic = iota
	Media
	Messages
)

// Report is what one report adds to the knowledge about a route.
type Report struct {
	// SentAt is on the receiver's clock.
	SentAt time.Duration
	// Samples is in sending order.
	Samples []Sample
	// IsRoundTrip is true if the report came back on the route that it describes.
	IsRoundTrip bool
	// PrecedesPayload is true if Samples are the probes of a route that was idle.
	// They may have waited behind the packets of another route, so they say nothing about the rate.
	PrecedesPayload bool
	// PacketCount is the number of packets newly known to be received or lost.
	PacketCount, LostCount int
	// InFlightSize counts the packets behind the newest that has arrived. The first of them left at InFlightSince.
	InFlightSize  int
	InFlightSince time.Duration
	Traffic       Traffic
	// HasFiles is true if the route carries files, alone or beside more urgent traffic.
	HasFiles bool
}

// Estimator holds the congestion state of one route.
type Estimator struct {
	rate, limit               float64
	grantedStartRate, maxRate float64
	// deliveryRate is the mean of recent arrivals, and capacity their rate while the route was busy.
	// undrainedRate is the delivery rate before the present drain.
	deliveryRate, capacity, undrainedRate float64
	queueDelay, assumedRoundTrip          time.Duration
	isDraining                            bool
	// stallTime is how long the newest report has waited for a packet that was due.
	stallTime time.Duration
	// calmLoopCount is the number of loop delays without a queue since the last congestion.
	calmLoopCount float64
	// sharedLimit is the rate at which the flow last met a shared queue, or 0.
	sharedLimit float64
	// drainedAt is the start of the present drain.
	drainedAt  time.Duration
	traffic    Traffic
	hasFiles   bool
	reportedAt time.Duration

	delay   delayFilter
	meter   capacityMeter
	sharing sharingDetector
	depth   depthMeter
	loss    lossClassifier
	foreign foreignQueueDetector
	pause   pauseDetector
	// retransmissions is nil unless the route is a stream.
	retransmissions *retransmissionFilter
}

// NewEstimator returns the estimator of a new route. If its roundTrip is 0,
// assumedRoundTrip applies until the first measurement, and otherwise a default.
func NewEstimator(now, roundTrip, assumedRoundTrip time.Duration) *Estimator {
	estimator := &Estimator{
		depth: depthMeter{scale: 1}, loss: lossClassifier{burstScale: 1}, assumedRoundTrip: assumedRoundTrip,
	}
	if roundTrip > 0 {
		estimator.delay.roundTrip.addValue(now, basePeriod, roundTrip)
	}
	estimator.SetGrant(0, 0)
	return estimator
}

// MarkStream states that TCP repairs the route's losses, which delays the packets behind them.
func (e *Estimator) MarkStream() { e.retransmissions = &retransmissionFilter{} }

// SetGrant applies the rates of a relay's grant. Each may be 0 for its default.
func (e *Estimator) SetGrant(startRate, maxRate float64) {
	e.grantedStartRate, e.maxRate = cmp.Or(startRate, maxStartRate), cmp.Or(maxRate, math.Inf(1))
	e.setLimit(e.limit)
	if e.reportedAt == 0 {
		e.Restart(0)
	}
}

// Restart follows a time in which the route was not measured.
// It keeps keptShare of the limit, and at least the start rate.
func (e *Estimator) Restart(keptShare float64) {
	startRate := min(e.grantedStartRate, maxStartRate, maxStartSize*8/e.GetRoundTrip().Seconds())
	e.setLimit(max(e.limit*keptShare, startRate))
	e.rate, e.capacity, e.undrainedRate = e.limit, e.limit, e.limit
	e.queueDelay, e.isDraining = 0, false
	e.calmLoopCount = math.Inf(1)
	e.meter, e.sharing.recent, e.hasFiles = capacityMeter{}, spacingMeter{}, false
}

// ShareUplink lowers the rate to the capacity that another route has measured on the same uplink.
func (e *Estimator) ShareUplink(other *Estimator) { e.setLimit(min(e.limit, other.capacity)) }

// InheritSharing makes the route as cautious as another one of its uplink, whose other flows it will meet.
func (e *Estimator) InheritSharing(other *Estimator) { e.sharedLimit = other.sharedLimit }

// GetRate returns the rate at which the route may be used.
func (e *Estimator) GetRate() float64 { return e.rate }

// GetRoundTrip returns the recent minimum of the round trip.
func (e *Estimator) GetRoundTrip() time.Duration {
	return cmp.Or(e.delay.roundTrip.getValue(), e.assumedRoundTrip, 2*reactionTime)
}

// IsShared reports whether the route's packets wait for those of other flows, or have at about this rate.
func (e *Estimator) IsShared() bool { return e.sharing.isShared() || e.isNearShare() }

// IsIntermittent reports whether the link delivers in irregular batches, as a fading radio link does.
func (e *Estimator) IsIntermittent() bool { return e.sharing.isIntermittent }

// GetCapacity returns the rate at which packets have recently arrived while the route had any to carry.
func (e *Estimator) GetCapacity() float64 { return e.capacity }

// GetPacketTime returns how long a full packet takes at the measured capacity.
func (e *Estimator) GetPacketTime() time.Duration { return GetSendDuration(packetSize, e.capacity) }

// GetPassedTime returns when a packet was sent that arrives, without a queue, at arrivedAt on the receiver's clock.
func (e *Estimator) GetPassedTime(arrivedAt time.Duration) time.Duration {
	return arrivedAt - e.delay.base.getValue()
}

// GetQueueDelay returns how long a packet that was sent with the newest report is expected to queue.
func (e *Estimator) GetQueueDelay() time.Duration { return e.queueDelay }

// GetStandingQueue returns the least time that the newest packets have queued.
func (e *Estimator) GetStandingQueue() time.Duration { return e.delay.getStandingQueue() }

// GetReturnQueue returns how long the newest report has queued.
func (e *Estimator) GetReturnQueue() time.Duration { return e.delay.getReturnQueue() }

// GetLossRatio returns the recent share of lost packets. With few of them it approaches assumedRatio.
func (e *Estimator) GetLossRatio(assumedRatio float64) float64 {
	return e.loss.all.GetRatio(assumedRatio)
}

// GetBurstScale returns the share of the usual burst size that the route and its traffic tolerate.
func (e *Estimator) GetBurstScale() float64 { return min(e.getQueueScale(), e.loss.burstScale) }

func (e *Estimator) getQueueScale() float64 {
	if e.traffic == Messages && !e.sharing.isShared() {
		return min(e.depth.scale, messageScale)
	}
	return e.depth.scale
}

// messageScale keeps a message within about 60 ms of the route's own delay.
const messageScale = 0.2

// GetWindow returns how many bytes may be in flight, which bounds the queue when reports stop.
func (e *Estimator) GetWindow() float64 {
	margin := reactionTime + e.delay.getJitter()
	if e.traffic != Files {
		margin -= reactionTime / 3
	}
	return GetSendSize(e.GetRoundTrip()+margin+scaleDuration(e.getThreshold(), targetGain), e.rate)
}

// ReportReceived updates the estimate. Reports must be passed in the order in which they were sent.
func (e *Estimator) ReportReceived(now time.Duration, report *Report) {
	elapsed := min(now-e.reportedAt, e.getLoopDelay())
	e.reportedAt = now
	e.setTraffic(report)
	if len(report.Samples) > 0 {
		e.addSamples(now, report)
	}
	if e.traffic != Files || !e.pause.affectsReport(report) {
		e.respondToLoss(now, elapsed, report)
	}
	if !e.meter.hasSample() {
		return
	}
	capacity := e.predictQueue(now, report)
	target := e.respondToDelay(now, elapsed, report) + e.getJitterAllowance()
	gain := max(1+divideDurations(target-e.queueDelay, e.getLoopDelay()), minDrainGain)
	e.rate = min(max(capacity*gain, e.getLeastRate(now)), e.limit)
}

// setTraffic gives a file that starts or resumes its reserved rate, to which a shared link would take long to grow.
func (e *Estimator) setTraffic(report *Report) {
	if report.HasFiles && !e.hasFiles && report.Traffic != Files && e.limit >= maxStartRate*decreaseGain {
		e.setLimit(max(e.limit, min(e.limit+ReservedFileRate, protectedRate)))
		e.undrainedRate = max(e.undrainedRate, min(e.limit, protectedRate))
	}
	e.traffic, e.hasFiles = report.Traffic, report.HasFiles
}

func (e *Estimator) hasFileBesideMedia() bool { return e.hasFiles && e.traffic != Files }

// isUnsharedFile reports whether the route carries only files, and its queue delays no other flow.
func (e *Estimator) isUnsharedFile() bool { return e.traffic == Files && !e.sharing.isShared() }

func (e *Estimator) respondToLoss(now, elapsed time.Duration, report *Report) {
	queue := e.delay.getExcessQueue()
	e.depth.addReport(now, elapsed, report, &e.delay)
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

func (e *Estimator) addSamples(now time.Duration, report *Report) {
	if e.retransmissions != nil {
		e.retransmissions.correctSamples(report.Samples, e.GetRoundTrip()+reactionTime)
	}
	for _, sample := range report.Samples {
		e.delay.addDelay(sample.SentAt, sample.ArrivedAt-sample.SentAt)
	}
	if newest := report.Samples[len(report.Samples)-1]; report.IsRoundTrip {
		e.delay.addRoundTrip(now, max(now-newest.SentAt-(report.SentAt-newest.ArrivedAt), time.Microsecond))
	}
	if report.PrecedesPayload {
		return
	}
	e.meter.setRate(e.limit)
	e.meter.ignoresPauses = e.traffic != Files
	baseDelay, jitter := e.delay.base.getValue(), e.delay.getJitter()
	for _, sample := range report.Samples {
		dueAt := sample.SentAt + baseDelay
		sendTime := GetSendDuration(float64(sample.Size+sample.SkippedSize), e.capacity)
		e.pause.addGap(sample.ArrivedAt-baseDelay, sample.ArrivedAt-max(dueAt, e.meter.arrivedAt)-sendTime)
		e.sharing.addPacket(e.meter.addSample(sample, dueAt, jitter, e.capacity), jitter, e.deliveryRate)
	}
	e.deliveryRate, e.capacity = e.meter.getRates(0, e.limit)
}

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
	// A full relay, or a site's videos in a short queue, may be slow to drain, and must not be mistaken for competitors.
	mayBeForeign := queue >= minForeignQueue || e.traffic == Files && !e.isRelayed()
	// The queue of a link that has paused only looks flat, because no arrival updates it.
	mayBeForeign = mayBeForeign && e.stallTime < flatTime
	isOverflowing := report.LostCount > 0 && e.loss.isOverflowing()
	isFlat := e.foreign.observeQueue(now, elapsed, &e.delay, isYielding && mayBeForeign && !isOverflowing)
	switch {
	case !e.isDraining:
		e.raiseLimit(elapsed, queue < threshold/2)
		return scaleDuration(threshold, targetGain)
	case e.isUnsharedFile() && e.sharing.isIntermittent:
		// Each rise of such a link's capacity empties the queue, and a drain would leave the link idle.
		return threshold
	case !isYielding:
		return scaleDuration(threshold, drainTargetGain)
	case isFlat && e.deliveryRate < e.undrainedRate*minDrainGain+minRate,
		isFlat && (e.traffic == Files || e.foreign.isCompeting()) && e.deliveryRate < e.undrainedRate*fileDrainGain:
		e.foreign.acceptQueue(&e.delay)
		e.setLimit(e.undrainedRate)
		e.Restart(1)
		return threshold
	}
	share := max(e.deliveryRate*sharedGain, e.undrainedRate*decreaseGain)
	if e.hasFileBesideMedia() && queue < e.getLoopDelay() && !e.loss.isOverflowing() {
		share = max(share, min(e.undrainedRate*protectedGain, protectedRate))
	}
	e.setLimit(e.limit - max(e.limit-share, 0)*min(divideDurations(elapsed, reactionTime), 1))
	e.calmLoopCount, e.sharedLimit = 0, e.undrainedRate
	return scaleDuration(threshold, drainTargetGain) - max(queue-e.queueDelay, 0)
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
	growth = min(growth, headroom*e.depth.scale, e.loss.burstScale)
	ceiling := max(e.deliveryRate*(1+headroom), min(e.capacity, 2*e.deliveryRate), e.capacity/2)
	e.setLimit(max(e.limit, min(e.limit*(1+growth*loopCount), ceiling)))
}

// isNearShare reports whether the flow is near the rate at which it last met a shared queue.
// The capacity of an intermittent link has changed since then.
func (e *Estimator) isNearShare() bool {
	return !e.sharing.isIntermittent && e.limit > e.sharedLimit*decreaseGain && e.deliveryRate < e.sharedLimit*probedGain
}

func (e *Estimator) setLimit(limit float64) {
	e.limit = max(min(limit, e.maxRate), minRate)
	e.rate = min(e.rate, e.limit)
}

func (e *Estimator) getLoopDelay() time.Duration {
	return e.GetRoundTrip() + max(reactionTime, e.delay.getReturnQueue())
}

// isRelayed reports whether a relay has granted the route's rate.
func (e *Estimator) isRelayed() bool { return !math.IsInf(e.maxRate, 1) }

// getThreshold returns the queue that starts a drain. A relay's queue is too short for the
// usual one, so its flows above protectedRate yield before they have seen it overflow.
func (e *Estimator) getThreshold() time.Duration {
	threshold := minThreshold + GetSendDuration(packetSize, e.undrainedRate) +
		scaleDuration(scaledThreshold, min(math.Sqrt(maxStartRate/e.undrainedRate), 2))
	if e.isUnsharedFile() {
		threshold += noiseGain * e.delay.noise
	}
	if e.isRelayed() && e.sharing.isShared() {
		slowness := protectedRate / e.undrainedRate
		threshold = scaleDuration(threshold, min(max(slowness*slowness, minDepthScale), 1))
	}
	if e.sharing.backlogged.isShareBelow(competingShare) {
		threshold = e.foreign.raiseThreshold(threshold, e.traffic)
	}
	return scaleDuration(threshold, e.getQueueScale())
}
