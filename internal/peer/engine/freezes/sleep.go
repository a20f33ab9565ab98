package freezes

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// A browser's monotonic clock stops while its device sleeps, and the device cannot tell that from a step of its wall
// clock. The next pong can: only after a sleep has the nodes' clock advanced too.

const (
	// minSleepDuration is the least sleep that moves a date.
	minSleepDuration = 250 * time.Millisecond
	// maxSleepCount limits the sleeps that await a pong. Later ones are added to the last.
	maxSleepCount = 64
)

type possibleSleep struct{ endedAt, duration time.Duration }

// TrackSleep supplies clock.GetPossibleSleep for the instance's clock.
func (m *Meter) TrackSleep(getPossibleSleep func() time.Duration) {
	m.clock.getPossibleSleep, m.clock.possibleSleepTotal = getPossibleSleep, getPossibleSleep()
}

// detectSleep must precede the first use of now after a sleep.
func (m *Meter) detectSleep(now time.Duration) {
	c := &m.clock
	if c.getPossibleSleep == nil {
		return
	}
	total := c.getPossibleSleep()
	switch duration := total - c.possibleSleepTotal; {
	case duration < minSleepDuration:
	case !c.isMeasured:
		// The first pong would also confirm the correction of a slow wall clock.
	case len(c.sleeps) == maxSleepCount:
		c.sleeps[maxSleepCount-1].duration += duration
	default:
		c.sleeps = append(c.sleeps, possibleSleep{now, duration})
	}
	c.possibleSleepTotal = total
}

// confirmSleeps follows a pong by which the instance's clock has missed missedDuration.
func (m *Meter) confirmSleeps(missedDuration time.Duration) {
	if missedDuration < -wire.MinFreezeDuration {
		// All nodes have restarted with another time, so only the device's word remains.
		missedDuration = clock.Never
	}
	for _, sleep := range m.clock.sleeps {
		if duration := min(sleep.duration, missedDuration); duration >= minSleepDuration {
			m.insertSleep(sleep.endedAt, duration)
			missedDuration -= duration
		}
	}
	m.clock.sleeps = nil
}

// insertSleep moves every instant before endedAt back by duration. That time is a freeze, or extends one.
func (m *Meter) insertSleep(endedAt, duration time.Duration) {
	isInFreeze := m.phase != measuring || m.evidenceAt < endedAt
	if m.phase == measuring && isInFreeze {
		m.sources.addDuration(wire.FreezeSource_EXPERT_AWAY, duration)
	}
	for _, instant := range []*time.Duration{&m.evidenceAt, &m.earlier.startedAt, &m.earlier.witnessedAt} {
		if *instant < endedAt {
			*instant -= duration
		}
	}
	for _, freeze := range slices.Concat(m.measured, m.described, []*wire.Freeze{m.ended}) {
		if freeze == nil || freeze.StartedAtMs >= endedAt.Milliseconds() {
			continue
		}
		// The start and the duration have both been rounded down.
		if freeze.GetEndedAtMs()+1 >= endedAt.Milliseconds() {
			freeze.DurationMs, isInFreeze = convertToMilliseconds(toDuration(int64(freeze.DurationMs))+duration), true
		}
		freeze.StartedAtMs -= duration.Milliseconds()
	}
	if m.isStoreOutdated = true; !isInFreeze && duration >= wire.MinFreezeDuration {
		m.addFreeze(&wire.Freeze{
			StartedAtMs: (endedAt - duration).Milliseconds(), DurationMs: convertToMilliseconds(duration),
			Cause: wire.Reason_VIDEO_STALLED, Source: wire.FreezeSource_EXPERT_AWAY, EndedBy: wire.FreezeEnd_EXPERT_RETURNED,
			RouteBefore: m.route.encode(),
		})
	}
}
