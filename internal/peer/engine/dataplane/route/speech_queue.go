package route

// This file keeps a backlog of speech from filling a link that also carries the reports of the other direction.
// The estimator cannot: speech and reports may exceed its minimum rate, so it would count their queue as distance.

import "time"

const (
	// maxReportQueue lets the other peer repair a frame while it is still fresh.
	maxReportQueue = 300 * time.Millisecond
	// A queue is that of other flows if it has not fallen by minDrainStep in drainTimeout without speech.
	// The queue itself is added, because reports show a fall only that much later.
	minDrainStep = 30 * time.Millisecond
	drainTimeout = time.Second
)

// speechDrain separates the queue that speech has built from one that holding speech would not shorten.
type speechDrain struct {
	foreignQueue time.Duration
	// The queue has last held speech, or fallen by minDrainStep, at changedAt. It was then queue.
	queue, changedAt time.Duration
}

// MeasureSpeechQueue reports whether speech, of which the newest left at sentAt, has built a queue that delays reports.
func (r *Route) MeasureSpeechQueue(now, sentAt time.Duration) (isExcessive bool) {
	drain := &r.speechDrain
	_, queue := r.GetDelays()
	if r.history.arrivedSentAt <= sentAt || drain.changedAt <= sentAt || queue < drain.queue-minDrainStep {
		drain.queue, drain.changedAt = queue, now
	}
	if queue < drain.foreignQueue || now-drain.changedAt >= drainTimeout+queue {
		drain.foreignQueue = queue
	}
	// The prediction includes the packets in flight, which the measured queue shows only after that queue.
	queue += max(r.Estimator.GetQueueDelay()-r.Estimator.GetStandingQueue(), 0)
	return queue > drain.foreignQueue+maxReportQueue
}

// HandleHeldSpeech keeps the route from becoming idle, after which the backlog would leave at the start rate.
func (r *Route) HandleHeldSpeech(now time.Duration) {
	r.payloadSentAt, r.speechUntil = now, now+idleTimeout
}
