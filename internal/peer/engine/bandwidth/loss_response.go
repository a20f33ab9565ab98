package bandwidth

import (
	"math"
	"time"
)

// overflowMemory is what the recent overflows have shown.
type overflowMemory struct {
	// passedRate has passed the newest one.
	passedRate float64
	// burstScale is below 1 after an overflow, because large bursts cause one at any rate. growthScale is below 1
	// after several at about one rate. That is a policer, whose bucket hides any growth for seconds.
	burstScale, growthScale float64
}

// respondToLoss lowers the limit and the scales after an overflow, and lets the scales recover.
func (e *Estimator) respondToLoss(now, elapsed time.Duration, report *Report) {
	memory, recovery, jitter := &e.overflows, divideDurations(elapsed, tuned.recoveryTime), e.delay.getJitter()
	memory.burstScale, memory.growthScale = min(memory.burstScale+recovery, 1), min(memory.growthScale+recovery, 1)
	excessCount := e.depth.addReport(now, report, &e.delay)
	if e.depth.scale += recovery; !e.spacing.isShared() {
		// The position of losses shows the overflow of a flow's own queue with less noise.
		excessCount = min(excessCount, 0)
	}
	e.depth.multiplyScale(math.Pow(tuned.decreaseGain, excessCount), jitter)
	e.yieldToFullRelay(excessCount, jitter)
	e.yieldToSharedOverflow(now, e.sizeBias.addOutcomes(now, elapsed, report.Outcomes))

	droppedRatio, isRefuted := e.detector.addOutcomes(now, report.Outcomes), false
	isTest := droppedRatio == 0
	if isTest {
		droppedRatio, isRefuted = e.tester.addOutcomes(now, report.Outcomes)
	} else {
		e.tester.restartCounts(now)
	}
	if droppedRatio > 0 {
		e.handleOverflow(now, droppedRatio, isTest)
	} else if isRefuted {
		e.depth.multiplyScale(1/tuned.decreaseGain, jitter)
		*memory = overflowMemory{burstScale: min(memory.burstScale/tuned.scaleGain, 1), growthScale: 1}
		e.uncongestedRoundCount, e.congestedRate = math.Inf(1), 0
	}
}

// yieldToFullRelay lowers the limit of a relayed flow for each of excessCount losses in a short shared queue. Each of a
// relay's many flows loses too few packets to prove an overflow in time. Bursts that arrive whole only look shared.
func (e *Estimator) yieldToFullRelay(excessCount float64, jitter time.Duration) {
	if excessCount <= 0 || e.state == compete || e.spacing.isUnspaced() || !e.isShortRelayQueue(e.depth.getPeak(jitter)/2) {
		return
	}
	e.setLimit(max(e.limit*math.Pow(tuned.yieldGain, excessCount), min(e.limit, tuned.startRate)))
	e.congestedRate = e.limit
}

func (e *Estimator) handleOverflow(now time.Duration, droppedRatio float64, isTest bool) {
	memory, jitter, isShared := &e.overflows, e.delay.getJitter(), e.spacing.isShared()
	passedRate, leastRate := min(e.limit, e.deliveryRate)*(1-droppedRatio), 0.0
	if e.crowding.isActive || isShared && e.depth.getPeak(jitter) > 2*tuned.visibleQueue &&
		e.GetLossRatio(0) < tuned.maxRandomLoss*tuned.decreaseGain {
		// A flow that ignores loss may cause the overflow, and would take everything.
		leastRate = min(e.limit, e.getReservedRate())
	}
	e.setLimit(max(passedRate*tuned.yieldGain, leastRate))
	e.uncongestedRoundCount, e.detector.ignoredUntil = 0, now
	if !e.crowding.isActive && !isTest && !e.losesBurstStarts() {
		// This response suffices if the overflow is the flow's own.
		e.sizeBias.evidence = 0
	}
	if e.state == startup || e.state == compete && 1-droppedRatio < tuned.yieldGain {
		e.state = steady
	}
	if !isShared && now-e.longQueueAt < 2*e.getLoopDelay() {
		// A fade or a pause has filled a queue that is long enough for the control law.
		return
	}
	e.depth.multiplyScale(tuned.decreaseGain, jitter)
	memory.burstScale = e.depth.limitScale(memory.burstScale*tuned.scaleGain, jitter)
	// A policer passes about the same rate each time, which is far below the link's.
	// The test at a lower rate is no evidence of one, because random loss starts it too.
	if !isTest {
		isRepeated := passedRate*tuned.decreaseGain < memory.passedRate && passedRate > memory.passedRate*tuned.scaleGain &&
			passedRate < e.GetLinkRate()*tuned.sharedRatio
		if memory.growthScale *= tuned.scaleGain; !isRepeated {
			memory.growthScale = 1
		}
		memory.passedRate = passedRate
	}
	if memory.growthScale < 1 || isShared {
		e.congestedRate = passedRate
	}
}
