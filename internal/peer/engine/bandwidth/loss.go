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
	// lossExcessive asks for a lower rate.
	lossExcessive
	// lossRandom means that the lower rate did not help.
	lossRandom
)

// lossClassifier separates congestion from random loss, which is the loss that remains at a lower rate.
type lossClassifier struct {
	randomRatio float64
	// packetCount and lostCount run from the last time that loss was as expected, or from loweredAt during a test.
	packetCount, lostCount float64
	// testedRatio is the excessive loss that started the test in progress, or 0.
	testedRatio float64
	loweredAt   time.Duration
}

// addCounts takes the counts of a report whose packets were sent from sentAt on.
func (c *lossClassifier) addCounts(now, sentAt time.Duration, packetCount, lostCount int) lossVerdict {
	if sentAt < c.loweredAt {
		return lossExpected
	}
	c.packetCount += float64(packetCount)
	c.lostCount += float64(lostCount)
	ratio, verdict := c.lostCount/max(c.packetCount, 1), lossExpected
	excessCount := c.lostCount - c.packetCount*(randomLossGain*c.randomRatio+toleratedLossRatio)
	switch {
	case c.testedRatio > 0 && c.packetCount*c.testedRatio < 2*excessLossCount:
		return lossExpected
	case c.testedRatio > 0:
		if ratio > (c.testedRatio+c.randomRatio)/2 && ratio < 2*c.randomRatio {
			verdict = lossRandom
		}
		c.randomRatio, c.testedRatio = (c.randomRatio+ratio)/2, 0
	case excessCount > excessLossCount:
		c.testedRatio, c.loweredAt, verdict = ratio, now, lossExcessive
	case excessCount > 0:
		return lossExpected
	}
	c.packetCount, c.lostCount = 0, 0
	return verdict
}
