package bandwidth

import (
	"math"
	"time"
)

const (
	// A packet has found the queue full if the one before it has waited for fullRatio
	// of the recent peak, and for visibleQueue more than the jitter.
	fullRatio    = 0.75
	visibleQueue = 10 * time.Millisecond
	// Each such packet that is lost beyond the loss ratio of the others lowers the scale by overflowStep.
	overflowStep = 0.5
	// The scale is at least minDepthScale, and the ratio of the peak to deepQueue. All flows of a queue
	// see about the same peak, so those that have lost more packets do not yield to the others.
	minDepthScale = 0.15
	deepQueue     = 300 * time.Millisecond
	// depthRecoveryTime is the time in which the scale returns to 1 without any evidence.
	depthRecoveryTime = time.Minute
)

// depthMeter finds a queue that overflows before it reaches the usual threshold.
type depthMeter struct {
	// scale is the share of the usual threshold that fits the queue.
	scale float64
	// negatedPeak follows the longest wait of any packet, and newestQueue is the wait of the newest.
	negatedPeak windowedMinimum
	newestQueue time.Duration
	// full counts the packets that have found the queue full, and unfilled the others.
	unfilled, full LossCounter
}

// addReport follows the report's calls of delay.addDelay.
func (m *depthMeter) addReport(now, elapsed time.Duration, report *Report, delay *delayFilter) {
	var full, unfilled struct{ packetCount, lostCount int }
	jitter := delay.getJitter()
	for _, sample := range report.Samples {
		class := &unfilled
		if m.newestQueue > max(scaleDuration(m.getPeak(jitter), fullRatio), jitter+visibleQueue) {
			class = &full
		}
		// A run of losses counts once, because random loss comes in runs too.
		lostCount := min(sample.SkippedSize, 1, report.LostCount-full.lostCount-unfilled.lostCount)
		class.packetCount, class.lostCount = class.packetCount+lostCount+1, class.lostCount+lostCount
		m.newestQueue = sample.ArrivedAt - sample.SentAt - delay.base.getValue()
		m.negatedPeak.addValue(now, basePeriod, -m.newestQueue)
	}
	m.full.AddCounts(now, full.packetCount, full.lostCount)
	m.unfilled.AddCounts(now, unfilled.packetCount, unfilled.lostCount)
	expectedCount := float64(full.packetCount) * (randomLossGain*m.unfilled.GetRatio(0) + toleratedLossRatio/4)
	m.scale += divideDurations(elapsed, depthRecoveryTime)
	m.multiplyScale(math.Exp(overflowStep*(expectedCount-float64(full.lostCount))), jitter)
}

// getMaxRandomRatio bounds the loss that may count as random. If loss is concentrated on the packets that found
// the queue full, one flow's lower rate may leave it unchanged only because the other flows keep the queue full.
func (m *depthMeter) getMaxRandomRatio() float64 {
	if ratio := m.unfilled.GetRatio(0); m.full.GetRatio(ratio) > randomLossGain*(ratio+toleratedLossRatio) {
		return 2 * ratio
	}
	return 1
}

func (m *depthMeter) multiplyScale(factor float64, jitter time.Duration) {
	m.scale = min(max(m.scale*factor, divideDurations(m.getPeak(jitter), deepQueue), minDepthScale), 1)
}

func (m *depthMeter) getPeak(jitter time.Duration) time.Duration {
	return -m.negatedPeak.getValue() - jitter
}
