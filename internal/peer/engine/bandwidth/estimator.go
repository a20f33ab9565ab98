// Package bandwidth estimates the rate that one route carries and divides it
// between video and files. It has no I/O, goroutines or clock.
//
// The estimate grows until queueing delay passes a threshold, and then stays
// below the delivery rate until the queue has drained. The threshold falls as
// the rate rises, so the fastest flow on a shared link yields first. Loss counts
// only above the level that remains at a lower rate. The measurements behind the
// constants are in journal/bandwidth-estimator.md.
package bandwidth

import (
	"cmp"
	"math"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Rates, in bits per second.
const (
	// maxStartRate carries video at a usual minimum bitrate and fits a 0.5 Mbit/s path.
	// A relay can only lower it, because its headroom says nothing about the site's link.
	maxStartRate = 400_000
	// minRate keeps enough packets flowing to measure the path.
	minRate = 64_000
	// unlimitedRate stands for a path without a cap.
	unlimitedRate = 100_000_000_000
	// referenceRate is the rate at which scaledThreshold and additiveGrowth apply in full.
	referenceRate = 500_000
)

// Timing.
const (
	// MaxReportInterval is the longest that a receiver holds back the report of an arrival.
	MaxReportInterval = 160 * time.Millisecond
	// minThreshold is the queueing delay that starts a drain at a very high rate.
	minThreshold = 25 * time.Millisecond
	// scaledThreshold is the part of the threshold that falls with the square root of the rate.
	scaledThreshold = 60 * time.Millisecond
	// overshootBudget is the queueing delay that growth may add before feedback shows it.
	overshootBudget = 250 * time.Millisecond
	// Above longRoundTrip, video halves that budget: a retransmitted frame would
	// otherwise be stale when several flows of a site grow together.
	longRoundTrip = 400 * time.Millisecond
	// deepQueueDelay is the queue depth that the unscaled threshold and growth need to avoid loss.
	deepQueueDelay = 200 * time.Millisecond
	// depthRecoveryTime and burstRecoveryTime are how long the scales of controlState
	// take to rise from 0 to 1. The first is long because each retest overflows a queue.
	depthRecoveryTime = 180 * time.Second
	burstRecoveryTime = 30 * time.Second
	// meanDeliveryPeriod is how long the estimator remembers a rate from before a fade.
	meanDeliveryPeriod = 3 * time.Second
	// outageSilence is the silence after which losses are blamed on an outage and not on the rate.
	outageSilence = 250 * time.Millisecond
)

// Gains. Growth is relative and per loop delay, which is the time from a change
// of rate to its measured effect.
const (
	// baseGrowth follows a drain. Slow flows add additiveGrowth, so that shares converge.
	baseGrowth     = 0.03
	additiveGrowth = 0.05
	// cautiousLoopCount is the number of loop delays without a queue after which growth starts to double.
	cautiousLoopCount = 3
	// Below returnShare of the mean delivery rate, growth is returnGain times the shortfall.
	returnShare = 0.9
	returnGain  = 2
	// noiseGrowthGain makes growth fill the noise margin of a fluctuating link.
	noiseGrowthGain = 3
	// maxHeadroom bounds how far the estimate grows above the delivery rate.
	maxHeadroom = 0.6
	// A drain sends at least minDrainGain of the delivery rate, and ends at drainExitGain of it.
	minDrainGain  = 0.5
	drainExitGain = 0.96
	// A backlog that passes at over pauseGain of the sending rate was not caused by that rate.
	pauseGain = 1.3
	// Congestion loss lowers the rate to lossGain of what got through, by at most
	// minLossGain at once, and by persistentLossGain in each further step of the test.
	lossGain           = 0.9
	minLossGain        = 0.55
	persistentLossGain = 0.8
	// One loss verdict at most halves a scale of controlState, down to these bounds.
	minDepthScale = 0.25
	minBurstScale = 0.1
)

// Shares of the steady threshold that a relayed flow may queue above its delay noise.
// The whole threshold exceeds a relay's queue of 50 ms, which would overflow before
// any drain. A flow with waiting files has the smaller share, so it yields first.
const (
	relayFileShare  = 0.1
	relayVideoShare = 0.2
)

// controlState is what a loss test changes, and restores if the loss proves random.
type controlState struct {
	rate float64
	// emptyLoopCount is the number of loop delays without a queue since the last congestion.
	emptyLoopCount float64
	// depthScale is below 1 if the route's queue overflows before deepQueueDelay.
	// It shrinks the threshold and the growth.
	depthScale float64
	// burstScale is below 1 if bursts overflow a queue that is too short to show as delay.
	burstScale float64
}

// Estimator holds all state of one route, so a new route starts with a new Estimator.
// Rates and sizes include packet headers.
type Estimator struct {
	controlState
	beforeLossTest, beforeDrain controlState
	maxRate                     float64
	flight                      flightTracker
	delay                       delayFilter
	delivery                    deliveryMeter
	loss                        lossClassifier
	overflow                    overflowDetector
	caution                     caution

	meanDeliveryRate float64
	// previousRouteRate is the mean delivery rate of the route before this one, or 0.
	previousRouteRate float64
	// drainStartRate is the delivery rate when the queueing delay passed the
	// threshold. It returns to 0 when the delay falls below half of the threshold.
	drainStartRate float64
	// videoIdleAt is when video stops counting as active.
	videoIdleAt  time.Duration
	filesWaiting bool
}

// NewEstimator returns the estimator of a new route, whose probes took at least
// roundTrip. Each argument may be 0 for its default.
func NewEstimator(startRate, maxRate wire.Bitrate, roundTrip time.Duration) *Estimator {
	estimator := &Estimator{
		controlState: controlState{emptyLoopCount: math.Inf(1), depthScale: 1, burstScale: 1},
		maxRate:      float64(cmp.Or(maxRate, unlimitedRate)),
		flight:       flightTracker{roundTrip: cmp.Or(roundTrip, defaultRoundTrip), probedRoundTrip: roundTrip},
	}
	if startRate != 0 && startRate <= maxStartRate {
		// Only a relay without headroom grants so little. Its short queue may be full
		// already, and would then show no rise in delay however fast the flow grew.
		estimator.depthScale = minDepthScale
	}
	estimator.setRate(float64(min(cmp.Or(startRate, maxStartRate), maxStartRate)))
	return estimator
}

// GetRate returns the rate at which video and files together may be sent.
func (e *Estimator) GetRate() wire.Bitrate { return wire.Bitrate(e.rate) }

// GetRoundTrip returns the smoothed round-trip time, less the queueing delay.
func (e *Estimator) GetRoundTrip() time.Duration {
	return max(e.flight.roundTrip-e.delay.queueDelay, 0)
}

// GetLossRatio returns the recent share of packets lost. A new route counts as
// lossy, so that the transport protects the first seconds of a recovery.
func (e *Estimator) GetLossRatio() float64 {
	recent := e.loss.recent
	if recent.packetCount < lossMemoryPacketCount/2 {
		return max(recent.getRatio(), minRandomLossRatio)
	}
	return math.Round(recent.lostCount) / recent.packetCount
}

// ReportReceived updates the estimate. The samples must have left through this estimator.
func (e *Estimator) ReportReceived(now time.Duration, report Report) {
	newest := report.findNewestSample()
	if newest.endOffset <= e.flight.reportedOffset {
		return
	}
	followsOutage := e.flight.getSilence(now) > outageSilence
	elapsed := min(now-e.flight.reportedAt, MaxReportInterval)
	isFirstReport := !e.flight.hasSample
	e.flight.recordReport(now, report.SentAt, newest)
	if isFirstReport {
		e.delay.setBase(newest, e.flight.estimateInitialQueue())
	}
	e.delay.addSamples(elapsed, report.Samples)
	deliveryRate, isMeasured := e.delivery.addSample(newest)
	if !isMeasured {
		return
	}
	e.meanDeliveryRate += (deliveryRate - e.meanDeliveryRate) * divideDurations(elapsed, meanDeliveryPeriod)
	// A packet that has queued and arrived proves that the queue is at least that deep.
	e.depthScale = min(max(e.depthScale+divideDurations(elapsed, depthRecoveryTime), divideDurations(e.delay.queueDelay, deepQueueDelay)), 1)
	e.burstScale = min(e.burstScale+divideDurations(elapsed, burstRecoveryTime), 1)
	if !followsOutage {
		counts := lossCounter{float64(report.PacketCount), float64(report.LostPacketCount)}
		e.respondToLoss(e.loss.addReport(now, counts, newest.SentAt), deliveryRate)
		if e.isRelayed() {
			e.depthScale = min(max(e.depthScale*e.overflow.addReport(counts, e.delay.queueDelay), minDepthScale), 1)
		}
	}
	if e.loss.isTesting() && e.loss.isHeavy() {
		// The delivery rate includes lost bytes, so a drain would otherwise undo the test's decrease.
		deliveryRate = min(deliveryRate, e.rate)
	}
	e.respondToDelay(now, elapsed, deliveryRate)
}

func (e *Estimator) respondToLoss(verdict lossVerdict, deliveryRate float64) {
	switch verdict {
	case verdictExcessive:
		e.beforeLossTest = e.controlState
		e.lowerRate(min(e.rate, deliveryRate) * max(lossGain*(1-e.loss.getExcessRatio()), minLossGain))
	case verdictPersistent:
		e.lowerRate(e.rate * persistentLossGain)
	case verdictRandom:
		// Bursts stay small, because colliding bursts of several flows also lose packets at any rate.
		e.beforeLossTest.burstScale = e.burstScale
		e.controlState = e.beforeLossTest
	case verdictCongestion:
		e.meanDeliveryRate = e.rate
	}
}

// lowerRate responds to an overflow, whose queueing delay shows the depth of the queue.
func (e *Estimator) lowerRate(rate float64) {
	e.setRate(rate)
	e.emptyLoopCount = 0
	if e.delay.hasVisibleQueue() {
		e.depthScale = min(max(divideDurations(e.delay.queueDelay, deepQueueDelay), e.depthScale/2, minDepthScale), 1)
	} else {
		e.burstScale = max(e.burstScale/2, minBurstScale)
	}
}

func (e *Estimator) respondToDelay(now, elapsed time.Duration, deliveryRate float64) {
	threshold, isDraining := e.getThreshold(now), e.drainStartRate > 0
	switch {
	case e.delay.queueDelay > threshold || isDraining && e.delay.queueDelay > threshold/2:
		e.drainQueue(now, deliveryRate)
	case isDraining:
		e.endDrain(deliveryRate)
	case !e.loss.isTesting():
		e.growRate(now, elapsed, deliveryRate)
	}
}

// drainQueue sets the rate that would empty the queue in one loop delay.
func (e *Estimator) drainQueue(now time.Duration, deliveryRate float64) {
	if e.drainStartRate == 0 {
		e.beforeDrain = e.controlState
		e.drainStartRate, e.emptyLoopCount = deliveryRate, 0
		e.delivery.startBacklog()
		e.delay.startObservation(now)
	}
	loopDelay := e.flight.getLoopDelay()
	e.setRate(deliveryRate * max(1-divideDurations(e.delay.queueDelay, loopDelay), minDrainGain))
	// A delay that the round trip lacks is no queue: one peer's clock has stopped in a
	// sleep, or the initial queue was in the reverse direction.
	isBaseWrong := e.delay.queueDelay > e.flight.roundTrip-e.flight.probedRoundTrip+flatDelayRange
	e.delay.checkDrain(now, loopDelay, isBaseWrong || !e.loss.isTesting() && e.rate <= max(e.drainStartRate*rebaseRateShare, minRate))
}

// endDrain undoes the drain if the backlog passed faster than it was sent: the link or
// a starved process had only paused. Otherwise each pause would lower the rate further.
func (e *Estimator) endDrain(deliveryRate float64) {
	e.drainStartRate = 0
	e.setRate(max(e.rate, deliveryRate*drainExitGain))
	if e.delivery.getBacklogRate() > e.beforeDrain.rate*pauseGain && !e.loss.isTesting() {
		e.setRate(max(e.rate, e.beforeDrain.rate))
		e.emptyLoopCount = e.beforeDrain.emptyLoopCount
	}
}

// growRate raises the rate, but never far above what was delivered.
func (e *Estimator) growRate(now, elapsed time.Duration, deliveryRate float64) {
	loopDelay := e.flight.getLoopDelay()
	loopCount := divideDurations(elapsed, loopDelay)
	growth := baseGrowth + additiveGrowth*e.getSlowness()
	if emptiness := 1 - divideDurations(e.delay.queueDelay, e.getThreshold(now)/2); emptiness >= 0 {
		e.emptyLoopCount += loopCount
		probingGrowth := growth * math.Exp2(max(e.emptyLoopCount-cautiousLoopCount, 0))
		returnGrowth := returnGain * (returnShare*e.meanDeliveryRate/e.rate - 1)
		noiseGrowth := noiseGrowthGain * emptiness * divideDurations(e.getNoiseMargin(now), loopDelay)
		growth = min(max(probingGrowth, returnGrowth, noiseGrowth), math.Pow(e.getDepthScale(), 3))
	}
	headroom := min(divideDurations(overshootBudget, loopDelay), maxHeadroom)
	// The flows of a site fit its link at their previous rates, but may not fit a relay.
	fitsSite := !e.isRelayed() && e.rate*(1+headroom) < e.previousRouteRate
	if now < e.videoIdleAt && e.isLongPath() && !fitsSite {
		headroom /= 2
	}
	e.setRate(max(e.rate, min(e.rate*(1+growth*loopCount), deliveryRate*(1+headroom))))
}

func (e *Estimator) isLongPath() bool { return e.GetRoundTrip() > longRoundTrip }

func (e *Estimator) setRate(rate float64) { e.rate = min(max(rate, minRate), e.maxRate) }

// getSlowness returns referenceRate divided by the rate, at most 4.
func (e *Estimator) getSlowness() float64 { return min(referenceRate/e.rate, 4) }

func (e *Estimator) isRelayed() bool { return e.maxRate < unlimitedRate }

// getThreshold returns the queueing delay that starts a drain.
func (e *Estimator) getThreshold(now time.Duration) time.Duration {
	steadyThreshold, margin := e.getSteadyThreshold(), e.getNoiseMargin(now)
	threshold := scaleDuration(steadyThreshold+margin, e.getDepthScale())
	if !e.isRelayed() {
		return threshold
	}
	share := relayVideoShare
	if e.filesWaiting {
		share = relayFileShare
	}
	return min(threshold, scaleDuration(steadyThreshold, share)+margin+visibleNoiseGain*e.delay.noise)
}

// getSteadyThreshold returns the threshold for a link of constant capacity with a deep queue.
func (e *Estimator) getSteadyThreshold() time.Duration {
	return minThreshold + scaleDuration(scaledThreshold, math.Sqrt(e.getSlowness()))
}

// getNoiseMargin returns the queue that keeps a fluctuating link busy. Video
// would pay for it with late frames, so only files alone get it.
func (e *Estimator) getNoiseMargin(now time.Duration) time.Duration {
	if now < e.videoIdleAt {
		return 0
	}
	return e.delay.getNoiseMargin(e.getSteadyThreshold())
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func divideDurations(dividend, divisor time.Duration) float64 {
	return float64(dividend) / float64(divisor)
}
