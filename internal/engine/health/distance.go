package health

import "time"

const (
	// maxDistance is the round trip of a geostationary hop at each peer.
	maxDistance = 1400 * time.Millisecond
	// jitterMargin is the difference between two round trips that does not indicate a queue.
	jitterMargin = 100 * time.Millisecond
	// distanceConfirmationTime is how long the least round trip must last, with no sample far above it.
	distanceConfirmationTime = 2 * time.Second
)

// distanceFilter tells propagation delay from a queue that was already there when a session
// started. A queue drains or grows, whereas samples keep returning to a propagation delay.
type distanceFilter struct {
	// candidate is the least round trip as of candidateAt, and confirmed the newest one that has lasted. 0 is none.
	candidate, confirmed time.Duration
	candidateAt          time.Duration
	previousSample       time.Duration
}

// addSample records a roundTrip. leastRoundTrip is the sum of the least delays in the two directions.
func (f *distanceFilter) addSample(now, roundTrip, leastRoundTrip time.Duration) {
	if roundTrip < f.confirmed-jitterMargin {
		f.confirmed = 0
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
	return min(leastRoundTrip, maxDistance)
}

func isWithinJitter(first, second time.Duration) bool { return (first - second).Abs() <= jitterMargin }
