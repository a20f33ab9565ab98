package bandwidth

import "time"

const (
	// minPauseTime is the least time for which a paused link delivers none of the packets that are due.
	minPauseTime = 50 * time.Millisecond
	// minPauseInterval separates the pauses that are detected, so that frequent ones cannot hide all loss.
	minPauseInterval = time.Second
)

// pauseDetector finds pauses of the link, such as a satellite handover. A
// pause overflows the queue of a fast link although the rate fits the capacity.
type pauseDetector struct {
	// affectedUntil is the sending time from which packets no longer meet the queue of the newest pause.
	affectedUntil time.Duration
}

// addGap takes a time without the arrivals that were due. endedAt is its end on the sender's clock.
func (d *pauseDetector) addGap(endedAt, gap time.Duration) {
	if gap > minPauseTime && endedAt-gap > d.affectedUntil+minPauseInterval {
		d.affectedUntil = endedAt + reactionTime
	}
}

// affectsReport reports whether the packets of report have met the queue of a pause.
func (d *pauseDetector) affectsReport(report *Report) bool {
	return len(report.Samples) > 0 && report.Samples[0].SentAt < d.affectedUntil
}
