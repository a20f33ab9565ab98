package bandwidth

import "time"

const (
	// A queue is foreign if it stays within flatRange for flatTime and one round trip, although the flow
	// is draining it. Below minForeignQueue, it must stay within a third of its length.
	flatRange       = 30 * time.Millisecond
	flatTime        = 500 * time.Millisecond
	minForeignQueue = 50 * time.Millisecond
	// A flow that competes, or a fast file, stops a drain without effect at shortDrainGain of its rate.
	shortDrainGain = 0.7
	// A flow competes while it has less than competingShare of the link. With only files, it
	// then grows by competingGrowth in each loop delay, and doubles fileThreshold instead of its own threshold.
	competingShare  = 0.4
	competingGrowth = 0.15
	fileThreshold   = 70 * time.Millisecond
	// Each foreign queue doubles the threshold, within these bounds. That fades in competitionTime.
	maxThresholdGain      = 12
	maxCompetingThreshold = 250 * time.Millisecond
	competitionTime       = time.Minute
)

// foreignQueueDetector finds delay that a lower rate does not reduce. Once, that
// is a change of the route. Repeatedly, it is a flow that slows down only for loss.
type foreignQueueDetector struct {
	// minQueue and maxQueue bound the queue since observedAt.
	observedAt, minQueue, maxQueue time.Duration
	// emptyDelay is the base delay before the first of the recent foreign queues.
	emptyDelay    time.Duration
	thresholdGain float64
}

// observeQueue reports whether the queue has been flat during a drain.
func (d *foreignQueueDetector) observeQueue(now, elapsed time.Duration, delay *delayFilter, isDraining bool) bool {
	queue := delay.getExcessQueue()
	d.thresholdGain /= 1 + divideDurations(elapsed, competitionTime)
	d.minQueue, d.maxQueue = min(d.minQueue, queue), max(d.maxQueue, queue)
	maxRange := flatRange + delay.getJitter()
	if d.minQueue < minForeignQueue {
		maxRange = d.minQueue / 3
	}
	if !isDraining || d.maxQueue-d.minQueue > maxRange {
		d.observedAt, d.minQueue, d.maxQueue = now, queue, queue
	}
	return now-d.observedAt > flatTime+delay.roundTrip.getValue()
}

// detectEmptyQueue ends the competition once the queue has emptied, which a loss-based flow would prevent.
// Otherwise the flows of a site would go on competing with each other.
func (d *foreignQueueDetector) detectEmptyQueue(elapsed time.Duration, delay *delayFilter) {
	if delay.standing.getValue() < d.emptyDelay+visibleQueue {
		d.thresholdGain /= 1 + divideDurations(elapsed, reactionTime)
	}
}

// isCompeting reports whether a foreign queue has been found recently.
func (d *foreignQueueDetector) isCompeting() bool { return d.thresholdGain > 1 }

// raiseThreshold returns the threshold that competes with the recent foreign queues.
func (d *foreignQueueDetector) raiseThreshold(threshold time.Duration, traffic Traffic) time.Duration {
	competing := threshold
	if traffic == Files {
		competing = fileThreshold
	}
	return max(threshold, min(scaleDuration(competing, d.thresholdGain), maxCompetingThreshold))
}

// acceptQueue counts the present queue as part of the route.
func (d *foreignQueueDetector) acceptQueue(delay *delayFilter) {
	if !d.isCompeting() {
		d.emptyDelay = delay.base.getValue()
	}
	delay.base.raiseTo(delay.standing.getValue())
	delay.roundTrip.raiseTo(delay.newestRoundTrip)
	d.thresholdGain = min(2*d.thresholdGain+2, maxThresholdGain)
}
