package health

import "time"

const (
	// jitterMargin is the difference between two round trips that does not indicate a queue.
	jitterMargin = 100 * time.Millisecond
	// distanceConfirmationTime is how long the least round trip must last; a draining queue lowers it sooner.
	distanceConfirmationTime = 2 * time.Second
)

// distanceFilter tells propagation delay, which is steady, from a
// queue that was already there when a session started and has changed since.
type distanceFilter struct {
	// candidate is the least round trip as of candidateAt, and confirmed the newest one that has lasted. 0 is none.
	candidate, confirmed time.Duration
	candidateAt          time.Duration
	previousSample       time.Duration
}

// addSample records a roundTrip. leastRoundTrip is the sum of the least delays in the two
// directions. Unless allowsJitter is true, the samples must also stay near leastRoundTrip.
func (f *distanceFilter) addSample(now, roundTrip, leastRoundTrip time.Duration, allowsJitter bool) {
	if roundTrip < f.confirmed-jitterMargin {
		f.confirmed = 0
	}
	isQueued := !allowsJitter && roundTrip > leastRoundTrip+longPathDelay
	if f.candidate == 0 || !isWithinJitter(leastRoundTrip, f.candidate) || isQueued {
		f.candidate, f.candidateAt = leastRoundTrip, now
	} else if now-f.candidateAt >= distanceConfirmationTime && (allowsJitter || f.isSteadyAt(roundTrip, leastRoundTrip)) {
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

// isConfirmed reports whether leastRoundTrip counts as propagation delay.
func (f *distanceFilter) isConfirmed(leastRoundTrip time.Duration) bool {
	return f.confirmed > 0 && leastRoundTrip >= f.confirmed-jitterMargin
}

func isWithinJitter(first, second time.Duration) bool { return (first - second).Abs() <= jitterMargin }
