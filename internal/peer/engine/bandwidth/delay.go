package bandwidth

import (
	"math"
	"time"
)

const (
	// ordinarySerialization is how long a frame at 15 frames a second takes on a
	// full link. Only the excess of a larger frame is not counted as queueing.
	ordinarySerialization = 70 * time.Millisecond
	// maxJitterCredit is how far one sample may lie below the base delay. Under
	// jitter, a base taken from the single lowest sample would show a permanent queue.
	maxJitterCredit = 25 * time.Millisecond

	// The base delay rises by routeDrift, which follows small changes of the route.
	// Above standingQueueDelay it rises only by clockDrift, so that it cannot absorb a queue.
	routeDrift         = 1e-3
	clockDrift         = 1e-4
	standingQueueDelay = 200 * time.Millisecond

	// A delay belongs to the route, not to a queue, if it stays within flatDelayRange for
	// observationLoopCount loop delays while a drain lowers the rate to rebaseRateShare.
	flatDelayRange       = 30 * time.Millisecond
	observationLoopCount = 3
	rebaseRateShare      = 0.4

	// Noise is the mean change of the queueing delay between reports that does not
	// continue a trend, each clipped to maxNoiseSample and weighted by noiseWeight.
	maxNoiseSample = 100 * time.Millisecond
	noiseWeight    = 0.04
	// A queue is visible from minVisibleDelay plus visibleNoiseGain times the noise.
	minVisibleDelay  = 4 * time.Millisecond
	visibleNoiseGain = 3
	// The noise margin is noiseMarginGain times the noise above steadyNoiseShare of the
	// threshold, which the estimator causes itself, and at most maxNoiseMargin.
	steadyNoiseShare = 0.2
	noiseMarginGain  = 20
	maxNoiseMargin   = 300 * time.Millisecond
)

// delayFilter derives queueing delay from one-way delays, which include the
// unknown offset between the peers' clocks.
type delayFilter struct {
	// queueDelay is the least delay of the newest report, above baseDelay.
	queueDelay               time.Duration
	change, noise            time.Duration
	smoothedDelay, baseDelay time.Duration
	// minDelay and maxDelay bound the delays since observedSince.
	observedSince, minDelay, maxDelay time.Duration
}

// setBase takes the route's first sample, which has queued for queueDelay.
func (f *delayFilter) setBase(sample Sample, queueDelay time.Duration) {
	f.smoothedDelay = sample.getDelay()
	f.baseDelay = f.smoothedDelay - queueDelay
}

// addSamples takes the samples of a report that follows the previous one by elapsed.
func (f *delayFilter) addSamples(elapsed time.Duration, samples []Sample) {
	delay, correctedDelay := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for _, sample := range samples {
		oneWayDelay := sample.getDelay()
		delay = min(delay, oneWayDelay)
		correctedDelay = min(correctedDelay, oneWayDelay-max(sample.serialization-ordinarySerialization, 0))
	}
	f.updateBase(elapsed, delay)
	f.minDelay, f.maxDelay = min(f.minDelay, delay), max(f.maxDelay, delay)
	queueDelay := max(correctedDelay-f.baseDelay, 0)
	change := queueDelay - f.queueDelay
	f.noise += scaleDuration(min(change.Abs(), (change-f.change).Abs(), maxNoiseSample)-f.noise, noiseWeight)
	f.queueDelay, f.change = queueDelay, change
}

func (f *delayFilter) updateBase(elapsed, delay time.Duration) {
	drift := routeDrift
	if f.queueDelay > standingQueueDelay {
		drift = clockDrift
	}
	f.smoothedDelay = delay + min((f.smoothedDelay-delay)/2, maxJitterCredit)
	f.baseDelay = min(f.baseDelay+scaleDuration(elapsed, drift), f.smoothedDelay)
}

func (f *delayFilter) hasVisibleQueue() bool {
	return f.queueDelay > min(minVisibleDelay+visibleNoiseGain*f.noise, minThreshold)
}

func (f *delayFilter) getNoiseMargin(threshold time.Duration) time.Duration {
	return min(noiseMarginGain*max(f.noise-scaleDuration(threshold, steadyNoiseShare), 0), maxNoiseMargin)
}

func (f *delayFilter) startObservation(now time.Duration) {
	f.observedSince, f.minDelay, f.maxDelay = now, math.MaxInt64, math.MinInt64
}

// checkDrain raises the base delay if sending much less has had no effect on the delay.
func (f *delayFilter) checkDrain(now, loopDelay time.Duration, isRateLow bool) {
	if now-f.observedSince < observationLoopCount*loopDelay {
		return
	}
	if isRateLow && f.maxDelay-f.minDelay < flatDelayRange {
		f.baseDelay = f.minDelay
	}
	f.startObservation(now)
}
