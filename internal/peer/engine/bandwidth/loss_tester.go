package bandwidth

import "time"

// lossCounts counts packets, the lost ones among them, and their runs.
type lossCounts struct{ packetCount, lostCount, runCount float64 }

func (c lossCounts) getRatios() (lossRatio, runRatio float64) {
	return c.lostCount / max(c.packetCount, 1), c.runCount / max(c.packetCount, 1)
}

// lossTester finds the congestion that the position of losses does not show, as behind CoDel. It asks for a lower
// rate if loss exceeds the random loss. What remains at that rate is random. It counts runs of losses,
// because random loss comes in runs whose lengths vary widely.
type lossTester struct {
	// runs counts all runs, and randomRatio is the number of random ones for each packet.
	runs        LossCounter
	randomRatio float64
	runLength   int
	// recent runs from the last time that loss was as expected, or from loweredAt.
	// tested is the excessive loss that has started the test in progress, if there is one.
	recent, tested lossCounts
	loweredAt      time.Duration
}

func (t *lossTester) countOutcomes(now time.Duration, outcomes []Outcome) {
	runCount := 0
	for _, outcome := range outcomes {
		startsRun := outcome.IsLost && t.runLength%MaxLossRunCount == 0
		if t.runLength++; !outcome.IsLost {
			t.runLength = 0
		} else if startsRun {
			runCount++
		}
		if outcome.SentAt < t.loweredAt {
			continue
		}
		if t.recent.packetCount++; outcome.IsLost {
			t.recent.lostCount++
		}
		if startsRun {
			t.recent.runCount++
		}
	}
	t.runs.AddCounts(now, len(outcomes), runCount)
}

// addOutcomes returns the share of the packets that congestion may have dropped, or 0.
// isRefuted is true if the lower rate has not helped.
func (t *lossTester) addOutcomes(now time.Duration, outcomes []Outcome) (droppedRatio float64, isRefuted bool) {
	t.countOutcomes(now, outcomes)
	t.randomRatio = min(t.randomRatio, tuned.randomLossGain*t.runs.GetRatio(t.randomRatio))
	lossRatio, runRatio := t.recent.getRatios()
	testedLossRatio, testedRunRatio := t.tested.getRatios()
	excessCount := max(
		t.recent.runCount-t.recent.packetCount*(tuned.randomLossGain*t.randomRatio+tuned.toleratedRunRatio),
		(t.recent.lostCount-t.recent.packetCount*tuned.maxRandomLoss)/3,
	)
	switch {
	case testedRunRatio > 0 && t.recent.packetCount*testedRunRatio < 2*tuned.excessRunCount:
		return 0, false
	case testedRunRatio > 0:
		hasRemained := runRatio*tuned.randomLossGain > testedRunRatio && lossRatio*tuned.randomLossGain > testedLossRatio
		if isRefuted = hasRemained && lossRatio < tuned.maxRandomLoss; isRefuted {
			t.randomRatio = max(t.randomRatio, runRatio)
		}
		t.tested = lossCounts{}
	case excessCount > tuned.excessRunCount:
		t.tested, t.loweredAt = t.recent, now
		// CoDel stops dropping only once its queue has emptied.
		droppedRatio = 1 - (1-lossRatio*max(1-t.randomRatio/runRatio, 0.5))*tuned.yieldGain*tuned.yieldGain
	case excessCount > 0:
		return 0, false
	}
	t.recent = lossCounts{}
	return droppedRatio, isRefuted
}

// restartCounts follows a lower rate for another reason.
func (t *lossTester) restartCounts(now time.Duration) {
	t.recent, t.tested, t.loweredAt = lossCounts{}, lossCounts{}, now
}
