package route

import "time"

// sleepMonitor recognizes the round trips during which this peer's clock may have stopped. They are
// too short, and the least round trip of a route would make the true one look like a queue for good.
type sleepMonitor struct {
	// getPossibleSleep is nil for a clock that never stops.
	getPossibleSleep func() time.Duration
	// The clock may have stopped for total, all of it before endedAt.
	total, endedAt time.Duration
}

// hasSleptSince reports whether the clock may have stopped between sentAt and now.
func (m *sleepMonitor) hasSleptSince(now, sentAt time.Duration) bool {
	if m.getPossibleSleep == nil {
		return false
	}
	if total := m.getPossibleSleep(); total > m.total {
		m.total, m.endedAt = total, now
	}
	return m.total > 0 && sentAt <= m.endedAt
}
