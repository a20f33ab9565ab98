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
)

// windowedMinimum is the least value of the current and the previous period. The zero value holds none.
type windowedMinimum struct {
	current, previous, endsAt time.Duration
}

func (m *windowedMinimum) addValue(now, period, value time.Duration) {
	if m.endsAt == 0 {
		m.current = clock.Never
	}
	if now >= m.endsAt {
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
	newest                    time.Duration
}

func (f *delayFilter) addDelay(now, delay time.Duration) {
	f.base.addValue(now, basePeriod, delay)
	f.standing.addValue(now, standingPeriod, delay)
	f.newest = delay
}

// addRoundTrip takes the round trip of the newest packet. A delay that the round trip lacks is no
// queue, but a step of one peer's clock.
func (f *delayFilter) addRoundTrip(now, roundTrip time.Duration) {
	f.roundTrip.addValue(now, basePeriod, roundTrip)
	f.base.raiseTo(f.newest - (roundTrip - f.roundTrip.getValue()) - standingPeriod)
}

func (f *delayFilter) getStandingQueue() time.Duration {
	return max(f.standing.getValue()-f.base.getValue(), 0)
}
