package dataplane

// On a fading link, the queue that is predicted now is mostly gone or much longer a moment later.
// Large frames are therefore a risk, and small ones rarely are. journal/fading-links.md has the measurements.

import (
	"math"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// The smallest frames continue at movingFrameShare of the frame rate, which counts as moving video,
	// until the predicted queue reaches maxFadeQueue or a packet is unreported for maxFadeFlightAge.
	movingFrameShare = 0.6
	maxFadeQueue     = 650 * time.Millisecond
	maxFadeFlightAge = 1200 * time.Millisecond
	// Frames of over maxSmallBitrate take several packets, and would add more delay than they save.
	maxSmallBitrate wire.Bitrate = 130_000
	// resumedVideoShare of the rate applies just after a pause, whose backlog leaves in a burst that overstates the capacity.
	resumedVideoShare = 0.5
	// From this multiple of the rate of speech, its backlog shrinks beside the video.
	minSharedSpeechGain = 4
)

// In a deep fade, only thumbnails leave after maxDeepFadeUnreportedTime without a report. For
// deepFadeCautionTime after each pause, frames get at most deepFadeRate, in bits per second.
const (
	maxDeepFadeUnreportedTime = 200 * time.Millisecond
	deepFadeCautionTime       = 2 * time.Second
	deepFadeRate              = 80_000
)

// adaptRateToFades returns the video's rate on best, given the rate that suits a steady link.
func (p *Plane) adaptRateToFades(best *route.Route, rate float64) float64 {
	track := p.tracks.getMain()
	if track.forwarder != nil || !p.routes.IsFading(p.now) {
		return rate
	}
	limit := p.getDeepFadeLimit(best)
	if rate = min(rate, limit); limit == 0 {
		return 0
	}
	if best.HasJustPaused(p.now) {
		rate = min(rate, max(float64(track.limits.MinBitrate), resumedVideoShare*rate))
	}
	bitrates := track.limits.getBitrates()
	floor, isReported := min(bitrates.DeltaFloor, bitrates.Min), best.GetFlightAge(p.now) < maxFadeFlightAge || best.IsDelivering(p.now)
	if floor <= maxSmallBitrate && isReported && best.Estimator.GetQueueDelay() < maxFadeQueue && p.carriesBothMedia(best) {
		rate = max(rate, movingFrameShare*float64(floor))
	}
	return rate
}

func (p *Plane) isInDeepFade(best *route.Route) bool {
	return p.config.LimitsDeepFades && best.PausesOften(p.now)
}

// getDeepFadeLimit returns the highest rate of the main encoding on best, which is infinite outside a deep fade.
func (p *Plane) getDeepFadeLimit(best *route.Route) float64 {
	switch {
	case !p.isInDeepFade(best) || !p.tracks.getMain().thumbnail.planner.IsActive(p.now):
		return math.Inf(1)
	case best.GetUnreportedTime(p.now) > maxDeepFadeUnreportedTime:
		return 0
	case best.GetResumedTime(p.now) < deepFadeCautionTime:
		return deepFadeRate
	default:
		return math.Inf(1)
	}
}

// getUnknownTime returns video.Budget.UnreportedTime. The queue of a fading link's reports is no reason to skip frames.
func (p *Plane) getUnknownTime(best *route.Route) time.Duration {
	if best.IsDelivering(p.now) && p.routes.IsFading(p.now) {
		return 0
	}
	return best.GetUnreportedTime(p.now)
}

// yieldsToSpeech reports whether video stops for late speech. A fading link can return at once, and then carries both.
func (p *Plane) yieldsToSpeech(best *route.Route) bool {
	return p.now < p.speech.videoResumesAt && (!p.carriesBothMedia(best) || !p.routes.IsFading(p.now))
}

func (p *Plane) carriesBothMedia(best *route.Route) bool {
	return best.Estimator.GetCapacity() > minSharedSpeechGain*float64(p.speech.sourceRate.getRate(p.now))
}
