package bandwidth

import "time"

// crowdingParameters holds the tuned values for crowded links. Check any change with scripts/corpus.sh.
type crowdingParameters struct {
	// A flow with less than one of flowCount equal shares finds its link crowded.
	// Above longRoundTrip, the drains of even a few calls cost frames, and longRouteFlowCount applies.
	flowCount, longRouteFlowCount float64
	longRoundTrip                 time.Duration
	// The flow must also have less than maxRate, or maxShortRouteRate on a short route without a shared overflow.
	// Any rate qualifies in an overflow that drops sharedStartLossRatio of the first packets of bursts.
	maxRate, maxShortRouteRate, sharedStartLossRatio float64
	// The law acts once in each loop delay. Above maxRoundTrip, which includes the queue and exceeds two satellite hops, that is too slow.
	maxRoundTrip time.Duration
	// The target is the queue for a flow that has surplus above its essential rate, and a loop delay of loopDelay. It
	// scales with the inverse of the surplus, from minSurplus on, and with the loop delay, each raised to its exponent.
	target, loopDelay             time.Duration
	surplus, minSurplus           float64
	surplusExponent, loopExponent float64
	// The rate is lower by proportionalGain for a queue of one loop delay, but at least minGain times the limit.
	// The limit changes by integralGain in each loop delay for that distance from the target.
	proportionalGain, integralGain, minGain float64
	// The limit grows to at most maxLead times the delivery rate.
	maxLead float64
	// A drain lowers the rate by drainGain, and by that again in each loop delay. A queueProbe lowers it by probeGain,
	// and follows the least delay after probeInterval, which is shorter than the memory of the base delay.
	drainGain, probeGain float64
	probeInterval        time.Duration
	// Responsive flows drain for less than drainShare of the time. maxDrainRoundCount further loop delays show another kind.
	// So does a queue that leaves the flow less than one of maxFlowCount equal shares.
	drainShare, maxDrainRoundCount, maxFlowCount float64
	// Above lossyRatio, a queue probably overflows. From half of that, each lost share adds lossGain times the queue to it.
	lossyRatio, lossGain float64
	// A flow that responds to loss causes no shared overflow of collapseLossRatio, so an earlier sign of one no longer counts.
	collapseLossRatio float64

	// The link is overloaded above a queue of overloadQueue and overloadLoopShare of the loop delay, or while overflows
	// drop overloadLossRatio. Otherwise restoredShare of the essential rate returns in each loop delay.
	overloadQueue                                       time.Duration
	overloadLoopShare, overloadLossRatio, restoredShare float64
	// Demand.MinRate is essential too, up to the link's rate divided by minRateDivisor.
	// The target of a flow with that demand omits fileShare of its surplus.
	minRateDivisor, fileShare float64

	// The detector of overflows assumes that randomLossShare of the losses are random, and that
	// the probability of the others grows with the bytes of a burst up to maxExposure.
	randomLossShare, maxExposure float64
	// Each unit of evidence above biasEvidence multiplies the surplus by overflowGain. The limit then
	// grows at overflowGrowthScale of the usual speed, because a token bucket hides any growth for seconds.
	biasEvidence, overflowGain, overflowGrowthScale float64
	// On a short route, one report counts for at most maxExcess, because a loss gives a slow call, whose packets differ
	// most in size, the most evidence. Behind a policer the limit also grows by additiveGrowth in each loop delay.
	maxExcess, additiveGrowth float64
	// There, shortRouteOverflowGain replaces overflowGain, because the rate regrows sooner.
	shortRouteOverflowGain float64
	// Such a link stays crowded for overflowMemoryTime after an overflow, because one call may miss those of a policer for many seconds.
	overflowMemoryTime time.Duration
}

var crowded = crowdingParameters{
	flowCount:            5,
	longRouteFlowCount:   3,
	longRoundTrip:        450 * time.Millisecond,
	maxRate:              1_200_000,
	maxShortRouteRate:    500_000,
	sharedStartLossRatio: 0.008,
	maxRoundTrip:         1500 * time.Millisecond,
	target:               20 * time.Millisecond,
	loopDelay:            230 * time.Millisecond,
	surplus:              150_000,
	minSurplus:           25_000,
	surplusExponent:      0.6,
	loopExponent:         0.7,
	proportionalGain:     0.5,
	integralGain:         0.25,
	minGain:              0.4,
	maxLead:              1.3,
	drainGain:            0.05,
	probeGain:            0.2,
	probeInterval:        6 * time.Second,
	drainShare:           0.15,
	maxDrainRoundCount:   22,
	maxFlowCount:         26,
	lossyRatio:           0.04,
	lossGain:             30,
	collapseLossRatio:    0.06,

	overloadQueue:     100 * time.Millisecond,
	overloadLoopShare: 0.15,
	overloadLossRatio: 0.15,
	restoredShare:     0.04,
	minRateDivisor:    12,
	fileShare:         0.3,

	randomLossShare:     0.15,
	maxExposure:         3 * packetSize,
	biasEvidence:        4,
	overflowGain:        0.6,
	overflowGrowthScale: 0.3,
	maxExcess:           0.3,
	additiveGrowth:      4000,

	shortRouteOverflowGain: 0.4,
	overflowMemoryTime:     30 * time.Second,
}
