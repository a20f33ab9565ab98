// Package bandwidth estimates the rate that one path carries and divides it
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
	// defaultStartRate carries video at a usual minimum bitrate and fits a 0.5 Mbit/s path.
	defaultStartRate = 400_000
	// minRate keeps enough packets flowing to measure the path.
	minRate = 64_000
	// unlimitedRate stands for a path without a cap.
	unlimitedRate = 100_000_000_000
	// referenceRate is the rate at which the delay threshold is minThreshold + scaledThreshold.
	referenceRate = 500_000
)

// Timing.
const (
	// defaultRoundTrip is assumed until the first sample if the caller has no hint.
	defaultRoundTrip = 300 * time.Millisecond
	// MaxReportInterval is the longest that a receiver holds back the report of an arrival.
	MaxReportInterval = 160 * time.Millisecond
	// minThreshold is the queueing delay that starts a drain at a very high rate.
	minThreshold = 25 * time.Millisecond
	// scaledThreshold is the part of the threshold that falls with the square root of the rate.
	scaledThreshold = 60 * time.Millisecond
	// overshootBudget is the queueing delay that growth may add before feedback shows it.
	overshootBudget = 250 * time.Millisecond
	// windowMargin is the queueing delay that the bytes in flight may cause when feedback stops.
	windowMargin = 100 * time.Millisecond
	// outageSilence is the silence after which losses are blamed on an outage and not on the rate.
	outageSilence = 250 * time.Millisecond
)

// Gains. A loop delay is the time from a change of rate to its measured effect.
const (
	// baseGrowth is the relative growth per loop delay after a drain.
	baseGrowth = 0.04
	// cautiousLoopCount is the number of loop delays without a queue after which growth starts to double.
	cautiousLoopCount = 3
	// maxHeadroom bounds how far the estimate grows above the delivery rate.
	maxHeadroom = 0.6
	// drainLoopCount is the number of loop delays over which a drain aims to empty the queue.
	drainLoopCount = 1.5
	// minDrainGain is the lowest share of the delivery rate during a drain.
	minDrainGain = 0.5
	// minLossGain is the lowest share of the estimate that one lossy round leaves.
	minLossGain = 0.6
	// minDepthScale and depthRecoveryTime bound Estimator.depthScale and its return to 1.
	minDepthScale     = 0.15
	depthRecoveryTime = 60 * time.Second
)

// Departure records when a frame or datagram left. The caller keeps it for the Sample.
type Departure struct {
	SentAt time.Duration
	// endOffset is the number of bytes sent on the path up to and including this unit.
	endOffset int64
	// serialization is the delay that a frame causes itself on a link of the estimated rate.
	serialization time.Duration
}

// Sample is the arrival of one frame or datagram.
type Sample struct {
	Departure
	// ArrivedAt is on the receiver's clock.
	ArrivedAt time.Duration
}

// Report is the content of one feedback datagram.
type Report struct {
	// SentAt is on the receiver's clock.
	SentAt  time.Duration
	Samples []Sample
	// PacketCount is the number of packets newly known to be received or lost.
	PacketCount, LostPacketCount int
}

// Estimator holds all state of one route, so a new route starts with a new Estimator.
// Rates and sizes include packet headers.
type Estimator struct {
	rate, maxRate float64
	roundTrip     time.Duration
	delay         delayFilter
	delivery      deliveryMeter
	loss          lossClassifier

	// draining is true from a queueing delay above the threshold until one below half of it.
	draining bool
	// emptyLoopCount is the number of loop delays without a queue since the last congestion.
	emptyLoopCount float64
	// depthScale is below 1 on a path whose queue overflows before the delay
	// threshold. It shrinks the threshold and the bursts.
	depthScale float64

	// sentOffset and reportedOffset count the bytes sent, and those up to the newest sample.
	sentOffset, reportedOffset int64
	// framesEndAt is when the frames sent so far would have passed a link of the estimated rate.
	framesEndAt time.Duration
	reportedAt  time.Duration
	// reportDueAt is when the next report is expected while bytes are in flight.
	reportDueAt time.Duration
}

// NewEstimator returns the estimator of a new route. Each argument may be 0 for its default.
func NewEstimator(startRate, maxRate wire.Bitrate, roundTrip time.Duration) *Estimator {
	estimator := &Estimator{
		maxRate:        float64(cmp.Or(maxRate, unlimitedRate)),
		roundTrip:      cmp.Or(roundTrip, defaultRoundTrip),
		emptyLoopCount: math.Inf(1),
		depthScale:     1,
	}
	estimator.setRate(float64(cmp.Or(startRate, defaultStartRate)))
	return estimator
}

// GetRate returns the rate at which video and files together may be sent.
func (e *Estimator) GetRate() wire.Bitrate { return wire.Bitrate(e.rate) }

// GetRoundTrip returns the smoothed round-trip time, queueing included.
func (e *Estimator) GetRoundTrip() time.Duration { return e.roundTrip }

// GetLossRatio returns the recent share of packets lost.
func (e *Estimator) GetLossRatio() float64 { return e.loss.recent.getRatio() }

// ReportReceived updates the estimate. The samples must have left through this estimator.
func (e *Estimator) ReportReceived(now time.Duration, report Report) {
	var newest Sample
	for _, sample := range report.Samples {
		if sample.endOffset > newest.endOffset {
			newest = sample
		}
	}
	if newest.endOffset <= e.reportedOffset {
		return
	}
	followsOutage := e.getSilence(now) > outageSilence
	elapsed := min(now-e.reportedAt, MaxReportInterval)
	e.updateRoundTrip(now - newest.SentAt - (report.SentAt - newest.ArrivedAt))
	e.reportedOffset, e.reportedAt, e.reportDueAt = newest.endOffset, now, now+MaxReportInterval
	e.delay.addSamples(now, report.Samples, e.depthScale)
	e.delivery.addSample(newest)
	e.depthScale = min(e.depthScale+elapsed.Seconds()/depthRecoveryTime.Seconds(), 1)
	if !followsOutage {
		e.respondToLoss(e.loss.addReport(now, report, newest.SentAt, e.delay.rawQueueDelay > minThreshold))
	}
	e.respondToDelay(now, elapsed)
}

func (e *Estimator) updateRoundTrip(sample time.Duration) {
	if e.delivery.isEmpty() {
		e.roundTrip = max(sample, 0)
	}
	e.roundTrip += (max(sample, 0) - e.roundTrip) / 4
}

// respondToLoss lowers the rate by the share of packets that congestion dropped.
func (e *Estimator) respondToLoss(congestionLoss float64) {
	if congestionLoss == 0 {
		return
	}
	e.setRate(e.rate * max((1-congestionLoss)*(1-baseGrowth), minLossGain))
	e.emptyLoopCount = 0
	if e.delay.queueDelay < 2*e.getThreshold() {
		e.depthScale = max(e.depthScale*minLossGain, minDepthScale)
	}
}

func (e *Estimator) respondToDelay(now, elapsed time.Duration) {
	deliveryRate, isMeasured := e.delivery.getRate()
	if !isMeasured {
		return
	}
	deliveryRate *= 1 - e.loss.congestionLoss
	threshold, loopDelay := e.getThreshold(), e.getLoopDelay()
	hasQueue := e.delay.queueDelay > threshold/2
	switch {
	case e.delay.queueDelay > threshold || e.draining && hasQueue:
		if !e.draining {
			e.delay.startDrain(now)
		}
		e.draining, e.emptyLoopCount = true, 0
		e.setRate(deliveryRate * max(1-e.delay.queueDelay.Seconds()/(drainLoopCount*loopDelay.Seconds()), minDrainGain))
		e.delay.checkDrain(now, loopDelay)
	case e.draining:
		e.draining = false
		e.setRate(max(e.rate, deliveryRate*(1-baseGrowth)))
	default:
		e.growRate(deliveryRate, elapsed.Seconds()/loopDelay.Seconds(), hasQueue)
	}
}

// growRate raises the rate for loopCount loop delays, but never far above what was delivered.
func (e *Estimator) growRate(deliveryRate, loopCount float64, hasQueue bool) {
	headroom := min(overshootBudget.Seconds()/e.getLoopDelay().Seconds(), maxHeadroom)
	growth := baseGrowth
	if !hasQueue {
		e.emptyLoopCount += loopCount
		growth = min(growth*math.Exp2(max(e.emptyLoopCount-cautiousLoopCount, 0)), 1)
	}
	e.setRate(max(e.rate, min(e.rate*(1+growth*loopCount), deliveryRate*(1+headroom))))
}

func (e *Estimator) setRate(rate float64) { e.rate = min(max(rate, minRate), e.maxRate) }

func (e *Estimator) getThreshold() time.Duration {
	scale := math.Sqrt(referenceRate / max(e.rate, referenceRate/4))
	return scaleDuration(minThreshold+scaleDuration(scaledThreshold, scale), e.depthScale)
}

func (e *Estimator) getLoopDelay() time.Duration { return e.roundTrip + MaxReportInterval }

// getSilence returns how long a report has been overdue.
func (e *Estimator) getSilence(now time.Duration) time.Duration {
	if e.sentOffset == e.reportedOffset {
		return 0
	}
	return max(now-e.reportDueAt, 0)
}

// isWindowFull reports whether more bytes in flight would only wait in a queue.
func (e *Estimator) isWindowFull() bool {
	duration := max(e.roundTrip-e.delay.queueDelay, 0) + MaxReportInterval + windowMargin
	return float64(e.sentOffset-e.reportedOffset) > e.rate/8*duration.Seconds()
}

// forgetInFlight stops waiting for reports of everything sent so far.
func (e *Estimator) forgetInFlight() {
	e.reportedOffset, e.framesEndAt = e.sentOffset, 0
	e.delivery.clearSamples()
}

func (e *Estimator) recordDatagram(now time.Duration, size int) Departure {
	if e.sentOffset == e.reportedOffset {
		e.reportDueAt = now + e.getLoopDelay()
	}
	e.sentOffset += int64(size)
	return Departure{SentAt: now, endOffset: e.sentOffset}
}

func (e *Estimator) recordFrame(now time.Duration, size int) Departure {
	departure := e.recordDatagram(now, size)
	duration := getSendDuration(size, e.rate)
	e.framesEndAt = min(max(e.framesEndAt, now), now+overshootBudget) + duration
	departure.serialization = e.framesEndAt - now
	return departure
}

func getSendDuration(size int, rate float64) time.Duration {
	return scaleDuration(time.Second, float64(size)*8/rate)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
