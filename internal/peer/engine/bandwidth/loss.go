package bandwidth

import (
	"math"
	"time"
)

const (
	// lossMemoryCount is the number of packets, and lossMemoryTime the time, over which a LossCounter forgets.
	lossMemoryCount = 400
	lossMemoryTime  = 10 * time.Second
	// lossPriorCount is the weight, in packets, of what is assumed about a route without measurements.
	lossPriorCount = 40
	// MaxLossRunCount is the most packets that one run of losses counts for, because an outage is no loss ratio.
	MaxLossRunCount = 8
	// Loss is excessive once excessLossCount packets more are lost than randomLossGain times the
	// random loss, plus toleratedLossRatio, explains.
	excessLossCount    = 12
	randomLossGain     = 1.5
	toleratedLossRatio = 0.02
	// Above visibleQueue, each packet that is lost beyond the loss without a queue lowers
	// the depth scale by overflowStep, down to minDepthScale.
	visibleQueue  = 10 * time.Millisecond
	overflowStep  = 0.1
	minDepthScale = 0.15
	// The scale recovers in depthRecoveryTime, or at once if packets pass a queue of deepQueue.
	depthRecoveryTime = time.Minute
	deepQueue         = 150 * time.Millisecond
)

// LossCounter averages the share of lost packets. The zero value has counted none.
type LossCounter struct {
	packetCount, lostCount float64
	updatedAt              time.Duration
}

// AddCounts takes packetCount resolved packets, of which lostCount were lost.
func (c *LossCounter) AddCounts(now time.Duration, packetCount, lostCount int) {
	decay := 1 / (1 + float64(packetCount)/lossMemoryCount + divideDurations(now-c.updatedAt, lossMemoryTime))
	*c = LossCounter{c.packetCount*decay + float64(packetCount), c.lostCount*decay + float64(lostCount), now}
}

// GetRatio returns the share of lost packets. With few recent packets it approaches assumedRatio.
func (c *LossCounter) GetRatio(assumedRatio float64) float64 {
	return (c.lostCount + assumedRatio*lossPriorCount) / (c.packetCount + lossPriorCount)
}

// lossClassifier separates congestion from random loss, which
// is the loss that remains without a queue and at a lower rate.
type lossClassifier struct {
	all, unqueued LossCounter
	// depthScale is below 1 if the route's queue overflows before it reaches the usual threshold.
	depthScale, randomRatio float64
	// packetCount and lostCount run from the last time that loss was as expected, or from loweredAt during a test.
	packetCount, lostCount float64
	// testedRatio is the excessive loss that started the test in progress, or 0.
	testedRatio float64
	loweredAt   time.Duration
}

// addReport takes a report whose packets met queue, and reports whether the rate must fall.
func (c *lossClassifier) addReport(now, elapsed time.Duration, report *Report, queue time.Duration) bool {
	c.all.AddCounts(now, report.PacketCount, report.LostCount)
	c.depthScale += divideDurations(elapsed, depthRecoveryTime)
	switch {
	case queue < visibleQueue:
		c.unqueued.AddCounts(now, report.PacketCount, report.LostCount)
	case queue < deepQueue:
		// A full relay spreads its drops over so many flows that none has excessive loss.
		expectedCount := float64(report.PacketCount) * (randomLossGain*c.unqueued.GetRatio(0) + toleratedLossRatio/4)
		c.depthScale *= math.Exp(overflowStep * (expectedCount - float64(report.LostCount)))
	default:
		c.depthScale = 1
	}
	c.randomRatio = min(c.randomRatio, 2*c.unqueued.GetRatio(0))
	isExcessive := len(report.Samples) > 0 && report.Samples[0].SentAt >= c.loweredAt && c.testLoss(report)
	if isExcessive {
		c.depthScale *= decreaseGain
		c.loweredAt = now
	}
	c.depthScale = min(max(c.depthScale, minDepthScale), 1)
	return isExcessive
}

// testLoss reports whether the loss has become excessive. The loss after the following decrease counts as random.
func (c *lossClassifier) testLoss(report *Report) bool {
	c.packetCount += float64(report.PacketCount)
	c.lostCount += float64(report.LostCount)
	ratio := c.lostCount / max(c.packetCount, 1)
	excessCount := c.lostCount - c.packetCount*(randomLossGain*c.randomRatio+toleratedLossRatio)
	switch {
	case c.testedRatio > 0 && c.packetCount*c.testedRatio < 2*excessLossCount:
		return false
	case c.testedRatio > 0:
		c.randomRatio, c.testedRatio = (c.randomRatio+ratio)/2, 0
	case excessCount > excessLossCount:
		c.testedRatio = ratio
	case excessCount > 0:
		return false
	}
	c.packetCount, c.lostCount = 0, 0
	return c.testedRatio > 0
}

// isOverflowing reports whether recent loss has come with a queue.
func (c *lossClassifier) isOverflowing() bool {
	return c.all.GetRatio(0) > randomLossGain*c.unqueued.GetRatio(0)+toleratedLossRatio
}
