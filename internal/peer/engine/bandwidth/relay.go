package bandwidth

import "time"

const (
	// maxRelayQueue is the length of a relay's egress queue.
	maxRelayQueue = 50 * time.Millisecond
	// A relay counts as full for fullRelayTime after its queue was seen. That spans many cycles of growth and drain.
	fullRelayTime = 30 * time.Second
	// returnNoiseGain times the noise of the reports' delay is rarely exceeded by the least of several.
	returnNoiseGain = 2
)

// fullRelayDetector finds the egress queue of a relay. Unlike the queue of an uplink, it also delays the reports.
type fullRelayDetector struct {
	// returnQueue is the least time that the recent reports have queued.
	returnQueue windowedMinimum
	reportCount int
	fullUntil   time.Duration
}

// addRoundTrip follows delay.addRoundTrip.
func (d *fullRelayDetector) addRoundTrip(now time.Duration, delay *delayFilter) {
	d.returnQueue.addValue(now, 2*standingPeriod, delay.getReturnQueue())
	d.reportCount++
	queue, minQueue := d.returnQueue.getValue(), visibleQueue+returnNoiseGain*delay.returnNoise
	if min(queue, delay.getStandingQueue()) <= minQueue || queue > maxRelayQueue+visibleQueue {
		return
	}
	d.fullUntil = now + fullRelayTime
	if d.reportCount < 2*noiseSampleCount {
		// The noise is still underestimated.
		d.fullUntil = now + reactionTime
	}
}
