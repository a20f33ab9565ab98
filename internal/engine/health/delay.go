package health

import "time"

const (
	// maxFrameDelay is the most that a fresh frame may lag behind an empty path's
	// one-way delay: 1 s less a margin for the error of the measurement.
	maxFrameDelay = 950 * time.Millisecond
	// longPathDelay is the delay that a frame is allowed on a satellite path, where
	// subtracting the whole round trip would leave no room for a keyframe.
	longPathDelay = 500 * time.Millisecond
	// satelliteRoundTrip is the most of a round trip that is attributed to distance.
	satelliteRoundTrip = 600 * time.Millisecond
	// maxDistanceRoundTrip covers a geostationary hop at each peer.
	maxDistanceRoundTrip = 1400 * time.Millisecond
	// steadyRoundTripMargin is the jitter above the minimum round trip that does not indicate a queue.
	steadyRoundTripMargin = 100 * time.Millisecond
	// minRoundTripSettlingTime is how long a minimum must last; a draining queue lowers it sooner.
	minRoundTripSettlingTime = 2 * time.Second
	// clockDriftDivisor bounds the drift between the peers' clocks at 1 ms per second.
	clockDriftDivisor = 1000
)

// DelayMeter measures how much later than the path allows something arrived,
// although the two peers' clocks have unrelated origins.
type DelayMeter struct {
	// baseline is the clock offset plus the one-way delay of an empty path.
	baseline   time.Duration
	calibrated bool
	// minRoundTrip belongs to the path that set the baseline; 0 until it is measured.
	minRoundTrip time.Duration
	// firstRoundTrip is the first sample less the queueing that earlier probes prove. It
	// bounds the minimum until a rise of reportedMinRoundTrip shows another route.
	firstRoundTrip, reportedMinRoundTrip time.Duration
	// previousRoundTrip is the newest sample, measured at previousSampleAt.
	previousRoundTrip, previousSampleAt time.Duration
	// minRoundTripChangedAt is when reportedMinRoundTrip last changed.
	minRoundTripChangedAt time.Duration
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

// IsFresh reports whether a frame captured at remoteTime is fresh at now. A
// session can start inside a standing queue, which the baseline then contains.
// That queue is no longer than the minimum round trip, so the limit excludes it.
func (m *DelayMeter) IsFresh(now, remoteTime time.Duration) bool {
	return m.MeasureDelay(now, remoteTime) <= m.getDelayLimit() && m.minRoundTrip > 0
}

func (m *DelayMeter) getDelayLimit() time.Duration {
	certainLimit := maxFrameDelay - m.minRoundTrip
	return max(certainLimit, min(certainLimit+satelliteRoundTrip, longPathDelay))
}

// RoundTripMeasured raises the baseline after clock drift, a suspended clock or
// a move to a longer route. A probe cannot have queued for longer than its
// round trip exceeds minRoundTrip, so a standing queue never raises it.
func (m *DelayMeter) RoundTripMeasured(now, remoteTime, roundTrip, minRoundTrip time.Duration) {
	delay := m.MeasureDelay(now, remoteTime)
	isLongerRoute := minRoundTrip > m.reportedMinRoundTrip
	if minRoundTrip != m.reportedMinRoundTrip {
		m.minRoundTripChangedAt = now
	}
	minRoundTrip = m.boundMinRoundTrip(minRoundTrip, roundTrip-delay)
	maxDelay := roundTrip - minRoundTrip
	// A baseline from a slower path keeps its error until a probe proves it smaller.
	m.minRoundTrip = max(minRoundTrip, min(m.minRoundTrip, roundTrip-delay))
	rise := max(delay-maxDelay, 0)
	// minRoundTrip may itself contain a queue unless it has settled and two consecutive samples agree with it.
	// No queue explains a delay above roundTrip.
	isConfirmed := now-m.minRoundTripChangedAt >= minRoundTripSettlingTime &&
		max(roundTrip, m.previousRoundTrip) <= minRoundTrip+steadyRoundTripMargin
	if !isConfirmed && delay <= roundTrip {
		rise = min(rise, m.getMaxUnconfirmedRise(now, isLongerRoute))
	}
	m.baseline += rise
	m.previousRoundTrip, m.previousSampleAt = roundTrip, now
}

// getMaxUnconfirmedRise returns the rise of the baseline that clock drift explains or,
// on a longer route, that keeps a fresh frame within maxFrameDelay of the previous baseline.
func (m *DelayMeter) getMaxUnconfirmedRise(now time.Duration, isLongerRoute bool) time.Duration {
	if isLongerRoute {
		return maxFrameDelay - m.getDelayLimit()
	}
	return (now - m.previousSampleAt) / clockDriftDivisor
}

// boundMinRoundTrip corrects a minimum whose samples have all queued, as behind the path's first keyframe.
func (m *DelayMeter) boundMinRoundTrip(reported, unqueuedRoundTrip time.Duration) time.Duration {
	if m.reportedMinRoundTrip == 0 {
		m.firstRoundTrip = unqueuedRoundTrip
	} else if reported > m.reportedMinRoundTrip {
		m.firstRoundTrip = 0
	}
	if m.reportedMinRoundTrip = reported; m.firstRoundTrip > 0 {
		return min(reported, m.firstRoundTrip)
	}
	return reported
}

// GetBaseline returns the baseline. It falls by the time for which the local clock has stopped.
func (m *DelayMeter) GetBaseline() time.Duration { return m.baseline }

// GetHiddenDelay returns the part of the minimum round trip that no distance explains.
// It is a queue that the baseline may contain.
func (m *DelayMeter) GetHiddenDelay() time.Duration {
	return max(m.minRoundTrip-maxDistanceRoundTrip, 0)
}
