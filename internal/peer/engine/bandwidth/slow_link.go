package bandwidth

// On a slow link most frames are one packet, whose sending time hides in the base delay, and a short queue drops
// whole packets without a gap. Both make the capacity seem higher than the link's rate, which only bursts show.

import (
	"math"
	"time"
)

const (
	slowLinkRate = 300_000
	// slowLinkShare leaves room for the packets that no report describes.
	slowLinkShare = 0.95
)

// getMaxCapacity returns the capacity of a slow link that is steady, and infinity for any other.
func (m *spacingMeter) getMaxCapacity() float64 {
	rate := m.backlogged.getLinkRate()
	if m.isIntermittent || rate >= slowLinkRate {
		return math.Inf(1)
	}
	if m.recent.burstTime > 0 {
		// The long mean is slow to notice a faster link.
		rate = max(rate, m.recent.getLinkRate())
	}
	return max(slowLinkShare*rate, minRate)
}

// HasSteadySlowLink reports whether the capacity is limited to slowLinkShare of the link's rate.
func (e *Estimator) HasSteadySlowLink() bool { return !math.IsInf(e.spacing.getMaxCapacity(), 1) }

// limitSkippedSize returns how many of the bytes lost before sample can have used
// a slow link in the interval since the previous arrival. It is 0 only if none was lost.
func (m *spacingMeter) limitSkippedSize(sample Sample, interval time.Duration) int {
	rate := m.backlogged.getLinkRate()
	if rate >= slowLinkRate {
		return sample.SkippedSize
	}
	return min(sample.SkippedSize, max(int(GetSendSize(interval, rate))-sample.Size-sample.UnreportedSize, 1))
}
