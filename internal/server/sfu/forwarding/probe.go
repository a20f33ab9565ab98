package forwarding

import (
	"math"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// Padding probes a viewer's link, at up to paddingGain times the rate that it needs, for probeDuration in each probeInterval.
	paddingGain   = 1.3
	probeDuration = 4 * time.Second
	probeInterval = 10 * time.Second
	// A later probe starts at probeStartGain times the estimate that the previous one left, and doubles in each probeDoublingTime.
	probeStartGain    = 0.5
	probeDoublingTime = time.Second
	// From minProbeStartRate, one probe reaches the rate of ordinary video.
	minProbeStartRate = 100_000
	// maxPaddingTime bounds the padding of one Advance.
	maxPaddingTime = 100 * time.Millisecond
)

// linkProbe paces the padding of a viewer without the main encoding. The estimate of an idle link drifts far above
// its capacity, so padding at that rate would queue the thumbnails for up to a second. The zero value is usable.
type linkProbe struct {
	// startRate is that of the next or current probe. testedRate is the newest estimate under padding.
	startRate, testedRate float64
}

// computePaddingRate returns bits per second. elapsed is the time for which the viewer has lacked the main encoding.
func (p *linkProbe) computePaddingRate(elapsed time.Duration, requiredRate float64, estimate wire.Bitrate) float64 {
	phase := elapsed % probeInterval
	if phase >= probeDuration {
		p.startRate = probeStartGain * p.testedRate
		return 0
	}
	if p.testedRate = float64(estimate); elapsed < probeInterval {
		return paddingGain * requiredRate
	}
	return min(max(p.startRate, minProbeStartRate)*math.Exp2(phase.Seconds()/probeDoublingTime.Seconds()), paddingGain*requiredRate)
}
