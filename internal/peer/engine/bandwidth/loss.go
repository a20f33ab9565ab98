package bandwidth

import (
	"math"
	"time"
)

const (
	// lossMemoryPacketCount is the number of packets over which loss ratios are averaged.
	lossMemoryPacketCount = 600
	// minRandomLossRatio is assumed on every route. More than maxRandomLossRatio is never accepted as random.
	minRandomLossRatio = 0.01
	maxRandomLossRatio = 0.5
	// Loss is excessive if it exceeds the expected count by lossDeviationCount
	// standard deviations plus one burst of lossBurstCount packets.
	lossDeviationCount = 4
	lossBurstCount     = 7
	// Loss is heavy above heavyLossRatio of currentPacketCount packets, which is 2 s of minimal video.
	heavyLossRatio     = 0.15
	currentPacketCount = 60
	// maxReportWeight keeps one report, which may count the whole gap of an outage, below heavyLossRatio.
	maxReportWeight = 0.1
	// A test lowers the rate testDecreaseCount times and lasts minTestDuration, in
	// which the other flows of an overloaded link notice the loss too.
	testDecreaseCount = 3
	minTestDuration   = 1500 * time.Millisecond
)

// lossCounter counts packets. The counts are fractional because old packets fade out.
type lossCounter struct{ packetCount, lostCount float64 }

func (c *lossCounter) getRatio() float64 { return c.lostCount / max(c.packetCount, 1) }

// addCounts adds other and scales the result down to lossMemoryPacketCount.
func (c *lossCounter) addCounts(other lossCounter) {
	packetCount, lostCount := c.packetCount+other.packetCount, c.lostCount+other.lostCount
	scale := lossMemoryPacketCount / max(packetCount, lossMemoryPacketCount)
	c.packetCount, c.lostCount = packetCount*scale, lostCount*scale
}

// lossVerdict is what a report's losses mean for the rate.
type lossVerdict uint8

const (
	verdictNone lossVerdict = iota
	// verdictExcessive starts a test: the loss is above the route's random loss.
	verdictExcessive
	// verdictPersistent continues it: the last decrease did not remove the loss.
	verdictPersistent
	// verdictRandom ends it: the loss does not depend on the rate.
	verdictRandom
	// verdictCongestion ends it: the loss stopped at the lower rate.
	verdictCongestion
)

// lossClassifier separates congestion loss from random loss by a test: loss that
// remains through several decreases of the rate is random.
type lossClassifier struct {
	// recent covers all packets, test those of the test in progress, and round
	// those since the last verdict.
	recent, test, round lossCounter
	// currentRatio is the loss among about the last currentPacketCount packets.
	randomRatio, currentRatio float64
	// The test has lowered the rate decreaseCount times, last at loweredAt.
	decreaseCount            int
	testStartedAt, loweredAt time.Duration
}

func (c *lossClassifier) isTesting() bool { return c.decreaseCount > 0 }

// isHeavy reports whether the newest packets met more loss than a usable link has.
func (c *lossClassifier) isHeavy() bool { return c.currentRatio > heavyLossRatio }

// getExcessRatio returns the share of packets that the test attributes to congestion.
func (c *lossClassifier) getExcessRatio() float64 {
	return max(c.test.getRatio()-c.randomRatio, 0) / (1 - c.randomRatio)
}

// addReport takes the counts of a report whose newest packet was sent at sentAt.
func (c *lossClassifier) addReport(now time.Duration, counts lossCounter, sentAt time.Duration) lossVerdict {
	c.recent.addCounts(counts)
	c.currentRatio += (counts.getRatio() - c.currentRatio) * min(counts.packetCount/currentPacketCount, maxReportWeight)
	if c.isTesting() && sentAt < c.loweredAt+MaxReportInterval/2 {
		// The report's packets left at the rate before the decrease.
		return verdictNone
	}
	if c.round.addCounts(counts); c.isTesting() {
		return c.continueTest(now)
	}
	if c.round.packetCount >= lossMemoryPacketCount/2 {
		c.randomRatio = min(c.randomRatio, 2*c.round.getRatio())
	}
	expectedCount := max(c.randomRatio, minRandomLossRatio) * c.round.packetCount
	if c.round.lostCount <= expectedCount+lossDeviationCount*math.Sqrt(expectedCount)+lossBurstCount {
		return verdictNone
	}
	c.test, c.round, c.decreaseCount, c.testStartedAt, c.loweredAt = c.round, lossCounter{}, 1, now, now
	return verdictExcessive
}

func (c *lossClassifier) continueTest(now time.Duration) lossVerdict {
	testRatio, round := c.test.getRatio(), c.round
	if round.packetCount*testRatio < lossBurstCount {
		return verdictNone
	}
	c.round = lossCounter{}
	c.test.addCounts(round)
	verdict := verdictCongestion
	switch {
	case round.getRatio() < (c.randomRatio+testRatio)/2:
	case c.decreaseCount < testDecreaseCount || round.getRatio() > maxRandomLossRatio:
		c.decreaseCount, c.loweredAt = c.decreaseCount+1, now
		return verdictPersistent
	case now-c.testStartedAt < minTestDuration:
		return verdictNone
	default:
		c.randomRatio, verdict = min(c.test.getRatio(), maxRandomLossRatio), verdictRandom
	}
	c.decreaseCount = 0
	return verdict
}
