package bandwidth

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// basePeriod is half the time after which a delay that never drained counts as the route's own.
	basePeriod = 10 * time.Second
	// standingPeriod is half the time over which the least delay is the standing queue.
	// It spans the first packet of a burst, which waits for no other of its own.
	standingPeriod = 50 * time.Millisecond
	// Noise is the mean of about noiseSampleCount changes of a delay, each at most standingPeriod.
	noiseSampleCount = 25
	// jitterGain times the mean change of a uniformly distributed delay is its range.
	jitterGain = 3
)

// windowedMinimum is the least value of the current and the previous period. The zero value holds none.
type windowedMinimum struct {
	current, previous, addedAt, endsAt time.Duration
}

func (m *windowedMinimum) addValue(now, period, value time.Duration) {
	if m.endsAt == 0 || period != basePeriod && now > m.endsAt+flatTime {
		m.current = clock.Never
	}
	if period == basePeriod && m.endsAt != 0 {
		// The rare probes of an idle route may all meet a queue, so the time between them counts little.
		m.endsAt += max(now-m.addedAt-time.Second, 0)
	}
	if m.addedAt = now; now >= m.endsAt {
		m.previous, m.current, m.endsAt = m.current, value, now+period
	}
	m.current = min(m.current, value)
}

func (m *windowedMinimum) getValue() time.Duration { return min(m.current, m.previous) }

func (m *windowedMinimum) raiseTo(value time.Duration) {
	m.current, m.previous = max(m.current, value), max(m.previous, value)
}

// delayFilter separates the delay of queues from that of the route. One-way
// delays include the unknown offset between the peers' clocks.
type delayFilter struct {
	base, standing, roundTrip windowedMinimum
	newest, newestRoundTrip   time.Duration
	// noise is the mean change of the standing queue between periods that does not continue the one before, change.
	noise, change time.Duration
	// returnNoise is the mean change of returnDelay, the delay of a report. The route's own traffic cannot cause it.
	returnNoise, returnDelay time.Duration
}

func (f *delayFilter) addDelay(now, delay time.Duration) {
	f.base.addValue(now, basePeriod, delay)
	if standing := &f.standing; now >= standing.endsAt && standing.endsAt != 0 && standing.previous != clock.Never {
		change := standing.current - standing.previous
		f.noise += (min(change.Abs(), (change-f.change).Abs(), standingPeriod) - f.noise) / noiseSampleCount
		f.change = change
	}
	f.standing.addValue(now, standingPeriod, delay)
	f.newest = delay
}

// addRoundTrip takes the round trip of the newest packet. A delay that the round trip lacks is no
// queue, but a step of one peer's clock.
func (f *delayFilter) addRoundTrip(now, roundTrip time.Duration) {
	f.newestRoundTrip = roundTrip
	f.roundTrip.addValue(now, basePeriod, roundTrip)
	if f.returnDelay != 0 {
		change := roundTrip - f.newest - f.returnDelay
		f.returnNoise += (min(change.Abs(), standingPeriod) - f.returnNoise) / noiseSampleCount
	}
	f.returnDelay = roundTrip - f.newest
	f.base.raiseTo(f.newest - (roundTrip - f.roundTrip.getValue()) - standingPeriod)
}

func (f *delayFilter) getStandingQueue() time.Duration {
	return max(f.standing.getValue()-f.base.getValue(), 0)
}

// getReturnQueue returns how long the newest report has queued.
func (f *delayFilter) getReturnQueue() time.Duration {
	if f.returnDelay == 0 {
		return 0
	}
	return f.returnDelay - (f.roundTrip.getValue() - f.base.getValue())
}

// getJitter returns the delay above the base that packets have without any queue.
func (f *delayFilter) getJitter() time.Duration {
	return scaleDuration(min(f.returnNoise, 2*f.noise), jitterGain)
}

// getExcessQueue returns the standing queue that jitter does not explain. It may be negative.
func (f *delayFilter) getExcessQueue() time.Duration { return f.getStandingQueue() - f.getJitter() }
