package health

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// MaxFrameAge is the age limit of a fresh frame: 1 s less a margin for the error of the measurement.
	MaxFrameAge = 950 * time.Millisecond
	// clockDriftDivisor bounds the drift between the peers' clocks at 0.5 ms per second, the most that NTP slews.
	clockDriftDivisor = 2000
)

// sleepBound is the time for which one peer's clock may have stopped, all of it before endedAt on that clock.
type sleepBound struct{ total, endedAt time.Duration }

// setTotal records that total was known at instant, and returns its increase.
func (b *sleepBound) setTotal(instant, total time.Duration) time.Duration {
	increase := max(total-b.total, 0)
	if increase > 0 {
		*b = sleepBound{total, instant}
	}
	return increase
}

// getSleepSince returns the longest time for which the clock may have stopped after instant.
func (b sleepBound) getSleepSince(instant time.Duration) time.Duration {
	if instant > b.endedAt {
		return 0
	}
	return b.total
}

// AgeMeter bounds the age of what the other peer has timestamped, although the peers' clocks have unrelated
// origins. The bound exceeds the true age by the least delay of a probe toward the other peer. No part of it is
// credited as distance, because no measurement between two peers tells distance from a steady queue.
type AgeMeter struct {
	// minOffset is a lower bound of the local clock less the remote one, as of sampledAt.
	minOffset time.Duration
	// sampledAt is 0 while no bound is known.
	sampledAt               time.Duration
	localSleep, remoteSleep sleepBound
}

// SetLocalSleep states the total of clock.GetPossibleSleep at now, and reports whether it has increased.
func (m *AgeMeter) SetLocalSleep(now, total time.Duration) bool {
	increase := m.localSleep.setTotal(now, total)
	m.minOffset -= increase
	return increase > 0
}

// SetRemoteSleep is SetLocalSleep for the other peer's clock. It precedes RecordRoundTrip for the same probe.
func (m *AgeMeter) SetRemoteSleep(remoteTime, total time.Duration) bool {
	return m.remoteSleep.setTotal(remoteTime, total) > 0
}

// RecordRoundTrip takes an answer that arrived at now.
func (m *AgeMeter) RecordRoundTrip(now time.Duration, answer probe.Sample) {
	roundTrip := answer.RoundTrip + m.localSleep.getSleepSince(answer.EchoedAt)
	m.minOffset = now - answer.SentAt - min(roundTrip, m.MeasureAge(now, answer.SentAt))
	m.sampledAt = now
}

// MeasureAge returns the greatest possible age at now of something stamped remoteTime, or clock.Never.
func (m *AgeMeter) MeasureAge(now, remoteTime time.Duration) time.Duration {
	age := now - remoteTime - m.minOffset + (now-m.sampledAt)/clockDriftDivisor
	// A negative age beyond a browser's clock resolution means that all local clocks have stopped for a while.
	if m.sampledAt == 0 || age < -(time.Second-MaxFrameAge)/2 {
		m.sampledAt = 0
		return clock.Never
	}
	return max(age, 0) + m.remoteSleep.getSleepSince(remoteTime)
}
