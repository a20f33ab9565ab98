package bandwidth

import "time"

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
	minBurstScale      = 0.07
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

type lossVerdict uint8

const (
	lossExpected lossVerdict = iota
	// lossExcessive asks for a lower rate, and lossRandom means that the lower rate did not help.
	lossExcessive
	lossRandom
)

// lossClassifier separates congestion from random loss, which
// is the loss that remains without a queue and at a lower rate.
type lossClassifier struct {
	all, unqueued LossCounter
	// burstScale is below 1 after excessive loss, because colliding bursts lose packets at any rate.
	burstScale, randomRatio float64
	// maxRandomRatio bounds randomRatio. It is set before each report.
	maxRandomRatio float64
	// packetCount and lostCount run from the last time that loss was as expected, or from loweredAt during a test.
	packetCount, lostCount float64
	// testedRatio is the excessive loss that started the test in progress, or 0.
	testedRatio float64
	loweredAt   time.Duration
}

// addReport takes a report whose packets met queue, and returns what its loss means for the rate.
func (c *lossClassifier) addReport(now, elapsed time.Duration, report *Report, queue time.Duration) lossVerdict {
	c.all.AddCounts(now, report.PacketCount, report.LostCount)
	c.burstScale = min(c.burstScale+divideDurations(elapsed, depthRecoveryTime), 1)
	if queue < visibleQueue {
		c.unqueued.AddCounts(now, report.PacketCount, report.LostCount)
	}
	c.randomRatio = min(c.randomRatio, 2*c.unqueued.GetRatio(0), c.maxRandomRatio)
	if len(report.Samples) == 0 || report.Samples[0].SentAt < c.loweredAt {
		return lossExpected
	}
	return c.testLoss(now, report)
}

// testLoss finds excessive loss, and then measures how much of it remains at a lower rate.
func (c *lossClassifier) testLoss(now time.Duration, report *Report) (verdict lossVerdict) {
	c.packetCount += float64(report.PacketCount)
	c.lostCount += float64(report.LostCount)
	ratio := c.lostCount / max(c.packetCount, 1)
	excessCount := c.lostCount - c.packetCount*(randomLossGain*c.randomRatio+toleratedLossRatio)
	switch {
	case c.testedRatio > 0 && c.packetCount*c.testedRatio < 2*excessLossCount:
		return lossExpected
	case c.testedRatio > 0:
		congestionRatio := max(1-(1-c.testedRatio)/decreaseGain, 0)
		ratio -= congestionRatio
		if ratio > max(c.testedRatio/5, toleratedLossRatio) && ratio <= c.maxRandomRatio && !c.isOverflowing() {
			c.randomRatio, verdict = max(c.randomRatio, ratio), lossRandom
		}
		c.testedRatio = 0
	case excessCount > excessLossCount:
		c.testedRatio, c.loweredAt, verdict = ratio, now, lossExcessive
		c.burstScale = max(c.burstScale/2, minBurstScale)
	case excessCount > 0:
		return lossExpected
	}
	c.packetCount, c.lostCount = 0, 0
	return verdict
}

// isOverflowing reports whether recent loss has come with a queue.
func (c *lossClassifier) isOverflowing() bool {
	return c.all.GetRatio(0) > randomLossGain*c.unqueued.GetRatio(0)+toleratedLossRatio
}
