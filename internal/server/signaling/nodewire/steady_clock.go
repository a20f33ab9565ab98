package nodewire

import "time"

// TransitTolerance is the delay of one hop that does not shorten a report's lease. It covers batching and
// the error of a clock estimate.
const TransitTolerance = 500 * time.Millisecond

// IgnoreShortDelay returns delay, or 0 if that is at most TransitTolerance.
func IgnoreShortDelay(delay time.Duration) time.Duration {
	if delay <= TransitTolerance {
		return 0
	}
	return delay
}

// SteadyClock starts at the wall time and never steps. Those of two nodes usually agree, and otherwise
// differ by a nearly constant offset.
type SteadyClock struct {
	source    Clock
	startedAt time.Time
	originMs  int64
}

// NewSteadyClock returns a SteadyClock that starts at its first reading.
func NewSteadyClock(source Clock) SteadyClock { return SteadyClock{source: source} }

// GetMilliseconds returns the clock's value at now, a result of [Clock.Now].
func (c *SteadyClock) GetMilliseconds(now time.Time) int64 {
	if c.startedAt.IsZero() {
		c.startedAt, c.originMs = now, c.source.GetWallTime().UnixMilli()
	}
	return c.originMs + now.Sub(c.startedAt).Milliseconds()
}

// AddForwardDelay makes the presence and the report in each forward of m older by delay.
func (m *LeaderMessage) AddForwardDelay(delay time.Duration) {
	for _, forward := range m.Forwards {
		forward.SilenceMs = ToMilliseconds(ToDuration(forward.SilenceMs) + delay)
		forward.ReportAgeMs = ToMilliseconds(ToDuration(forward.ReportAgeMs) + delay)
	}
}
