package bandwidth

import (
	"math"
	"time"
)

// maxBiasRunLength is the number of losses of one run that count. The later ones are correlated with them.
const maxBiasRunLength = 2

// sizeBiasDetector finds an overflow that many flows cause together. Their queue or token bucket is then nearly full
// at all times, so that the position of a loss shows little. It still drops a packet in proportion to its
// exposure: the bytes of its burst, up to and including its own. Random loss is independent of them.
type sizeBiasDetector struct {
	// burstSize bytes have been resolved of the burst that left at burstSentAt.
	burstSentAt time.Duration
	burstSize   float64
	runLength   int
	// exposureSum divided by packetCount is the recent mean exposure.
	exposureSum, packetCount float64
	// evidence is the cumulative log-likelihood ratio of an overflow, as in a CUSUM test. It is at most biasEvidence.
	evidence float64
	// overflowedAt is when evidence last reached biasEvidence, or 0.
	overflowedAt time.Duration
}

// addOutcomes returns the evidence above biasEvidence. It grows with each packet that
// an overflow drops, and is 0 while the random losses since the last one offset that.
func (d *sizeBiasDetector) addOutcomes(now, elapsed time.Duration, outcomes []Outcome) (excess float64) {
	d.evidence = max(d.evidence-divideDurations(elapsed, tuned.memoryTime), 0)
	for _, outcome := range outcomes {
		if outcome.SentAt != d.burstSentAt {
			d.burstSentAt, d.burstSize = outcome.SentAt, 0
		}
		d.burstSize += float64(outcome.Size)
		exposure, decay := min(d.burstSize, crowded.maxExposure), 1-1/tuned.sampleCount
		d.exposureSum, d.packetCount = d.exposureSum*decay+exposure, d.packetCount*decay+1
		if d.runLength++; !outcome.IsLost {
			d.runLength = 0
		} else if d.runLength <= maxBiasRunLength {
			ratio := crowded.randomLossShare + (1-crowded.randomLossShare)*exposure*d.packetCount/d.exposureSum
			d.evidence = max(d.evidence+math.Log(ratio), 0)
		}
	}
	if excess = max(d.evidence-crowded.biasEvidence, 0); excess > 0 {
		d.evidence, d.overflowedAt = crowded.biasEvidence, now
	}
	return excess
}

func (d *sizeBiasDetector) hasOverflowedSince(start time.Duration) bool {
	return d.overflowedAt != 0 && d.overflowedAt > start
}

// hasOverflowed reports whether an overflow is within memoryTime of now.
func (d *sizeBiasDetector) hasOverflowed(now time.Duration) bool {
	return d.hasOverflowedSince(now - tuned.memoryTime)
}
