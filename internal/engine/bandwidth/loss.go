package bandwidth

import (
	"math"
	"time"
)

const (
	// minRoundPacketCount is the least number of packets from which a loss ratio is judged.
	minRoundPacketCount = 40
	// lossMemoryPacketCount is the number of packets over which loss ratios are averaged.
	lossMemoryPacketCount = 600
	// toleratedLossRatio is the least random loss that every path is assumed to have.
	toleratedLossRatio = 0.01
	// lossDeviationCount is how many standard deviations of independent loss are
	// still random. It is high because losses come in bursts.
	lossDeviationCount = 5
)

// lossCounter counts packets. The counts are fractional because old packets fade out.
type lossCounter struct{ packetCount, lostCount float64 }

func (c *lossCounter) getRatio() float64 { return c.lostCount / max(c.packetCount, 1) }

// mergeCounts adds other and scales the result down to lossMemoryPacketCount.
func (c *lossCounter) mergeCounts(other lossCounter) {
	scale := min(lossMemoryPacketCount/(c.packetCount+other.packetCount), 1)
	c.packetCount, c.lostCount = (c.packetCount+other.packetCount)*scale, (c.lostCount+other.lostCount)*scale
}

// lossClassifier separates congestion loss from random loss by experiment: loss
// that remains after the rate was lowered, and without a queue, is random.
type lossClassifier struct {
	recent, random, round lossCounter
	// congestionLoss is the share of the last round's packets lost beyond random loss.
	congestionLoss float64
	// loweredAt is when loss last lowered the rate. Packets sent before are not judged.
	loweredAt time.Duration
}

// addReport returns the share of packets lost to congestion if the report ends a
// round, and otherwise 0. sentAt is when the report's newest packet was sent.
func (c *lossClassifier) addReport(now time.Duration, report Report, sentAt time.Duration, hasQueue bool) float64 {
	counts := lossCounter{float64(report.PacketCount), float64(report.LostPacketCount)}
	c.recent.mergeCounts(counts)
	if c.congestionLoss > 0 && sentAt < c.loweredAt+MaxReportInterval/2 {
		return 0
	}
	c.round = lossCounter{c.round.packetCount + counts.packetCount, c.round.lostCount + counts.lostCount}
	if c.round.packetCount < minRoundPacketCount {
		return 0
	}
	round, followsDecrease := c.round, c.congestionLoss > 0
	c.round, c.congestionLoss = lossCounter{}, 0
	randomRatio := max(c.random.getRatio(), toleratedLossRatio)
	expectedCount := randomRatio * round.packetCount
	isExcessive := round.lostCount > expectedCount+lossDeviationCount*math.Sqrt(expectedCount*(1-randomRatio))+1
	if round.getRatio() < randomRatio || !hasQueue && (followsDecrease || !isExcessive) {
		c.random.mergeCounts(round)
	}
	if isExcessive {
		c.congestionLoss, c.loweredAt = (round.getRatio()-randomRatio)/(1-randomRatio), now
	}
	return c.congestionLoss
}
