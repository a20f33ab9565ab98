package bandwidth

import "time"

// depthMeter finds a queue that overflows before it reaches the usual threshold.
type depthMeter struct {
	// scale is the share of the usual threshold that fits the queue.
	scale float64
	// negatedPeak follows the longest wait of any packet, and newestQueue is the wait of the newest.
	negatedPeak windowedMinimum
	newestQueue time.Duration
	// unfilled counts the packets whose predecessor has not waited for nearly the longest time.
	unfilled LossCounter
}

// addReport follows the report's calls of delay.addDelay. It returns how many more of the
// packets that met the longest queue were lost than the loss of the others explains.
func (m *depthMeter) addReport(now time.Duration, report *Report, delay *delayFilter) (excessCount float64) {
	var full, unfilled struct{ packetCount, lostCount int }
	jitter := delay.getJitter()
	for _, sample := range report.Samples {
		class := &unfilled
		if m.newestQueue > max(scaleDuration(m.getPeak(jitter), tuned.sharedRatio), jitter+tuned.visibleQueue) {
			class = &full
		}
		// A run of losses counts once, because random loss comes in runs too.
		lostCount := min(sample.SkippedSize, 1, report.LostCount-full.lostCount-unfilled.lostCount)
		class.packetCount, class.lostCount = class.packetCount+lostCount+1, class.lostCount+lostCount
		m.newestQueue = sample.ArrivedAt - sample.SentAt - delay.base.getValue()
		m.negatedPeak.addLastingValue(now, -m.newestQueue)
	}
	m.unfilled.AddCounts(now, unfilled.packetCount, unfilled.lostCount)
	expectedCount := float64(full.packetCount) * (tuned.randomLossGain*m.unfilled.GetRatio(0) + tuned.toleratedRunRatio/8)
	return float64(full.lostCount) - expectedCount
}

// multiplyScale keeps the scale in proportion to the longest queue. All flows of a queue see about the
// same one, so those that have lost more packets do not yield to the others.
func (m *depthMeter) multiplyScale(factor float64, jitter time.Duration) {
	m.scale = m.limitScale(m.scale*factor, jitter)
}

func (m *depthMeter) limitScale(scale float64, jitter time.Duration) float64 {
	return min(max(scale, divideDurations(m.getPeak(jitter), tuned.deepQueue), tuned.minScale), 1)
}

func (m *depthMeter) getPeak(jitter time.Duration) time.Duration {
	return -m.negatedPeak.getValue() - jitter
}
