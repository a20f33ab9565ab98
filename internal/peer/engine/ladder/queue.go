package ladder

import (
	"cmp"
	"time"
)

// maxCongestionTime is the longest for which an uninterrupted delay counts as a queue. Senders drain one well within it.
const maxCongestionTime = 30 * time.Second

// QueueFilter tells a full queue from a lasting rise of the round trip. The zero value is usable.
type QueueFilter struct {
	// delayedSince is when the delay last rose to congestedDelay, or 0 while it is below.
	delayedSince time.Duration
}

// FilterDelay takes the present delay above the route's least round trip, and returns it unless it belongs to the route.
func (f *QueueFilter) FilterDelay(now, delay time.Duration) time.Duration {
	if delay < congestedDelay {
		f.delayedSince = 0
	} else if f.delayedSince = cmp.Or(f.delayedSince, now); now-f.delayedSince >= maxCongestionTime {
		return 0
	}
	return delay
}
