package admission

import (
	"time"
)

const (
	// maxBurst governs how much unused budget accumulates. It lets a caller that
	// runs up to this late catch up, and keeps grants spread over each second.
	maxBurst = 100 * time.Millisecond
	// windowMargin lengthens the one-second window, so that the budget also holds
	// for an observer whose timestamps differ slightly. It costs 0.5% of the budget.
	windowMargin = 5 * time.Millisecond
)

// bucket paces grants. A token bucket alone would permit rate plus burst in one
// second, so a log of the most recent grants enforces the window as well.
type bucket struct {
	interval  time.Duration // between two tokens
	nextToken time.Time
	// emptyUntil precedes the first token by getInterval, which is unknown until withheldCount is set.
	emptyUntil time.Time
	// releases is a ring with one slot per grant that a second may hold. Each slot
	// has the time at which its grant leaves the window; oldest indexes the earliest.
	releases []time.Time
	oldest   int
	// withheldCount grants of each second belong to relays.
	withheldCount int
}

// newBucket returns an empty bucket that also owes one burst: the predecessor
// may have spent that much ahead of the rate just before it stopped.
func newBucket(ratePerSecond float64, now time.Time) bucket {
	interval := time.Duration(float64(time.Second)/ratePerSecond) + 1
	if ratePerSecond > 1 {
		interval = time.Second/time.Duration(ratePerSecond) + 1
	}
	return bucket{
		interval:   interval,
		emptyUntil: now.Add(maxBurst + windowMargin),
		releases:   make([]time.Time, max(1, int(ratePerSecond))),
	}
}

func (b *bucket) getTokenTime() time.Time {
	return selectLater(b.nextToken, b.emptyUntil.Add(b.getInterval()))
}

func (b *bucket) getReadyTime() time.Time {
	return selectLater(b.getTokenTime(), b.releases[(b.oldest+b.withheldCount)%len(b.releases)])
}

// getInterval returns the time between two tokens that are not withheld.
func (b *bucket) getInterval() time.Duration {
	return b.interval * time.Duration(len(b.releases)) / time.Duration(len(b.releases)-b.withheldCount)
}

func (b *bucket) takeToken(now time.Time) bool {
	if now.Before(b.getReadyTime()) {
		return false
	}
	b.nextToken = selectLater(b.getTokenTime(), now.Add(-maxBurst)).Add(b.getInterval())
	b.releases[b.oldest] = now.Add(time.Second + windowMargin)
	b.oldest = (b.oldest + 1) % len(b.releases)
	return true
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
