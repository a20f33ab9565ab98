// Package bandwidth estimates the rate that one route carries. It has no I/O, goroutines or clock.
// Rates are in bits per second, and sizes include packet headers.
//
// The rate is the route's measured capacity, corrected so that its queue approaches a target.
// A limit, which grows while the queue is short, keeps it from rising faster than reports can follow.
// The measurements behind the constants are in journal/route-estimator.md.
package bandwidth

import (
	"cmp"
	"math"
	"time"
)

const (
	// startRate carries video at a usual minimum bitrate and fits a link of 0.5 Mbit/s.
	// A relay can only lower it, because its headroom says nothing about the site's link.
	startRate = 400_000
	// minRate keeps enough packets flowing to measure the route.
	minRate = 32_000
	// defaultRoundTrip is assumed until the first measurement.
	defaultRoundTrip = 300 * time.Millisecond

	// The standing queue that starts a drain is minThreshold plus scaledThreshold at startRate. The second
	// part falls with the square root of the rate, so that the fastest flow on a shared link yields first.
	minThreshold       = 10 * time.Millisecond
	scaledThreshold    = 40 * time.Millisecond
	jitterGain         = 3.0
	noiseGain          = 5.0
	drainTargetGain    = -0.5
	drainExitGain      = 0.5
	packetSize         = 1200
	visibleQueue       = 10 * time.Millisecond
	overflowStep       = 0.1
	flatRange          = 30 * time.Millisecond
	observationTime    = 400 * time.Millisecond
	maxCompetitionGain = 8.0
	competitionTime    = 30 * time.Second
	sharedDecayTime    = 100 * time.Millisecond
	cautiousLoopCount  = 3
	minForeignQueue    = 50 * time.Millisecond
	maxSlowness        = 4
	additiveGrowth     = 0.02
	minLimitGain       = 0.6
	periodPacketCount  = 8
	deepQueue          = 150 * time.Millisecond
	foreignGain        = 0.4
	standingGain       = 1.0
	limitDrainGain     = 0.9
	// targetGain times the threshold is the queue that the rate aims at outside a drain.
	targetGain = 1.3
	// reactionTime, plus the round trip, is the loop delay: the time from a change of rate to its measured effect.
	reactionTime = 150 * time.Millisecond
	// minDrainGain is the least share of the capacity that is sent while a queue drains.
	minDrainGain = 0.3

	// baseGrowth is the growth of the limit in the first loop delay after a drain. It doubles in each further one.
	baseGrowth = 0.03
	// overshootBudget is the queue that growth may add before a report shows it.
	overshootBudget = 200 * time.Millisecond
	// limitDecayTime is the time constant with which the limit falls to the delivery rate during a drain.
	limitDecayTime = time.Second
	// lossGain is the share of the rate that remains after excessive loss.
	lossGain = 0.7
	// A queue that overflows scales thresholds and bursts down to minDepthScale. The scale recovers in depthRecoveryTime.
	minDepthScale     = 0.15
	depthRecoveryTime = 60 * time.Second
)

// Sample is the arrival of one packet.
type Sample struct {
	// SentAt is on the sender's clock, and ArrivedAt on the receiver's.
	SentAt, ArrivedAt time.Duration
	// SkippedSize is that of the packets since the previous sample, which were lost or have no arrival time.
	Size, SkippedSize int
}

// Report is what one report adds to the knowledge about a route.
type Report struct {
	// SentAt is on the receiver's clock.
	SentAt time.Duration
	// Samples is in sending order.
	Samples []Sample
	// IsRoundTrip is true if the report came back on the route that it describes.
	IsRoundTrip bool
	// PacketCount is the number of packets newly known to be received or lost.
	PacketCount, LostCount int
	// InFlightSize counts the packets behind the newest that has arrived. The first of them left at InFlightSince.
	InFlightSize  int
	InFlightSince time.Duration
}

// Estimator holds the congestion state of one route.
type Estimator struct {
	rate, limit, capacity float64
	startRate, maxRate    float64
	queueDelay            time.Duration
	isInteractive         bool
	isDraining            bool
	// calmLoopCount is the number of loop delays since the last congestion.
	calmLoopCount float64
	// depthScale is below 1 if the route's queue overflows before it reaches the usual threshold.
	depthScale                              float64
	reportedAt                              time.Duration
	competitionGain, limitBeforeDrain       float64
	observedSince, minStanding, maxStanding time.Duration
	unqueuedLoss                            LossCounter

	delay      delayFilter
	meter      capacityMeter
	loss       LossCounter
	classifier lossClassifier
}

// NewEstimator returns the estimator of a new route. roundTrip is 0 if it is unknown.
func NewEstimator(now, roundTrip time.Duration) *Estimator {
	estimator := &Estimator{rate: startRate, limit: startRate, capacity: startRate, calmLoopCount: math.Inf(1), depthScale: 1}
	estimator.SetGrant(0, 0)
	if roundTrip > 0 {
		estimator.delay.roundTrip.addValue(now, basePeriod, roundTrip)
	}
	return estimator
}

// SetGrant applies the rates of a relay's grant. Each may be 0 for its default.
func (e *Estimator) SetGrant(grantedStartRate, maxRate float64) {
	e.maxRate = cmp.Or(maxRate, math.Inf(1))
	e.startRate = min(cmp.Or(grantedStartRate, startRate), startRate, e.maxRate)
	e.setLimit(e.limit)
	if e.reportedAt == 0 {
		e.Restart(0)
	}
}

// Restart follows a time in which the route was not measured. It keeps keptShare of the limit, and at least the start rate.
func (e *Estimator) Restart(keptShare float64) {
	e.setLimit(max(e.limit*keptShare, e.startRate))
	e.rate, e.queueDelay, e.calmLoopCount = e.limit, 0, math.Inf(1)
}

// GetRate returns the rate at which the route may be used.
func (e *Estimator) GetRate() float64 { return e.rate }

// GetRoundTrip returns the recent minimum of the round trip.
func (e *Estimator) GetRoundTrip() time.Duration {
	return cmp.Or(e.delay.roundTrip.getValue(), defaultRoundTrip)
}

// GetQueueDelay returns how long a packet that was sent with the newest report is expected to queue.
func (e *Estimator) GetQueueDelay() time.Duration { return e.queueDelay }

// GetStandingQueue returns the least time that the newest packets have queued.
func (e *Estimator) GetStandingQueue() time.Duration { return e.delay.getStandingQueue() }

// GetLossRatio returns the recent share of lost packets. With few of them it approaches assumedRatio.
func (e *Estimator) GetLossRatio(assumedRatio float64) float64 { return e.loss.GetRatio(assumedRatio) }

// GetBurstScale returns the share of the usual burst size that the route's queue holds.
func (e *Estimator) GetBurstScale() float64 { return e.depthScale }

// GetWindow returns how many bytes may be in flight, which bounds the queue when reports stop.
func (e *Estimator) GetWindow() float64 {
	return GetSendSize(e.GetRoundTrip()+reactionTime+scaleDuration(e.getThreshold(), targetGain), e.rate)
}

// ReportReceived updates the estimate. Reports must be passed in the order in which they were sent.
func (e *Estimator) ReportReceived(now time.Duration, report *Report) {
	elapsed := min(now-e.reportedAt, e.getLoopDelay())
	e.meter.period = max(capacityPeriod, GetSendDuration(periodPacketCount*packetSize, e.limit))
	e.reportedAt = now
	e.addSamples(now, report)
	// A packet that was sent at passedAt and did not queue has arrived together with the report's departure.
	passedAt := report.SentAt - e.delay.base.getValue()
	var stallTime time.Duration
	if report.InFlightSize > 0 {
		stallTime = min(passedAt-report.InFlightSince, report.SentAt-e.meter.arrivedAt, now-report.InFlightSince)
	}
	_, capacity := e.meter.getRates(stallTime, e.limit)
	deliveryRate, _ := e.meter.getRates(0, e.limit)
	e.capacity = max(capacity, minRate)
	queueDelay := GetSendDuration(float64(report.InFlightSize), e.capacity) - max(now-passedAt, 0)
	e.queueDelay = max(queueDelay, stallTime, 0)

	e.respondToLoss(now, elapsed, report, deliveryRate)
	target := e.respondToDelay(now, elapsed, deliveryRate)
	gain := max(1+divideDurations(target-e.queueDelay, e.getLoopDelay()), minDrainGain)
	e.rate = min(max(e.capacity*gain, minRate), e.limit)
}

func (e *Estimator) addSamples(now time.Duration, report *Report) {
	for _, sample := range report.Samples {
		e.delay.addDelay(sample.SentAt, sample.ArrivedAt-sample.SentAt)
	}
	if count := len(report.Samples); count > 0 && report.IsRoundTrip {
		newest := report.Samples[count-1]
		e.delay.addRoundTrip(now, max(now-newest.SentAt-(report.SentAt-newest.ArrivedAt), time.Microsecond))
	}
	for _, sample := range report.Samples {
		e.meter.addSample(sample, sample.SentAt+e.delay.base.getValue(), e.delay.getJitter(), e.capacity)
	}
}

func (e *Estimator) respondToLoss(now, elapsed time.Duration, report *Report, deliveryRate float64) {
	e.loss.AddCounts(now, report.PacketCount, report.LostCount)
	e.depthScale = min(e.depthScale+divideDurations(elapsed, depthRecoveryTime), 1)
	if e.delay.getStandingQueue() > deepQueue {
		e.depthScale = 1
	}
	if len(report.Samples) == 0 {
		return
	}
	if e.delay.getStandingQueue() < visibleQueue+e.delay.getJitter() {
		e.unqueuedLoss.AddCounts(now, report.PacketCount, report.LostCount)
	} else {
		expectedCount := float64(report.PacketCount) * (randomLossGain*e.unqueuedLoss.GetRatio(0) + toleratedLossRatio/4)
		e.depthScale = min(max(e.depthScale*math.Exp(overflowStep*(expectedCount-float64(report.LostCount))), minDepthScale), 1)
	}
	e.classifier.randomRatio = min(e.classifier.randomRatio, 2*e.unqueuedLoss.GetRatio(0))
	switch e.classifier.addCounts(now, report.Samples[0].SentAt, report.PacketCount, report.LostCount) {
	case lossExcessive:
		e.setLimit(min(e.limit, deliveryRate) * lossGain)
		e.depthScale, e.calmLoopCount = max(e.depthScale*lossGain, minDepthScale), 0
	case lossRandom:
		e.calmLoopCount = math.Inf(1)
	case lossExpected:
	}
}

// respondToDelay updates the limit, and returns the queue to aim at. All flows of a link drain
// its queue together, so that each of them sees the route's own delay.
func (e *Estimator) respondToDelay(now, elapsed time.Duration, deliveryRate float64) time.Duration {
	noise := e.delay.getJitter()
	e.competitionGain -= e.competitionGain * divideDurations(elapsed, competitionTime)
	standing, threshold := e.delay.getStandingQueue()-noise, e.getThreshold()
	if !e.isDraining {
		e.observedSince, e.minStanding, e.maxStanding, e.limitBeforeDrain = now, standing, standing, deliveryRate
	}
	if e.isDraining = standing > threshold || e.isDraining && standing > scaleDuration(threshold, drainExitGain); e.isDraining {
		if !e.meter.isShared() {
			e.observedSince = now
			return noise + scaleDuration(threshold, drainTargetGain)
		}
		e.calmLoopCount = 0
		share := max(deliveryRate*limitDrainGain, e.limitBeforeDrain*minLimitGain)
		e.setLimit(e.limit - max(e.limit-share, 0)*divideDurations(elapsed, elapsed+sharedDecayTime))
		e.minStanding, e.maxStanding = min(e.minStanding, standing), max(e.maxStanding, standing)
		if e.maxStanding-e.minStanding > flatRange+noise || standing < minForeignQueue || e.loss.GetRatio(0) > randomLossGain*e.unqueuedLoss.GetRatio(0)+toleratedLossRatio || e.queueDelay > 2*e.delay.getStandingQueue() {
			e.observedSince, e.minStanding, e.maxStanding = now, standing, standing
		} else if now-e.observedSince > observationTime+e.getLoopDelay()+standing && deliveryRate < max(e.limitBeforeDrain*foreignGain, 1.5*minRate) {
			e.setLimit(e.limitBeforeDrain)
			e.meter.size = GetSendSize(e.meter.busyTime+e.meter.idleTime, e.limit)
			e.delay.base.raiseTo(e.delay.standing.getValue())
			e.delay.roundTrip.raiseTo(e.delay.newestRoundTrip)
			e.competitionGain = min(2*e.competitionGain+1, maxCompetitionGain)
			e.calmLoopCount = math.Inf(1)
		}
		return noise + scaleDuration(threshold, drainTargetGain) - scaleDuration(max(standing-e.queueDelay, 0), standingGain)
	}
	loopCount := divideDurations(elapsed, e.getLoopDelay())
	if standing < threshold/2 {
		e.calmLoopCount += loopCount
	}
	headroom := min(divideDurations(overshootBudget, e.getLoopDelay()), 1) * e.depthScale
	growth := min((baseGrowth+additiveGrowth*min(startRate/e.limit, maxSlowness))*math.Exp2(max(e.calmLoopCount-cautiousLoopCount, 0)), headroom*e.depthScale)
	e.setLimit(max(e.limit, min(e.limit*(1+growth*loopCount), max(deliveryRate*(1+headroom), e.capacity/2))))
	return noise + scaleDuration(threshold, targetGain)
}

func (e *Estimator) setLimit(limit float64) {
	e.limit = min(max(limit, minRate), e.maxRate)
	e.rate = min(e.rate, e.limit)
}

func (e *Estimator) getLoopDelay() time.Duration { return e.GetRoundTrip() + reactionTime }

// getThreshold returns the standing queue that starts a drain.
func (e *Estimator) getThreshold() time.Duration {
	rate := max(e.limitBeforeDrain, minRate)
	threshold := minThreshold + scaleDuration(scaledThreshold, math.Sqrt(min(startRate/rate, maxSlowness)))
	if !e.isInteractive && !e.meter.isShared() {
		threshold += scaleDuration(e.delay.noise, noiseGain)
	}
	return scaleDuration(threshold+GetSendDuration(packetSize, rate), e.depthScale*max(e.competitionGain, 1))
}

// SetInteractive states whether the route carries audio, messages or video. Without
// them, a longer queue keeps a fluctuating link busy.
func (e *Estimator) SetInteractive(isInteractive bool) { e.isInteractive = isInteractive }
