package bandwidth

import (
	"math"
	"time"
)

const (
	// fullRelayDelay is the least delay that a flow measures while a relay's queue of 50 ms overflows.
	fullRelayDelay = 20 * time.Millisecond
	// Above that delay, loss is expected up to unqueuedLossGain times its ratio below it, plus toleratedLossRatio.
	unqueuedLossGain   = 1.5
	toleratedLossRatio = 0.005
	// overflowStep is the relative change of the depth scale for each lost packet more or less than expected.
	overflowStep = 0.1
)

// overflowDetector finds loss that coincides with queueing. A full relay spreads its
// drops over hundreds of flows, so that none sees enough for a loss test.
type overflowDetector struct{ unqueued lossCounter }

// addReport returns the factor by which the depth scale changes.
func (d *overflowDetector) addReport(counts lossCounter, queueDelay time.Duration) float64 {
	if queueDelay < fullRelayDelay {
		d.unqueued.addCounts(counts)
		return 1
	}
	expectedCount := counts.packetCount * (unqueuedLossGain*d.unqueued.getRatio() + toleratedLossRatio)
	return math.Exp(overflowStep * (expectedCount - counts.lostCount))
}
