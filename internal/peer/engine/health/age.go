package health

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// MaxFrameAge is the age limit of a fresh frame: 1 s less a margin for the error of the measurement.
	MaxFrameAge = 950 * time.Millisecond
	// clockDriftDivisor bounds the drift between the peers' clocks at 0.5 ms per second, the most that NTP slews.
	clockDriftDivisor = 2000
)

// AgeMeter bounds the age of what the other peer has timestamped, although the peers' clocks have unrelated
// origins. The bound exceeds the true age by the least delay of a probe toward the other peer. No part of it is
// credited as distance, because no measurement between two peers tells distance from a steady queue.
type AgeMeter struct {
	// minOffset is a lower bound of the local clock less the remote one, as of sampledAt.
	minOffset time.Duration
	// sampledAt is 0 while no bound is known.
	sampledAt time.Duration
}

// RoundTripMeasured takes an answer that was stamped remoteTime and arrived at now.
func (m *AgeMeter) RoundTripMeasured(now, remoteTime, roundTrip time.Duration) {
	m.minOffset = now - remoteTime - min(roundTrip, m.MeasureAge(now, remoteTime))
	m.sampledAt = now
}

// MeasureAge returns the greatest possible age at now of something stamped remoteTime, or clock.Never.
func (m *AgeMeter) MeasureAge(now, remoteTime time.Duration) time.Duration {
	age := now - remoteTime - m.minOffset + (now-m.sampledAt)/clockDriftDivisor
	// A negative age beyond a browser's clock resolution means that the local clock has stopped for a while.
	if m.sampledAt == 0 || age < -(time.Second-MaxFrameAge)/2 {
		m.sampledAt = 0
		return clock.Never
	}
	return max(age, 0)
}
