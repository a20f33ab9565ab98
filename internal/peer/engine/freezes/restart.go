package freezes

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// tolerance is the promised error of a record's start and end.
const tolerance = 2 * time.Second

// predecessor is what an instance knows of the picture before its own start. There are two
// sources: the store, and the field peer, which every heartbeat has told of the newest picture.
type predecessor struct {
	// startedAt is the start of this instance.
	startedAt  time.Duration
	hadPicture bool
	// gap is wire.PeerState.PictureGap in Unix time, or nil.
	gap *wire.Freeze
	// generation is that of the instance that wrote the store. It is 0 if the store
	// does not describe the previous instance, as after a change of devices.
	generation uint64
	// witnessedAt is the field peer's time of the last picture, if isWitnessed.
	witnessedAt time.Duration
	// isWitnessLate is wire.Heartbeat.IsPictureAgeLate.
	isWitnessed, isWitnessLate bool
	// isWitnessAbsent is true once the field peer has shown that it knows no earlier picture.
	isWitnessAbsent bool
	// witnessedFreeze is wire.Heartbeat.UnreportedFreeze, or nil.
	witnessedFreeze *wire.Freeze
}

func newPredecessor(now time.Duration, state *wire.PeerState) predecessor {
	return predecessor{
		startedAt: now, hadPicture: state.Established,
		gap: shiftFreeze(state.PictureGap, state.ClockOriginMs), generation: state.PictureGeneration,
	}
}

// SetEarlierPicture takes the field peer's word on when an earlier instance had its last picture, and on
// the freeze before it that the registry may lack. unreported may be nil.
func (m *Meter) SetEarlierPicture(shownAt time.Duration, unreported *wire.Freeze, isLate bool) {
	// A heartbeat that has waited makes the picture seem newer.
	if p := &m.earlier; !p.isWitnessed || shownAt < p.witnessedAt {
		p.witnessedAt, p.isWitnessed, p.hadPicture = shownAt, true, true
		p.witnessedFreeze, p.isWitnessLate = unreported, isLate
	}
}

// SetNoEarlierPicture follows a heartbeat in which the field peer dates no picture.
func (m *Meter) SetNoEarlierPicture() { m.earlier.isWitnessAbsent = true }

// DescribeUnreported returns wire.Heartbeat.UnreportedFreeze, with which the field peer can
// make up for a store that is lost, or that had not been written yet.
func (m *Meter) DescribeUnreported() *wire.Freeze {
	newest := m.ended
	if newest == nil && len(m.measured) > 0 {
		newest = m.measured[len(m.measured)-1]
	} else if newest.GetSpansRestart() {
		records := m.buildEndedRecords()
		newest = records[len(records)-1]
	}
	if newest == nil {
		return nil
	}
	return &wire.Freeze{
		StartedAtMs: newest.StartedAtMs - m.evidenceAt.Milliseconds(), DurationMs: newest.DurationMs,
		Cause: newest.Cause, Source: newest.Source, Unfinished: newest.Unfinished,
		IsStartUnknown: newest.IsStartUnknown, IsApproximate: newest.IsApproximate,
	}
}

// checkGeneration discards the stored gap if another device's instance has followed it.
func (p *predecessor) checkGeneration(generation uint64) {
	if generation != 0 && generation != p.generation+1 {
		p.gap, p.generation = nil, 0
	}
}

// findLastPicture returns the time of the last picture, or the start of this instance and false.
func (p *predecessor) findLastPicture(originMs int64) (time.Duration, bool) {
	isStored := p.gap != nil && !p.gap.IsStartUnknown
	storedAt := min(toDuration(p.gap.GetStartedAtMs()-originMs), p.startedAt)
	switch {
	// The field peer misses the pictures whose heartbeats are lost, and the store those just before a crash.
	case p.isWitnessed && (!isStored || p.witnessedAt-storedAt >= wire.MinFreezeDuration):
		return p.witnessedAt, true
	case isStored:
		return storedAt, true
	default:
		return p.startedAt, false
	}
}

// findAbsence returns when the previous instance stopped, if that was too long before this one for a reload.
func (p *predecessor) findAbsence(originMs int64) (leftAt time.Duration, isAbsence bool) {
	leftAt, isKnown := p.findLastPicture(originMs)
	if p.gap != nil && isKnown {
		leftAt = max(leftAt, toDuration(p.gap.GetEndedAtMs()-originMs))
	} else if p.gap != nil {
		leftAt = toDuration(p.gap.GetEndedAtMs() - originMs)
	}
	uncertainty := getRefreshInterval(p.gap) - minRefreshInterval
	return leftAt, p.generation != 0 && p.startedAt-leftAt > wire.MaxReloadDuration+uncertainty
}

// findFreezeStart returns the start of the freeze that this instance's first picture ends.
func (p *predecessor) findFreezeStart(originMs int64) time.Duration {
	if _, isAbsence := p.findAbsence(originMs); isAbsence {
		return p.startedAt
	}
	shownAt, _ := p.findLastPicture(originMs)
	return shownAt
}

// buildRestartFreeze returns the freeze that lasts until end at this instance.
func (p *predecessor) buildRestartFreeze(end time.Duration, originMs int64) *wire.Freeze {
	_, isKnown := p.findLastPicture(originMs)
	leftAt, isAbsence := p.findAbsence(originMs)
	start := min(p.findFreezeStart(originMs), end)
	if !p.hadPicture {
		// Only the registry can know whether an earlier instance had a picture.
		start = end
	}
	freeze := newEstimate(start, end, wire.Reason_REPLACED, wire.FreezeSource_EXPERT_AWAY)
	// Later pictures may have followed until this instance started, or even after that on another device.
	freeze.IsApproximate = p.isWitnessLate && start == p.witnessedAt && (p.generation == 0 || p.startedAt-start > tolerance) ||
		!p.isWitnessed && p.gap.GetIsApproximate()
	switch freeze.IsStartUnknown = !isKnown && !isAbsence; {
	case isAbsence:
		freeze.AbsenceMs = new(convertToMilliseconds(p.startedAt - leftAt))
	case isKnown && p.generation != 0 && !p.gap.GetIsStartUnknown():
		freeze.AbsenceMs = new(p.gap.GetAbsenceMs())
	}
	return freeze
}

// listUnrecorded returns the freezes of the previous instance that it could neither report nor queue.
func (p *predecessor) listUnrecorded(originMs int64) (freezes []*wire.Freeze) {
	if witnessed := p.witnessedFreeze; isPlausible(witnessed) {
		start := p.witnessedAt + toDuration(witnessed.StartedAtMs)
		freezes = append(freezes, newDescribedEstimate(start, witnessed))
	}
	shownAt, isKnown := p.findLastPicture(originMs)
	if !isKnown && p.gap != nil {
		shownAt = toDuration(p.gap.StartedAtMs - originMs)
	}
	if leftAt, isAbsence := p.findAbsence(originMs); isAbsence && leftAt-shownAt >= wire.MinFreezeDuration {
		unfinished := newEstimate(shownAt, leftAt, p.gap.GetCause(), p.gap.GetSource())
		unfinished.Unfinished, unfinished.EndedBy = true, wire.FreezeEnd_EXPERT_LEFT
		unfinished.RouteBefore, unfinished.AbsenceMs = p.gap.GetRouteBefore(), new(p.gap.GetAbsenceMs())
		unfinished.IsApproximate = !isKnown || getRefreshInterval(p.gap) > tolerance
		freezes = append(freezes, unfinished)
	}
	return freezes
}

// newEstimate returns a freeze of which the registry keeps only what no other record covers.
func newEstimate(start, end time.Duration, cause wire.Reason, source wire.FreezeSource) *wire.Freeze {
	return &wire.Freeze{
		StartedAtMs: start.Milliseconds(), DurationMs: convertToMilliseconds(end - start),
		Estimated: true, SpansRestart: true, Cause: cause, Source: source, EndedBy: source.GetUsualEnd(),
	}
}

// newDescribedEstimate is newEstimate for wire.Heartbeat.UnreportedFreeze, which starts at start.
func newDescribedEstimate(start time.Duration, described *wire.Freeze) *wire.Freeze {
	estimate := newEstimate(start, start+toDuration(int64(described.DurationMs)), described.Cause, described.Source)
	if estimate.IsStartUnknown, estimate.IsApproximate = described.IsStartUnknown, described.IsApproximate; described.Unfinished {
		estimate.Unfinished, estimate.EndedBy = true, wire.FreezeEnd_CALL_ENDED
	}
	return estimate
}
