package health

import "time"

// maxBaseRoundTrip is the longest round trip attributed to distance. It covers a
// geostationary hop at each peer; anything above it is treated as queueing.
const maxBaseRoundTrip = 1400 * time.Millisecond

// DelayMeter measures how much later than the path allows something arrived,
// although the two peers' clocks have unrelated origins.
type DelayMeter struct {
	// baseline is the clock offset plus the one-way delay of an empty path.
	baseline   time.Duration
	calibrated bool
}

// MeasureDelay returns the delay beyond the baseline of something stamped
// remoteTime by the other peer and handled at now.
func (m *DelayMeter) MeasureDelay(now, remoteTime time.Duration) time.Duration {
	offset := now - remoteTime
	if !m.calibrated || offset < m.baseline {
		m.baseline, m.calibrated = offset, true
	}
	return offset - m.baseline
}

// RoundTripMeasured raises the baseline after clock drift, a suspended clock or
// a move to a longer route. A probe cannot have queued for longer than its
// round trip exceeds minRoundTrip, so a standing queue never raises it.
func (m *DelayMeter) RoundTripMeasured(now, remoteTime, roundTrip, minRoundTrip time.Duration) {
	maxDelay := roundTrip - min(minRoundTrip, maxBaseRoundTrip)
	if delay := m.MeasureDelay(now, remoteTime); delay > maxDelay {
		m.baseline += delay - maxDelay
	}
}
