package dataplane

import (
	"math"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
)

// On a crowded link, every call pays for the repair and the headers of all others. journal/crowded-sites.md has the measurements.

const (
	// The essential rate has videoOverheadGain times the smallest frames, speechOverheadGain times the speech, and feedbackRate.
	videoOverheadGain  = 1.05
	speechOverheadGain = 1.5
	feedbackRate       = 15_000
	// The parity of speech takes at most crowdedParityShare of the rate above the essential one.
	crowdedParityShare = 0.2
	// Packets of speech share a datagram if the headers would take more than
	// crowdedHeaderShare of the rate. None waits longer than maxCrowdedSpeechInterval for that.
	crowdedHeaderShare       = 0.05
	maxCrowdedSpeechInterval = 80 * time.Millisecond
)

// getEssentialRate returns the rate below which frames are skipped, or 0 without video.
func (p *Plane) getEssentialRate() float64 {
	track := p.tracks.getMain()
	if track.plannedAt == 0 || p.now-track.plannedAt > 2*lowRatePeriod {
		return 0
	}
	rate := videoOverheadGain*float64(track.limits.getBitrates().KeyframeFloor) +
		speechOverheadGain*float64(p.speech.sourceRate.getRate(p.now)) + feedbackRate
	if p.getFilePlane().transfers.Sender.GetHealth().Expected {
		return rate / (1 - route.MinFileShare)
	}
	return rate
}

// getRepairRate returns the rate at which the oldest frame is assumed to be resent on best. A keyframe must wait for
// the camera, so that frame is usually worth sending even if the later ones are not. Those of a whole site are not.
func (p *Plane) getRepairRate(best *route.Route) float64 {
	if best.IsFailingOver(p.now) || best.Estimator.IsCrowded() && best.IsRestarting() {
		return best.Estimator.GetRate()
	}
	return math.Inf(1)
}

// getCrowdedSpeechInterval returns the least time between two records of speech on a crowded route.
func getCrowdedSpeechInterval(selected *route.Route) time.Duration {
	return min(bandwidth.GetSendDuration(speechHeaderSize, crowdedHeaderShare*selected.Estimator.GetRate()), maxCrowdedSpeechInterval)
}
