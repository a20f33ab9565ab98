package bandwidth

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Sizes, in bytes.
const (
	// packetOverhead approximates the IP, UDP and transport headers of one packet.
	packetOverhead = 60
	// maxBurstSize fits a default socket buffer and one segmentation offload call.
	maxBurstSize = 56 << 10
)

// Shares of a rate.
const (
	// videoPayloadShare is the part of the video's rate that the encoder gets.
	videoPayloadShare = float64(wire.MaxDatagramSize) / (wire.MaxDatagramSize + packetOverhead)
	// minFileShare is the part of the estimate that video leaves to waiting files.
	minFileShare = 0.3
	// priorityVideoShare is the part of its maximum bitrate up to which video has
	// priority. Above it, video takes no more than files do.
	priorityVideoShare = 0.7
	// keyframeShare bounds a keyframe's bitrate, because it is several times as large as other frames.
	keyframeShare = 0.4
	// outageShare is the part of its estimate at which video resumes on a long path.
	outageShare = 0.4
	// pacingGain lets the transport send a frame in less than a frame interval.
	pacingGain = 2.5
)

// Timing.
const (
	// burstInterval separates bursts of segments, which saves timers and system calls.
	burstInterval = 40 * time.Millisecond
	// minWindowMargin is the queueing delay that segments in flight may cause when reports stop.
	minWindowMargin = 100 * time.Millisecond
	// timerSlack is how late a burst's timer may fire without a loss of rate, as on a
	// starved CPU. idleSlack applies instead after a wait for data or for a report.
	timerSlack = 100 * time.Millisecond
	idleSlack  = 10 * time.Millisecond
	// maxFileHold bounds how long files wait for the keyframe of a recovery.
	maxFileHold = 200 * time.Millisecond
	// videoIdleTimeout is the time without a captured frame after which files get the whole rate.
	videoIdleTimeout = 1200 * time.Millisecond
	// fullQueueDelay is the queueing delay above which frames that exceed the
	// estimate are skipped. A frame is still fresh after twice this delay.
	fullQueueDelay = 400 * time.Millisecond
	// deadSilence is the silence after which only occasional frames test the path.
	// A shorter outage is no stall, so video continues through it.
	deadSilence = time.Second
	// maxTestFrameInterval bounds the time between those frames, and
	// testKeyframeInterval applies instead while a keyframe is requested.
	maxTestFrameInterval = 2 * time.Second
	testKeyframeInterval = time.Second
)

// Allocator divides the rate of one route's Estimator between video and files.
type Allocator struct {
	*Estimator
	// minVideoRate and maxVideoRate include packet headers.
	minVideoRate, maxVideoRate float64
	// recovering is true from the start of the route or of an epoch until a keyframe is sent.
	recovering bool
	overloaded bool
	// keyframeSize is that of the newest keyframe on any route, in bytes.
	keyframeSize int
	// framesEndAt is when the frames sent so far would have passed a link of the estimated rate.
	framesEndAt time.Duration
	frameSentAt time.Duration
	// framesHeldUntil lets the keyframe of a recovery pass before more frames queue behind it.
	framesHeldUntil time.Duration
	// discountedReportAt is the time of the last report before the newest outage.
	discountedReportAt time.Duration
	// probedUntil is the time until which an answered probe shows that the path is not dead.
	probedUntil time.Duration
	// segmentsEndAt is when the segments sent so far would have left at the file rate.
	segmentsEndAt time.Duration
	encoder       encoderUsage
}

// NewAllocator returns an Allocator for an encoder with the given limits.
func NewAllocator(estimator *Estimator, minVideoBitrate, maxVideoBitrate wire.Bitrate) *Allocator {
	return &Allocator{
		Estimator:    estimator,
		minVideoRate: float64(minVideoBitrate) / videoPayloadShare,
		maxVideoRate: float64(maxVideoBitrate) / videoPayloadShare,
		recovering:   true,
	}
}

// NewSuccessor returns the Allocator of the next route. No rate carries over, only how cautiously to find it.
func (a *Allocator) NewSuccessor(estimator *Estimator) *Allocator {
	estimator.caution, estimator.previousRouteRate = a.caution, cmp.Or(a.meanDeliveryRate, a.previousRouteRate)
	return &Allocator{
		Estimator: estimator, minVideoRate: a.minVideoRate, maxVideoRate: a.maxVideoRate,
		recovering: true, overloaded: a.overloaded, keyframeSize: a.keyframeSize,
	}
}

// EpochChanged resumes sending at once: nothing sent before will be reported. After
// an outage it resumes slowly, because the grant proves only that the downlink works.
func (a *Allocator) EpochChanged(now time.Duration) {
	a.flight.isConfirmed = a.flight.isConfirmed && a.flight.getSilence(now) <= outageSilence
	a.flight.reportedOffset, a.delivery.samples = a.flight.sentOffset, nil
	a.recovering, a.framesEndAt, a.delay.queueDelay = true, 0, 0
}

// ProbeAnswered records that the path carries small packets in both directions.
func (a *Allocator) ProbeAnswered(now time.Duration) { a.probedUntil = now + deadSilence }

// SetFilesWaiting states whether files have data to send.
func (a *Allocator) SetFilesWaiting(waiting bool) { a.filesWaiting = waiting }

// PlanFrame returns the bitrate at which to encode a captured frame, or 0 to skip it.
func (a *Allocator) PlanFrame(now time.Duration, keyframe bool) wire.Bitrate {
	captureInterval := now - (a.videoIdleAt - videoIdleTimeout)
	if now >= a.videoIdleAt {
		captureInterval = 0
	}
	a.videoIdleAt = now + videoIdleTimeout
	a.discountAfterOutage(now)
	rate := a.getVideoRate()
	switch {
	case keyframe && a.recovering:
		rate = a.minVideoRate
	case a.shouldSkipFrame(now, keyframe):
		return 0
	case !a.flight.isConfirmed || a.flight.getSilence(now) > outageSilence:
		rate = a.minVideoRate
	case keyframe:
		rate = max(min(rate, a.rate*keyframeShare), a.minVideoRate)
	}
	a.encoder.framePlanned(captureInterval, rate)
	return wire.Bitrate(rate*videoPayloadShare + 0.5)
}

// FrameSent records a frame of size payload bytes.
func (a *Allocator) FrameSent(now time.Duration, size int, keyframe bool) Departure {
	size = int(float64(size)/videoPayloadShare) + 1
	a.encoder.frameSent(size)
	departure := a.flight.recordSend(now, size)
	departure.serialization = getSendDuration(size, a.rate)
	a.frameSentAt, a.framesEndAt = now, min(max(a.framesEndAt, now), now+overshootBudget)+getSendDuration(size, a.getUsableRate())
	if keyframe {
		keyframeEndsAt := now + min(departure.serialization, maxFileHold)
		if a.keyframeSize = size; a.isCautious() {
			a.framesHeldUntil = now + getSendDuration(size, a.getCautiousPacingRate())
		} else if a.recovering && a.isLongPath() {
			a.framesHeldUntil = keyframeEndsAt
		}
		a.recovering, a.segmentsEndAt = false, max(a.segmentsEndAt, keyframeEndsAt)
	}
	return departure
}

// GetPacingRate returns the rate at which the transport may send the packets of a frame.
func (a *Allocator) GetPacingRate() wire.Bitrate {
	if a.isCautious() {
		return wire.Bitrate(a.getCautiousPacingRate())
	}
	return wire.Bitrate(max(a.rate, a.minVideoRate) * (1 + (pacingGain-1)*a.depthScale))
}

// GetBurstScale returns the share of the usual burst size that the route's queue holds.
func (a *Allocator) GetBurstScale() float64 {
	if a.isCautious() {
		return minBurstScale
	}
	return min(a.burstScale, 2*a.depthScale)
}

// GetFileRate returns the part of the estimate that video leaves.
func (a *Allocator) GetFileRate(now time.Duration) wire.Bitrate {
	if now >= a.videoIdleAt {
		return a.GetRate()
	}
	return wire.Bitrate(max(a.rate-a.getVideoRate()*a.encoder.getShare(), a.rate*minFileShare, minRate))
}

// GetBurstTime returns when the next burst of segments may start, and false
// while that needs a report.
func (a *Allocator) GetBurstTime() (time.Duration, bool) {
	rate, margin := a.rate, max(minWindowMargin, a.getThreshold(a.flight.reportedAt))
	if !a.flight.isConfirmed {
		rate = min(rate, maxStartRate)
	}
	if a.flight.reportedAt < a.videoIdleAt {
		// Video at its minimum bitrate must not fill the window by itself.
		rate = max(rate, a.minVideoRate/(1-minFileShare))
	}
	window := a.GetRoundTrip() + MaxReportInterval + margin
	return a.segmentsEndAt, float64(a.flight.getInFlightSize()) <= rate/8*window.Seconds()
}

// GetBurstSize returns how many bytes of segments one burst holds.
func (a *Allocator) GetBurstSize(now time.Duration) int {
	return min(int(float64(a.GetFileRate(now))/8*burstInterval.Seconds()*a.GetBurstScale()), maxBurstSize)
}

// FilesWereIdle forfeits the rate that files could not use until now.
func (a *Allocator) FilesWereIdle(now time.Duration) {
	a.segmentsEndAt = max(a.segmentsEndAt, now-idleSlack)
}

// DatagramSent charges a datagram of size bytes to the file rate.
func (a *Allocator) DatagramSent(now time.Duration, size int) Departure {
	size += packetOverhead
	a.segmentsEndAt = max(a.segmentsEndAt, now-timerSlack) + getSendDuration(size, float64(a.GetFileRate(now)))
	return a.flight.recordSend(now, size)
}

// getUsableRate returns the estimate, which counts lost bytes, less heavy loss and its repair.
func (a *Allocator) getUsableRate() float64 {
	if !a.loss.isHeavy() {
		return a.rate
	}
	return max(a.rate*(1-a.loss.currentRatio)*(1-a.loss.currentRatio), minRate)
}

func (a *Allocator) getVideoRate() float64 {
	if a.overloaded {
		return a.minVideoRate
	}
	rate := a.getUsableRate()
	if a.filesWaiting {
		rate = max(min(rate*(1-minFileShare), a.maxVideoRate*priorityVideoShare), rate/2)
	}
	return min(max(rate, a.minVideoRate), a.maxVideoRate)
}

// discountAfterOutage lowers the rate of a long path once per outage. The sessions of a
// site return together, and an excess would freeze them again before any report showed it.
func (a *Allocator) discountAfterOutage(now time.Duration) {
	if a.flight.getSilence(now) > deadSilence && a.discountedReportAt != a.flight.reportedAt && a.isLongPath() {
		a.discountedReportAt = a.flight.reportedAt
		a.setRate(max(a.rate*outageShare, min(a.rate, maxStartRate)))
	}
}

// shouldSkipFrame reports whether the path is dead, busy with a keyframe, or too slow for the minimum bitrate.
func (a *Allocator) shouldSkipFrame(now time.Duration, keyframe bool) bool {
	if silence := a.flight.getSilence(now); silence > deadSilence && now >= a.probedUntil {
		interval := min(silence/4, maxTestFrameInterval)
		if keyframe {
			interval = max(interval, testKeyframeInterval)
		}
		return now-a.frameSentAt < interval
	}
	if a.loss.isHeavy() && now+ordinarySerialization < a.framesEndAt {
		// A queue shorter than fullQueueDelay shows overload only as loss.
		return true
	}
	return now < a.framesHeldUntil || now < a.framesEndAt && (a.delay.queueDelay > fullQueueDelay || a.maxRate < a.minVideoRate)
}

func getSendDuration(size int, rate float64) time.Duration {
	return scaleDuration(time.Second, float64(size)*8/rate)
}
