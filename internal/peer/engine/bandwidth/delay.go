package bandwidth

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// jitterGain times the mean change of a uniformly distributed delay is its range.
const jitterGain = 3

// windowedMinimum is the least value of the current and the previous period. The zero value holds none.
type windowedMinimum struct {
	current, previous, addedAt, endsAt time.Duration
}

// addLastingValue is addValue with a period of memoryTime. The rare probes of an idle
// route may all meet a queue, so the time between them counts for at most a second.
func (m *windowedMinimum) addLastingValue(now, value time.Duration) {
	if m.endsAt != 0 {
		m.endsAt += max(now-m.addedAt-time.Second, 0)
	}
	m.addValue(now, tuned.memoryTime, value)
}

func (m *windowedMinimum) addValue(now, period, value time.Duration) {
	if m.endsAt == 0 || now > m.endsAt+max(period, 2*tuned.capacityPeriod) {
		m.current = clock.Never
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
	// packetTime is how long a steady link takes for a full packet, or 0.
	packetTime time.Duration
}

func (f *delayFilter) addDelay(now, delay time.Duration) {
	f.base.addLastingValue(now, delay)
	if standing := &f.standing; now >= standing.endsAt && standing.endsAt != 0 && standing.previous != clock.Never {
		change := standing.current - standing.previous
		f.noise += (min(change.Abs(), (change-f.change).Abs(), tuned.standingPeriod) - f.noise) / time.Duration(tuned.sampleCount)
		f.change = change
	}
	f.standing.addValue(now, tuned.standingPeriod, delay)
	f.newest = delay
}

// addRoundTrip takes the round trip of the newest packet. A delay that the round trip lacks is no
// queue, but a step of one peer's clock.
func (f *delayFilter) addRoundTrip(now, roundTrip time.Duration) {
	f.newestRoundTrip = roundTrip
	f.roundTrip.addLastingValue(now, roundTrip)
	if f.returnDelay != 0 {
		change := roundTrip - f.newest - f.returnDelay
		f.returnNoise += (min(change.Abs(), tuned.standingPeriod) - f.returnNoise) / time.Duration(tuned.sampleCount)
	}
	f.returnDelay = roundTrip - f.newest
	f.base.raiseTo(f.newest - (roundTrip - f.roundTrip.getValue()) - tuned.standingPeriod)
}

// postponeAging keeps the base delay and the round trip for duration longer.
func (f *delayFilter) postponeAging(duration time.Duration) {
	f.base.endsAt += duration
	if f.roundTrip.endsAt != 0 {
		f.roundTrip.endsAt += duration
	}
}

// acceptQueue counts the present queue as part of the route.
func (f *delayFilter) acceptQueue() {
	f.base.raiseTo(f.standing.getValue())
	f.roundTrip.raiseTo(f.newestRoundTrip)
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
	noise := min(f.returnNoise, 2*f.noise)
	// On a narrow link, the wait for one packet is noise in both directions. As jitter, it would hide a full queue.
	// The shorter that wait is, the more of the noise may be real.
	packetNoise := min(f.packetTime-tuned.visibleQueue, noise-max(tuned.standingPeriod/2-f.packetTime, 0))
	return scaleDuration(noise-max(packetNoise, 0), jitterGain)
}

// getExcessQueue returns the standing queue that jitter does not explain. It may be negative.
func (f *delayFilter) getExcessQueue() time.Duration { return f.getStandingQueue() - f.getJitter() }
