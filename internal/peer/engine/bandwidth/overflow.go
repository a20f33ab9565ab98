package bandwidth

import (
	"math"
	"time"
)

// tailLossShare is the probability under an overflow that, of two packets across
// a gap of which one is lost, it is the first. Under random loss it is a half.
const tailLossShare = 0.9

// overflowDetector tells an overflow from random loss by the position of the losses. A full queue or an empty token
// bucket drops the end of a burst, and has room again for the start of the next. Random loss hits both alike.
type overflowDetector struct {
	previous Outcome
	// evidence is the cumulative log-likelihood ratio of an overflow, as in a CUSUM test.
	evidence float64
	// packetCount packets have been resolved since evidence was last 0, and lostCount of them were lost.
	packetCount, lostCount float64
	// burstStarts counts the first packet of each burst.
	burstStarts LossCounter
	// The packets before ignoredUntil left before the response to the last overflow.
	ignoredUntil time.Duration
}

// addOutcomes returns the share of the packets that an overflow has dropped, or 0 while there is no proof of one.
func (d *overflowDetector) addOutcomes(now time.Duration, outcomes []Outcome) float64 {
	for _, outcome := range outcomes {
		previous, lostCount := d.previous, 0
		if d.previous = outcome; outcome.SentAt < d.ignoredUntil {
			continue
		}
		if outcome.IsLost {
			lostCount = 1
		}
		d.packetCount, d.lostCount = d.packetCount+1, d.lostCount+float64(lostCount)
		if outcome.SentAt == previous.SentAt {
			continue
		}
		d.burstStarts.AddCounts(now, 1, lostCount)
		if previous.IsLost && !outcome.IsLost {
			d.evidence += math.Log(2 * tailLossShare)
		} else if outcome.IsLost && !previous.IsLost {
			d.evidence += math.Log(2 * (1 - tailLossShare))
		}
		d.evidence -= tuned.overflowEvidence * divideDurations(outcome.SentAt-previous.SentAt, tuned.memoryTime)
		if d.evidence <= 0 {
			d.evidence, d.packetCount, d.lostCount = 0, 0, 0
		}
	}
	if d.evidence < tuned.overflowEvidence {
		return 0
	}
	passedRatio := (1 - d.lostCount/d.packetCount) / (1 - d.burstStarts.GetRatio(0))
	// An overflow that continues is found in half the time.
	d.evidence, d.packetCount, d.lostCount = tuned.overflowEvidence/2, 0, 0
	if 1-passedRatio < d.burstStarts.GetRatio(0)/2 {
		return 0
	}
	return max(1-passedRatio, math.SmallestNonzeroFloat64)
}
