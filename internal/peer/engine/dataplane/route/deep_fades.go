package route

// This file recognizes a link that has spent much of the last seconds in pauses. Its next pause is then
// likely to follow soon, and the rate between two pauses says little. journal/deep-fades.md has the measurements.

import (
	"math"
	"time"
)

const (
	// A link is in a deep fade while its paused time, which decays over pausedTimeMemory, exceeds minDeepFadeTime.
	// A pause counts from when a report is outageTimeout late, so single pauses of 2 s do not reach that.
	pausedTimeMemory = 10 * time.Second
	minDeepFadeTime  = 1500 * time.Millisecond
)

// pauseMeter sums the time for which the best route of an uplink has been paused. The zero value has seen no pause.
type pauseMeter struct {
	// pausedTime is the decayed sum as of pausedAt, the newest instant of a pause.
	pausedTime, pausedAt time.Duration
}

// addInstant takes each ranking that finds the route paused. Rankings that are outageTimeout apart belong to two pauses.
func (m *pauseMeter) addInstant(now time.Duration) {
	m.pausedTime = m.getPausedTime(now)
	if gap := now - m.pausedAt; m.pausedAt > 0 && gap < outageTimeout {
		m.pausedTime += gap
	}
	m.pausedAt = now
}

func (m *pauseMeter) getPausedTime(now time.Duration) time.Duration {
	return time.Duration(float64(m.pausedTime) * math.Exp((m.pausedAt-now).Seconds()/pausedTimeMemory.Seconds()))
}

// PausesOften reports whether the paused time of the route's uplink exceeds minDeepFadeTime.
func (r *Route) PausesOften(now time.Duration) bool {
	return r.uplink.pauses.getPausedTime(now) > minDeepFadeTime
}

// GetResumedTime returns the time since the end of the newest pause of the route's uplink.
func (r *Route) GetResumedTime(now time.Duration) time.Duration {
	return now - r.uplink.pauses.pausedAt
}
