package health

import (
	"cmp"
	"time"
)

const (
	// maxDistance is the round trip of a geostationary hop at each peer.
	maxDistance = 1400 * time.Millisecond
	// jitterMargin is the difference between two round trips that does not indicate a queue.
	jitterMargin = 100 * time.Millisecond
	// distanceConfirmationTime is how long the least round trip must last, with no sample far above it.
	distanceConfirmationTime = 2 * time.Second
	// wallClockMargin is the difference between two synchronized wall clocks that has no effect.
	wallClockMargin = 200 * time.Millisecond
)

// distanceFilter tells propagation delay from a queue that was already there when a session
// started. Propagation delay is steady and equal in both directions, which a queue seldom is.
type distanceFilter struct {
	// candidate is the least round trip as of candidateAt, and confirmed the newest one that has lasted. 0 is none.
	candidate, confirmed time.Duration
	candidateAt          time.Duration
	previousSample       time.Duration
	// limit is the most distance that the wall clocks allow, or 0.
	limit time.Duration
}

// limitByShorterDirection ignores a negative oneWayDelay, which shows that a wall clock is wrong.
func (f *distanceFilter) limitByShorterDirection(oneWayDelay time.Duration) {
	if f.limit = 0; oneWayDelay >= -wallClockMargin {
		f.limit = 2 * (max(oneWayDelay, 0) + wallClockMargin)
	}
}

// addSample records a roundTrip. leastRoundTrip is the sum of the least delays in the two directions.
func (f *distanceFilter) addSample(now, roundTrip, leastRoundTrip time.Duration) {
	if roundTrip < f.confirmed-jitterMargin {
		f.confirmed = 0
	}
	if leastRoundTrip <= f.limit {
		// There is no queue to exclude, and a later route may be longer.
		f.limit = 0
	}
	if f.candidate == 0 || !isWithinJitter(leastRoundTrip, f.candidate) || roundTrip > leastRoundTrip+longPathDelay {
		f.candidate, f.candidateAt = leastRoundTrip, now
	} else if now-f.candidateAt >= distanceConfirmationTime && f.isSteadyAt(roundTrip, leastRoundTrip) {
		f.confirmed, f.candidate, f.candidateAt = leastRoundTrip, leastRoundTrip, now
	}
	f.previousSample = roundTrip
}

// isRepeatedBy reports whether roundTrip and the previous sample both match the confirmed distance.
func (f *distanceFilter) isRepeatedBy(roundTrip time.Duration) bool {
	return f.confirmed > 0 && f.isSteadyAt(roundTrip, f.confirmed)
}

func (f *distanceFilter) isSteadyAt(roundTrip, expected time.Duration) bool {
	return isWithinJitter(roundTrip, expected) && isWithinJitter(f.previousSample, expected)
}

// getDistance returns the part of leastRoundTrip that counts as propagation delay.
func (f *distanceFilter) getDistance(leastRoundTrip time.Duration) time.Duration {
	if f.confirmed == 0 || leastRoundTrip < f.confirmed-jitterMargin {
		return 0
	}
	return min(leastRoundTrip, maxDistance, cmp.Or(f.limit, maxDistance))
}

func isWithinJitter(first, second time.Duration) bool { return (first - second).Abs() <= jitterMargin }
