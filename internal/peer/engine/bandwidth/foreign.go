package bandwidth

import "time"

const (
	// A queue is foreign if it stays within flatRange for flatTime and one round trip, although the flow
	// is draining it. minForeignQueue excludes the queue of a full relay, which all its flows must drain.
	flatRange       = 30 * time.Millisecond
	flatTime        = 500 * time.Millisecond
	minForeignQueue = 50 * time.Millisecond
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
	thresholdGain                  float64
}

// observeQueue reports whether the queue has been flat during a drain.
func (d *foreignQueueDetector) observeQueue(now, elapsed time.Duration, delay *delayFilter, isDraining bool) bool {
	queue := delay.getExcessQueue()
	d.thresholdGain /= 1 + divideDurations(elapsed, competitionTime)
	d.minQueue, d.maxQueue = min(d.minQueue, queue), max(d.maxQueue, queue)
	if !isDraining || queue < minForeignQueue || d.maxQueue-d.minQueue > flatRange+delay.getJitter() {
		d.observedAt, d.minQueue, d.maxQueue = now, queue, queue
	}
	return now-d.observedAt > flatTime+delay.roundTrip.getValue()
}

// acceptQueue counts the present queue as part of the route.
func (d *foreignQueueDetector) acceptQueue(delay *delayFilter) {
	delay.base.raiseTo(delay.standing.getValue())
	delay.roundTrip.raiseTo(delay.newestRoundTrip)
	d.thresholdGain = min(2*d.thresholdGain+2, maxThresholdGain)
}
