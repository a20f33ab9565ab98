package health

import "time"

const (
	// maxFrameAge is the age limit of a fresh frame: 1 s less a margin for the error of the measurement.
	maxFrameAge = 950 * time.Millisecond
	// longPathDelay is the queueing that a frame is allowed on a satellite path, where
	// counting the whole round trip as age would leave no room for a keyframe.
	longPathDelay = 500 * time.Millisecond
	// maxReturnDelay is the most that distance may add to maxFrameAge: two geostationary hops, one way.
	maxReturnDelay = 600 * time.Millisecond
	// maxDistance is the round trip of a geostationary hop at each peer.
	maxDistance = 1400 * time.Millisecond
	// maxReportDelay is the part of a report's delay that the field peer can ignore and still start recovery within 2 s.
	maxReportDelay = 400 * time.Millisecond
	// maxWallClockError bounds the difference between two synchronized wall clocks.
	maxWallClockError = 150 * time.Millisecond
	// minPlausibleDelay is the one-way delay, by the wall clocks, below which one of them must be wrong.
	minPlausibleDelay = -200 * time.Millisecond
	// clockDriftDivisor bounds the drift between the peers' clocks at 1 ms per second.
	clockDriftDivisor = 1000
)

// DelayMeter bounds the age of what the other peer has timestamped, although the two peers'
// clocks have unrelated origins. The offset between the clocks is the same on every path, so
// one meter serves all paths to an instance, and a path that opens inside a queue cannot hide it.
type DelayMeter struct {
	// The local clock less the remote one lies between minOffset and maxOffset, because no delay
	// is negative. The fastest arrival sets maxOffset, and the fastest echoed probe minOffset.
	minOffset, maxOffset       time.Duration
	hasMinOffset, hasMaxOffset bool
	// wallClockOffset is that offset if both wall clocks are correct.
	wallClockOffset    time.Duration
	hasWallClockOffset bool
	// sampledAt is the time of the newest round trip sample.
	sampledAt time.Duration
	distance  distanceFilter
}

// IsFresh reports whether a frame captured at remoteTime is fresh at now. The age
// that it tests includes the return delay of a probe, unless that is confirmed as distance.
func (m *DelayMeter) IsFresh(now, remoteTime time.Duration) bool {
	m.RecordArrival(now, remoteTime)
	returnDelay := min(max(m.getDistance()+longPathDelay-maxFrameAge, 0), maxReturnDelay)
	return m.hasMinOffset && now-remoteTime-m.minOffset <= maxFrameAge+returnDelay
}

// MeasureDelay returns the longest time for which something stamped remoteTime
// by the other peer, and handled at now, can have been queued. Propagation delay above maxReportDelay is included.
func (m *DelayMeter) MeasureDelay(now, remoteTime time.Duration) time.Duration {
	m.RecordArrival(now, remoteTime)
	distance := m.getDistance()
	return now - remoteTime - m.minOffset - min(distance, distance/2+maxReportDelay)
}

// RecordArrival narrows the offset's range by something stamped remoteTime that arrived at now.
func (m *DelayMeter) RecordArrival(now, remoteTime time.Duration) {
	offset := now - remoteTime
	if !m.hasMaxOffset || offset < m.minOffset {
		// Once minOffset is known, a lower offset means that the local clock has stopped.
		m.minOffset, m.maxOffset, m.hasMaxOffset = offset-m.getOffsetRange(), offset, true
	}
	m.maxOffset = min(m.maxOffset, offset)
}

// RoundTripMeasured narrows the offset's range by an answered probe on any path.
// minRoundTrip is that of the path that carries media.
func (m *DelayMeter) RoundTripMeasured(now, remoteTime, roundTrip, minRoundTrip time.Duration) {
	if m.hasMinOffset {
		m.widenForDrift(now-m.sampledAt, minRoundTrip)
	}
	m.RecordArrival(now, remoteTime)
	if minOffset := now - remoteTime - roundTrip; !m.hasMinOffset || minOffset > m.minOffset {
		m.minOffset, m.hasMinOffset = minOffset, true
	}
	// After a stop of the remote clock, the bounds cross or the offset rises at an unchanged round trip.
	if m.minOffset > m.maxOffset || !m.distance.isConfirmed(m.getOffsetRange()) && m.distance.isRepeatedBy(roundTrip) {
		m.maxOffset = max(m.maxOffset, m.minOffset+min(roundTrip, minRoundTrip))
	}
	_, hasPlausibleWallClocks := m.getShorterDelay()
	m.distance.addSample(now, roundTrip, m.getOffsetRange(), hasPlausibleWallClocks)
	m.sampledAt = now
}

// WallClocksCompared takes the delay, by the two peers' wall clocks, of something stamped remoteTime
// that arrived at now. Wall clocks decide only how much of the round trip counts as distance.
func (m *DelayMeter) WallClocksCompared(now, remoteTime, delay time.Duration) {
	m.wallClockOffset, m.hasWallClockOffset = now-remoteTime-delay, true
}

// widenForDrift lets the bounds follow drifting clocks. The range never grows
// beyond minRoundTrip, so it can absorb only a queue that the path has always had.
func (m *DelayMeter) widenForDrift(elapsed, minRoundTrip time.Duration) {
	drift := min(elapsed/clockDriftDivisor, max(minRoundTrip-m.getOffsetRange(), 0)/2)
	m.minOffset, m.maxOffset = m.minOffset-drift, m.maxOffset+drift
}

// GetMaxOffset returns the upper bound of the clock offset. It falls by the time for which the local clock has stopped.
func (m *DelayMeter) GetMaxOffset() time.Duration { return m.maxOffset }

// getOffsetRange returns the sum of the least delays in the two directions.
func (m *DelayMeter) getOffsetRange() time.Duration { return m.maxOffset - m.minOffset }

// getShorterDelay returns the least delay of the faster direction by the wall clocks, and whether it is plausible.
func (m *DelayMeter) getShorterDelay() (time.Duration, bool) {
	delay := min(m.maxOffset-m.wallClockOffset, m.wallClockOffset-m.minOffset)
	return delay, m.hasWallClockOffset && delay >= minPlausibleDelay
}

// getDistance returns the part of the least round trip that counts as propagation
// delay. That is equal in both directions, whereas a full queue is steady but lies in one.
func (m *DelayMeter) getDistance() time.Duration {
	if !m.distance.isConfirmed(m.getOffsetRange()) {
		return 0
	}
	distance := min(m.getOffsetRange(), maxDistance)
	if delay, isPlausible := m.getShorterDelay(); isPlausible {
		// IsFresh then adds no more than the round trip that the wall clocks prove.
		provenRoundTrip := 2 * (delay - maxWallClockError)
		return min(distance, max(provenRoundTrip+maxFrameAge-longPathDelay, maxReportDelay))
	}
	return distance
}
