package freezes

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A freeze in progress is stored every minRefreshInterval, which with the delay of a write stays within the tolerance
// of a record. After a minute the interval grows, because an expert may wait for hours.
const (
	minRefreshInterval, maxRefreshInterval = 1500 * time.Millisecond, 10 * time.Second
	refreshDivisor                         = 40
)

// maxNodeSilence exceeds the time between two pongs in a working call.
const maxNodeSilence = 2*wire.ReportInterval + 500*time.Millisecond

// getRefreshInterval returns the time until gap, which may be nil, is stored again.
func getRefreshInterval(gap *wire.Freeze) time.Duration {
	return min(max(toDuration(int64(gap.GetDurationMs()))/refreshDivisor, minRefreshInterval), maxRefreshInterval)
}

// Progress is the state of the instance that decides what must be stored.
type Progress struct {
	// AnsweredAt is when the field peer last acknowledged a packet.
	Now, AnsweredAt time.Duration
	// NodeSilence is the time since a signaling node sent anything.
	NodeSilence time.Duration
	// Generation is 0 until the instance is registered.
	Generation uint64
	IsStopping bool
}

// storedState describes the newest wire.PeerState.PictureGap of this instance.
type storedState struct {
	// gapEnd is 0 if the state has no gap.
	gapEnd   time.Duration
	isFrozen bool
	// isLowerBound is true if the gap only stands in for the reports that reach no node.
	isLowerBound bool
	// describedCount is the number of the field peer's described freezes in the state.
	describedCount int
}

// UpdateState brings the meter's fields of state up to date, and reports whether they have changed.
// A working call with signaling changes nothing.
func (m *Meter) UpdateState(state *wire.PeerState, progress Progress) bool {
	m.detectSleep(progress.Now)
	m.earlier.checkGeneration(progress.Generation)
	var current storedState
	switch isWaiting := m.phase == awaitingFirst && m.earlier.hadPicture; {
	case isWaiting || m.isFrozen():
		current = storedState{gapEnd: cmp.Or(m.leftAt, progress.Now), isFrozen: true}
	case m.phase == measuring && (progress.IsStopping || m.evidenceAt-progress.AnsweredAt >= wire.MinFreezeDuration):
		current.gapEnd = m.evidenceAt
	case m.phase == measuring && progress.NodeSilence > maxNodeSilence:
		current = storedState{gapEnd: m.evidenceAt, isLowerBound: true}
	}
	isGapOutdated := current.isFrozen != m.stored.isFrozen || (current.gapEnd == 0) != (m.stored.gapEnd == 0) ||
		current.gapEnd-m.stored.gapEnd >= getRefreshInterval(state.PictureGap) ||
		progress.IsStopping && current != m.stored
	isNewGeneration := progress.Generation > state.PictureGeneration
	if !m.isStoreOutdated && !isGapOutdated && !isNewGeneration {
		return false
	}
	m.stored = current
	state.PictureGap = m.buildGap(current.gapEnd)
	state.PictureGeneration = max(state.PictureGeneration, progress.Generation)
	if m.phase == awaitingFirst {
		m.storeQueue(state, m.earlier.listUnrecorded(m.clock.originMs))
	} else {
		m.storeQueue(state, m.buildEndedRecords())
	}
	return true
}

// storeQueue puts every freeze that the registry may lack into state, on this instance's clock. It numbers unqueued.
func (q *queue) storeQueue(state *wire.PeerState, unqueued []*wire.Freeze) {
	var inherited []*wire.Freeze
	for _, freeze := range q.inherited {
		inherited = append(inherited, shiftFreeze(freeze, -q.clock.originMs))
	}
	for index, record := range unqueued {
		record.Sequence = q.lastSequence + 1 + uint64(index)
	}
	state.ClockOriginMs, state.ClockCorrectionMs = q.clock.originMs, q.clock.originMs-q.clock.wallOriginMs
	state.UnreportedFreezes, q.isStoreOutdated = slices.Concat(inherited, q.measured, unqueued), false
}

// buildGap returns the time from the last picture until end, or nil if end is 0.
func (m *Meter) buildGap(end time.Duration) *wire.Freeze {
	switch {
	case end == 0:
		return nil
	case m.phase == awaitingFirst:
		return m.earlier.buildRestartFreeze(end, m.clock.originMs)
	}
	return &wire.Freeze{
		StartedAtMs: m.evidenceAt.Milliseconds(), DurationMs: convertToMilliseconds(end - m.evidenceAt),
		Cause: m.causes.longest, Source: m.sources.longest, RouteBefore: m.route.encode(),
		// The next instance cannot tell whether later writes have failed.
		IsApproximate: m.stored.isLowerBound,
	}
}
