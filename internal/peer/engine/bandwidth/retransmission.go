package bandwidth

import "time"

// retransmissionFilter removes the retransmissions of a TCP route from its arrival times. One lost segment
// holds back every later packet for about a round trip, although the link has carried them.
type retransmissionFilter struct {
	// delay is the one-way delay of the newest packet after the correction, and arrivedAt its arrival before it.
	delay, arrivedAt time.Duration
	// The packets that were due before releasedAt have been held for at most heldTime.
	releasedAt, heldTime time.Duration
}

// correctSamples moves the arrivals of held packets forward. maxHeldTime bounds the effect of one retransmission.
func (f *retransmissionFilter) correctSamples(samples []Sample, maxHeldTime time.Duration) {
	for index := range samples {
		sample := &samples[index]
		dueAt := sample.SentAt + f.delay
		if gap := sample.ArrivedAt - max(dueAt, f.arrivedAt); f.arrivedAt != 0 && gap > maxHeldTime/3 {
			f.releasedAt, f.heldTime = sample.ArrivedAt, min(sample.ArrivedAt-dueAt, maxHeldTime)
		}
		if f.arrivedAt = sample.ArrivedAt; dueAt < f.releasedAt {
			sample.ArrivedAt -= min(max(sample.ArrivedAt-dueAt, 0), f.heldTime)
		}
		f.delay = sample.ArrivedAt - sample.SentAt
	}
}
