package timeline

import (
	"cmp"
	"math"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Records is what observations prove. Its times are those of the timeline.
type Records struct {
	// Freezes and Absences are sorted, and no two of them overlap.
	Freezes, Absences []*wire.Freeze
	// Open is the freeze in progress, or nil. It may still be shorter than wire.MinFreezeDuration.
	Open *wire.Freeze
	// ObservedUntilMs is the last time at which the viewer is known to have waited in Open, or 0.
	ObservedUntilMs int64
}

// DeriveRecords returns the records of one viewer. observations is a result of MergeObservations. present has the
// current time and clock, and a cause if a silent viewer is presumed to wait. It modifies neither.
//
// Between two pictures, the viewer's waits are a freeze. So is the time without a program of the viewer, unless that
// exceeds wire.MaxReloadDuration and is therefore an absence. Two pictures without a wait between them count as
// movement. A start or an end that the observations do not bound within maxRangeMs makes its record approximate.
func DeriveRecords(observations []*wire.Observation, present *wire.Observation) Records {
	var d deriver
	for _, event := range listEvents(observations) {
		d.handleEvent(event)
		if event.Kind == wire.ObservationKind_SESSION_CLOSED {
			return d.Records
		}
	}
	freezeCount, absenceCount, waitedUntilMs := len(d.Freezes), len(d.Absences), d.gap.wait.lastMs
	d.isPresent = true
	d.handleEvent(event{present, present.StartMs})
	// An absence is listed once it has ended.
	if d.Absences = d.Absences[:absenceCount]; d.Open != nil && len(d.Freezes) == freezeCount {
		d.ObservedUntilMs = waitedUntilMs
	}
	return d.Records
}

// event is an observation at its start or, for pictures, also at its end.
type event struct {
	*wire.Observation
	timeMs int64
}

func listEvents(observations []*wire.Observation) []event {
	events := make([]event, 0, 2*len(observations))
	for _, observation := range observations {
		events = append(events, event{observation, observation.StartMs})
		if observation.Kind == wire.ObservationKind_PICTURES_SHOWN && observation.EndMs > observation.StartMs {
			events = append(events, event{observation, observation.EndMs})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.timeMs, b.timeMs) })
	return events
}

// bound is the end of something that was observed until lastMs, and that has not continued beyond limitMs.
type bound struct {
	lastMs, limitMs int64
	// isWatched is true if an observer kept watching after lastMs, so that an early end is the likely one.
	isWatched bool
}

func newBound(lastMs int64, errorMs *uint32) bound {
	if errorMs == nil {
		return bound{lastMs: lastMs, limitMs: math.MaxInt64}
	}
	return bound{lastMs, lastMs + int64(*errorMs), true}
}

// estimate returns the end, which is not after nextMs.
func (b bound) estimate(nextMs int64) (timeMs int64, isApproximate bool) {
	switch limitMs := max(min(b.limitMs, nextMs), b.lastMs); {
	case limitMs-b.lastMs <= maxRangeMs:
		return (b.lastMs + limitMs) / 2, false
	case b.isWatched:
		return b.lastMs + wire.ReportInterval.Milliseconds()/2, true
	default:
		return limitMs, true
	}
}

// gap is the time since the newest picture.
type gap struct {
	// isOpen is false while no picture is expected: before the first one, and after a leave.
	isOpen bool
	// pictures ends where the gap starts. No instance before lastBeforeGeneration showed a later one.
	pictures             bound
	lastBeforeGeneration uint64
	// freeze is nil until the viewer is known to wait. wait then ends where that was last known.
	freeze *wire.Freeze
	wait   bound
	// stop is that of the viewer's program, unless a wait has followed it.
	stop *wire.Observation
	// clockID dates the newest event. crossesClocks is true if the time since the previous one is a guess.
	clockID       uint32
	crossesClocks bool
}

type deriver struct {
	Records
	gap gap
	// hasPicture is true after the first picture or leave.
	hasPicture bool
	// generation is the newest instance that an event has named.
	generation uint64
	// isPresent is true while the present is handled like a leave.
	isPresent bool
}

func (d *deriver) handleEvent(e event) {
	g := &d.gap
	if g.freeze != nil && e.timeMs <= g.wait.lastMs && e.Kind == wire.ObservationKind_PICTURES_SHOWN {
		// The viewer knows better that it had no picture then.
		g.lastBeforeGeneration = max(g.lastBeforeGeneration, e.LastBeforeGeneration)
		return
	}
	if d.isOvertaken(e) {
		return
	}
	d.generation = max(d.generation, e.Generation)
	g.crossesClocks, g.clockID = g.crossesClocks || g.isOpen && e.ClockId != g.clockID, e.ClockId
	switch isInWait := g.freeze != nil && e.timeMs < g.wait.lastMs-minFreezeMs; {
	case e.Kind == wire.ObservationKind_PICTURES_SHOWN && e.timeMs < e.EndMs:
		d.handlePicture(newBound(e.timeMs, nil), 0)
	case e.Kind == wire.ObservationKind_PICTURES_SHOWN:
		d.handlePicture(newBound(e.timeMs, e.EndErrorMs), e.LastBeforeGeneration)
	case e.IsWait():
		d.handleWait(e.Observation)
	case e.Kind == wire.ObservationKind_SESSION_CLOSED || e.Kind == wire.ObservationKind_CALL_LEFT && !isInWait:
		d.handleLeave(e.Observation)
	case e.Kind == wire.ObservationKind_VIEWER_STOPPED && !isInWait:
		if g.stop = e.Observation; !e.IsIndirect && g.freeze != nil && e.timeMs-g.wait.lastMs <= wire.HealthLease.Milliseconds() {
			g.wait = newBound(max(e.timeMs, g.wait.lastMs), new(uint32(0)))
		}
	}
}

// isOvertaken reports whether e belongs to an earlier gap, which a longer wait that started before it has closed.
func (d *deriver) isOvertaken(e event) bool {
	switch shownAtMs := d.gap.pictures.lastMs; e.Kind {
	case wire.ObservationKind_PICTURE_AWAITED:
		return e.StartMs < shownAtMs && e.EndMs <= shownAtMs
	case wire.ObservationKind_VIEWER_STOPPED:
		return e.timeMs < shownAtMs-datingErrorMs || e.Generation != 0 && e.Generation < d.generation
	case wire.ObservationKind_CALL_LEFT:
		return e.timeMs < shownAtMs-datingErrorMs
	default:
		return false
	}
}

func (d *deriver) handlePicture(pictures bound, lastBeforeGeneration uint64) {
	g := &d.gap
	if g.freeze != nil {
		endMs, isApproximate := bound{g.wait.lastMs, math.MaxInt64, true}.estimate(pictures.lastMs)
		d.finishFreeze(min(endMs, pictures.lastMs), isApproximate, wire.FreezeEnd_NO_FREEZE_END)
	} else if d.hasPicture && pictures.lastMs <= g.pictures.lastMs {
		// Another observer has dated the same picture, or an earlier one.
		if pictures.isWatched && g.pictures.lastMs-pictures.lastMs < minFreezeMs {
			g.pictures.limitMs, g.pictures.isWatched = min(g.pictures.limitMs, pictures.limitMs), true
			g.lastBeforeGeneration = max(g.lastBeforeGeneration, lastBeforeGeneration)
		}
		return
	}
	d.gap, d.hasPicture = gap{isOpen: true, pictures: pictures, lastBeforeGeneration: lastBeforeGeneration, clockID: g.clockID}, true
}

func (d *deriver) handleWait(wait *wire.Observation) {
	g := &d.gap
	switch {
	case !wait.IsFirstWait():
		d.handlePicture(newBound(wait.StartMs, new(uint32(0))), 0)
		g.stop, g.isOpen, g.crossesClocks = nil, true, false
	case wait.FollowsPictures && !d.hasPicture:
		g.isOpen, g.pictures, d.hasPicture = true, newBound(0, nil), true
	}
	if g.isOpen {
		d.extendFreeze(wait)
	}
	if g.freeze != nil && wait.IsFinished() {
		g.freeze.Estimated, g.freeze.RouteAfter, g.freeze.EndedBy = !wait.IsMeasured(), wait.RouteAfter, wait.EndedBy
		g.wait = newBound(wait.EndMs, nil)
	}
	switch wait.EndBoundary {
	case wire.WaitBoundary_AT_PICTURE:
		d.handlePicture(newBound(wait.EndMs, nil), 0)
	case wire.WaitBoundary_AT_LEAVE:
		d.handleLeave(wire.NewInstant(wire.ObservationKind_CALL_LEFT, 0, wait.EndMs))
	}
}

// extendFreeze adds wait to the gap's freeze, which it starts if there is none or an absence precedes wait.
func (d *deriver) extendFreeze(wait *wire.Observation) {
	g := &d.gap
	leftAtMs, isApproximate := g.estimateDeparture(wait.StartMs)
	switch {
	case wait.StartBoundary == wire.WaitBoundary_AT_PROGRAM_START && wait.StartMs-leftAtMs > maxReloadMs:
		// Another device cannot know for how long its predecessor has waited offline.
		d.addAbsence(leftAtMs, wait.StartMs, isApproximate || wait.Source == wire.FreezeSource_EXPERT_HANDOVER && g.stop == nil)
		g.freeze = &wire.Freeze{StartedAtMs: wait.StartMs, Estimated: true}
	case g.freeze == nil:
		g.freeze = &wire.Freeze{StartedAtMs: leftAtMs, IsApproximate: isApproximate, Estimated: true}
	case isApproximate && max(wait.Generation, 1) > g.lastBeforeGeneration:
		g.freeze.IsApproximate = true // Pictures may have moved between the two waits.
	}
	if g.stop = nil; wait.EndMs >= g.wait.lastMs {
		g.wait = newBound(wait.EndMs, wait.EndErrorMs)
		g.wait.isWatched = true
	}
	g.freeze.SpansRestart = g.freeze.SpansRestart || wait.IsFirstWait()
	g.freeze.IsApproximate = g.freeze.IsApproximate || wait.IsApproximate
	explainFreeze(g.freeze, wait)
}

// explainFreeze keeps the first explanation, because later faults did not cause the freeze.
func explainFreeze(freeze *wire.Freeze, wait *wire.Observation) {
	freeze.Cause, freeze.Source = cmp.Or(freeze.Cause, wait.Cause), cmp.Or(freeze.Source, wait.Source)
	freeze.RouteBefore = cmp.Or(freeze.RouteBefore, wait.RouteBefore)
}

// estimateDeparture returns when the viewer last had a picture or waited for one, which is not after nextMs.
func (g *gap) estimateDeparture(nextMs int64) (timeMs int64, isApproximate bool) {
	last := g.pictures
	if g.freeze != nil {
		last = g.wait
	}
	if g.stop != nil {
		nextMs = min(nextMs, g.stop.StartMs)
	}
	timeMs, isApproximate = last.estimate(nextMs)
	return timeMs, isApproximate || g.stop.GetIsIndirect()
}

func (d *deriver) handleLeave(leave *wire.Observation) {
	g, timeMs := &d.gap, leave.StartMs
	switch leftAtMs, isApproximate := g.estimateDeparture(timeMs); {
	case !g.isOpen:
	case g.stop != nil && timeMs-leftAtMs > maxReloadMs:
		d.addAbsence(leftAtMs, timeMs, isApproximate)
	case g.stop != nil && g.freeze != nil:
		d.finishFreeze(leftAtMs, isApproximate, wire.FreezeEnd_CALL_ENDED)
	case g.freeze != nil:
		d.finishFreeze(timeMs, timeMs-g.wait.lastMs > maxRangeMs, wire.FreezeEnd_CALL_ENDED)
	case g.stop == nil && leave.Cause != wire.Reason_NO_REASON && g.pictures.isWatched:
		g.freeze = &wire.Freeze{StartedAtMs: leftAtMs, Estimated: true}
		explainFreeze(g.freeze, leave)
		d.finishFreeze(timeMs, true, wire.FreezeEnd_CALL_ENDED)
	}
	d.closeGap(timeMs)
}

// closeGap follows a leave. Only a later picture opens the next gap.
func (d *deriver) closeGap(timeMs int64) {
	d.gap, d.hasPicture = gap{pictures: newBound(timeMs, nil)}, true
}

// addAbsence also ends the gap's freeze, if there is one.
func (d *deriver) addAbsence(startMs, endMs int64, isApproximate bool) {
	d.Absences = append(d.Absences, &wire.Freeze{
		StartedAtMs: startMs, DurationMs: wire.ClampDurationMs(endMs - startMs), IsApproximate: isApproximate || d.gap.crossesClocks,
	})
	if d.gap.freeze != nil {
		d.finishFreeze(startMs, isApproximate, wire.FreezeEnd_EXPERT_LEFT)
	}
	d.gap.pictures, d.gap.crossesClocks = newBound(endMs, nil), false
}

// finishFreeze ends the gap's freeze. unfinishedBy is NO_FREEZE_END if a picture does.
func (d *deriver) finishFreeze(endMs int64, isApproximate bool, unfinishedBy wire.FreezeEnd) {
	g := &d.gap
	freeze := g.freeze
	if freeze.IsApproximate && freeze.SpansRestart {
		// A restart at an unknown time after the last picture is presumed to have caused the shortest freeze.
		freeze.StartedAtMs = max(min(freeze.StartedAtMs, endMs-minFreezeMs), g.pictures.lastMs)
	}
	freeze.DurationMs = wire.ClampDurationMs(endMs - freeze.StartedAtMs)
	freeze.IsApproximate = freeze.IsApproximate || isApproximate || g.crossesClocks
	if freeze.SpansRestart && freeze.Cause == wire.Reason_NO_REASON {
		freeze.Cause, freeze.Source = wire.Reason_REPLACED, wire.FreezeSource_EXPERT_AWAY
	}
	if g.freeze = nil; d.isPresent && unfinishedBy == wire.FreezeEnd_CALL_ENDED {
		d.Open = freeze
		return
	}
	freeze.Unfinished, freeze.EndedBy = unfinishedBy != wire.FreezeEnd_NO_FREEZE_END, cmp.Or(unfinishedBy, freeze.EndedBy)
	if freeze.Estimated {
		freeze.EndedBy = cmp.Or(freeze.EndedBy, freeze.Source.GetUsualEnd())
	}
	if int64(freeze.DurationMs) >= minFreezeMs {
		d.Freezes = append(d.Freezes, freeze)
	}
}
