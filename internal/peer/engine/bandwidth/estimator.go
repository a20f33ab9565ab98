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
	drainedAt time.Duration
	traffic   Traffic
	hasFiles  bool
	// lostAt is the time of the newest report of a loss.
	lostAt     time.Duration
	reportedAt time.Duration

	delay   delayFilter
	meter   capacityMeter
	sharing sharingDetector
	depth   depthMeter
	loss    lossClassifier
	foreign foreignQueueDetector
	relay   fullRelayDetector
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

// ReturnTimeMeasured takes a report that left at sentAt and came back on the route itself. It corrects too short a
// round trip, which ReportReceived cannot measure if copies on a faster route bring every arrival first.
func (e *Estimator) ReturnTimeMeasured(now, sentAt time.Duration) {
	if roundTrip := now - e.GetPassedTime(sentAt); roundTrip > e.GetRoundTrip() {
		e.delay.roundTrip.addValue(now, basePeriod, roundTrip)
	}
}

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

func (e *Estimator) hasFileBesideMedia() bool { return e.hasFiles && e.traffic != Files }

// isUnsharedFile reports whether the route carries only files, and its queue delays no other flow.
func (e *Estimator) isUnsharedFile() bool { return e.traffic == Files && !e.sharing.isShared() }

func (e *Estimator) addSamples(now time.Duration, report *Report) {
	if e.retransmissions != nil {
		e.retransmissions.correctSamples(report.Samples, e.GetRoundTrip()+reactionTime)
	}
	for _, sample := range report.Samples {
		e.delay.addDelay(sample.SentAt, sample.ArrivedAt-sample.SentAt)
	}
	newest := report.Samples[len(report.Samples)-1]
	roundTrip := max(now-newest.SentAt-(report.SentAt-newest.ArrivedAt), time.Microsecond)
	if report.IsRoundTrip {
		e.delay.addRoundTrip(now, roundTrip)
		e.relay.addRoundTrip(now, &e.delay)
	} else {
		// Too low an assumption would keep the route overdue at both peers, so that no report ever returned on it.
		e.assumedRoundTrip = max(e.assumedRoundTrip, roundTrip-(e.delay.newest-e.delay.base.getValue()))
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

func (e *Estimator) getLoopDelay() time.Duration {
	return e.GetRoundTrip() + max(reactionTime, e.delay.getReturnQueue())
}

// isRelayed reports whether a relay has granted the route's rate.
func (e *Estimator) isRelayed() bool { return !math.IsInf(e.maxRate, 1) }
