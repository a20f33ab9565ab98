package bandwidth

import "time"

// parameters holds the tuned values of the estimator. Check any change with scripts/corpus.sh.
type parameters struct {
	// memoryTime is the time over which the base delay, the longest queue, loss and pauses are remembered.
	memoryTime time.Duration
	// standingPeriod is half the time over which the least delay is the standing queue.
	// It spans the first packet of a burst, which waits for no other of its own.
	standingPeriod time.Duration
	// sampleCount is the number of samples in the means of the delay noise and of the packet spacing.
	sampleCount float64
	// The capacity is a mean over capacityPeriod, or over periodPacketCount packets on a slow route.
	capacityPeriod    time.Duration
	periodPacketCount float64
	// idleWeight is the weight of idle time in the capacity. It is weak evidence that the route would carry more.
	idleWeight float64
	// A flow that gets less than sharedRatio of the link's rate while it waits shares the queue with others.
	sharedRatio float64

	// reactionTime, plus the round trip, is the loop delay: the time from a change of rate to its measured effect.
	reactionTime time.Duration
	// The queue that starts a drain is visibleQueue, one packet, and scaledThreshold at startRate.
	// The last falls with the square root of the rate, so that the fastest flow of a link yields first.
	visibleQueue, scaledThreshold time.Duration
	// noiseGain times the delay noise is added for a flow that is alone, to use each rise of a fluctuating link.
	noiseGain float64
	// The rate aims at a queue of targetGain times that threshold, and is at least minDrainGain times the capacity.
	targetGain, minDrainGain float64

	// startRate fits a link of 0.5 Mbit/s. A relay can only lower it, because it knows nothing of the site's link.
	startRate float64
	// The limit grows by baseGrowth and additiveGrowth in each loop delay. After additiveRoundCount
	// loop delays without a queue, and away from the rate of the last congestion, that growth doubles in each.
	baseGrowth, additiveGrowth, additiveRoundCount float64
	// overshootBudget is the queue that growth may add before a report shows it.
	overshootBudget time.Duration
	// Congestion lowers the limit to yieldGain of the rate that has passed. One drain leaves
	// at least decreaseGain of the rate before it, and one overflow that share of the threshold.
	yieldGain, decreaseGain float64

	// overflowEvidence is the log-likelihood ratio at which the position of losses in their bursts shows an overflow.
	overflowEvidence float64
	// Loss is excessive after excessRunCount runs more than toleratedRunRatio for
	// each packet and randomLossGain times the random runs explain.
	excessRunCount, toleratedRunRatio, randomLossGain float64
	// maxRandomLoss is the share of lost packets above which loss never counts as random.
	maxRandomLoss float64
	// Each overflow multiplies the size of bursts by scaleGain. That scale and the threshold's are at least
	// minScale and the ratio of the longest queue to deepQueue. They return to 1 in recoveryTime.
	scaleGain, minScale     float64
	deepQueue, recoveryTime time.Duration

	// A flow that competes takes competingShare of the link.
	competingShare float64
}

var tuned = parameters{
	memoryTime:        10 * time.Second,
	standingPeriod:    50 * time.Millisecond,
	sampleCount:       28,
	capacityPeriod:    250 * time.Millisecond,
	periodPacketCount: 8,
	idleWeight:        0.1,
	sharedRatio:       0.7,

	reactionTime:    150 * time.Millisecond,
	visibleQueue:    10 * time.Millisecond,
	scaledThreshold: 40 * time.Millisecond,
	noiseGain:       8,
	targetGain:      1.3,
	minDrainGain:    0.3,

	startRate:          400_000,
	baseGrowth:         0.02,
	additiveGrowth:     8000,
	additiveRoundCount: 3,
	overshootBudget:    200 * time.Millisecond,
	yieldGain:          0.9,
	decreaseGain:       0.65,

	overflowEvidence:  3,
	excessRunCount:    8,
	toleratedRunRatio: 0.025,
	randomLossGain:    1.5,
	maxRandomLoss:     0.38,
	scaleGain:         0.33,
	minScale:          0.12,
	deepQueue:         400 * time.Millisecond,
	recoveryTime:      2 * time.Minute,

	competingShare: 0.42,
}
