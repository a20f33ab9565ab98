package leader

import (
	"slices"
	"time"
)

const (
	// minRegionRoundTrip is the least duration of a confirmation that shows a majority in another region.
	minRegionRoundTrip = 30 * time.Millisecond
	// minSlowRoundTrip replaces it on a node without a region. From there, one batch a confirmation is below the budget.
	minSlowRoundTrip = 100 * time.Millisecond
	// maxConfirmationExtension bounds the overlap with a successor if confirmations are slow for another cause.
	maxConfirmationExtension = 600 * time.Millisecond
)

// confirmationHistory lets the admission leader with a distant majority grant between two confirmations.
// One batch for each round trip would add that to every join, and at 210 ms would halve the budget.
type confirmationHistory struct {
	// startedAt is the start of the newest confirmation that succeeded.
	startedAt time.Time
	// durations are those of the latest ones, or 0 for a fast one without a region. Their minimum ignores a pause of the process.
	durations [3]time.Duration
}

func (h *confirmationHistory) recordConfirmation(startedAt, now time.Time, hasRegion bool) {
	duration := now.Sub(startedAt)
	if !hasRegion && duration < minSlowRoundTrip {
		duration = 0
	}
	copy(h.durations[1:], h.durations[:])
	h.startedAt, h.durations[0] = startedAt, duration
}

// isDistant reports whether confirmations must run continuously.
func (h *confirmationHistory) isDistant() bool {
	return slices.Min(h.durations[:]) >= minRegionRoundTrip
}

// isValid reports whether no successor can have granted yet. Consecutive confirmations are at most two round
// trips old, whereas a successor needs four after its election timeout: pre-vote, vote, first entry and confirmation.
func (h *confirmationHistory) isValid(now time.Time) bool {
	roundTrip := slices.Min(h.durations[:])
	maxAge := roundTrip + min(roundTrip*3/2, maxConfirmationExtension)
	return now.Sub(h.startedAt) <= max(maxAge, maxConfirmationAge)
}
