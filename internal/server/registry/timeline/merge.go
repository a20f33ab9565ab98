package timeline

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// MergeObservations returns the union of observations, sorted by time. It modifies the slice and its elements.
func MergeObservations(observations []*wire.Observation) []*wire.Observation {
	var merged []*wire.Observation
	for _, observation := range observations {
		if clipObservation(observation, observations) {
			merged = append(merged, observation)
		}
	}
	slices.SortStableFunc(merged, compareObservations)
	return joinAdjacent(joinWaits(merged))
}

func compareObservations(a, b *wire.Observation) int {
	return cmp.Or(cmp.Compare(a.StartMs, b.StartMs), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.EndMs, b.EndMs))
}

// getPictureRange returns the first and the last picture that o proves.
func getPictureRange(o *wire.Observation) (firstMs, lastMs int64, hasPicture bool) {
	isShown := o.Kind == wire.ObservationKind_PICTURES_SHOWN
	switch atStart, atEnd := o.StartBoundary == wire.WaitBoundary_AT_PICTURE, o.EndBoundary == wire.WaitBoundary_AT_PICTURE; {
	case isShown || atStart && atEnd:
		return o.StartMs, o.EndMs, true
	case atStart:
		return o.StartMs, o.StartMs, true
	default:
		return o.EndMs, o.EndMs, atEnd
	}
}

// clipObservation removes from o what others contradict, and reports whether anything remains. Nothing follows the
// session's end, and an instance's wait does not count while another instance shows pictures.
func clipObservation(o *wire.Observation, others []*wire.Observation) bool {
	if !o.IsWait() {
		return true
	}
	for _, other := range others {
		firstMs, lastMs, hasPicture := getPictureRange(other)
		switch {
		case other == o || other.ClockId != o.ClockId:
		case other.Kind == wire.ObservationKind_SESSION_CLOSED && other.StartMs < o.EndMs:
			o.EndMs, o.EndBoundary = other.StartMs, wire.WaitBoundary_AT_LEAVE
		case !hasPicture || other.Generation == 0 || o.Generation == 0:
		case o.IsFirstWait() && other.Generation < o.Generation && lastMs > o.StartMs:
			// The predecessor may have shown pictures that no report has described, so the wait is not certain before their end.
			o.EndMs = max(o.EndMs, lastMs)
			o.StartMs = min(lastMs+min(int64(other.GetEndErrorMs()), 2*wire.ReportInterval.Milliseconds()), o.EndMs)
		case o.IsFirstWait() && other.Generation >= o.Generation && firstMs < o.StartMs-minFreezeMs:
			return false
		case o.IsFirstWait() && other.Generation == o.Generation && firstMs <= o.StartMs && !o.IsFinished():
			o.StartMs, o.EndMs = firstMs-1, firstMs-1 // Only a dating error can put a first wait after the first picture.
		case other.Generation > o.Generation && firstMs < o.EndMs && !o.IsMeasured():
			o.EndMs, o.EndBoundary = firstMs, wire.WaitBoundary_UNOBSERVED
		}
	}
	return o.StartMs <= o.EndMs
}

// isSameWait reports whether two observers have described one wait. earlier does not start after later.
func isSameWait(earlier, later *wire.Observation) bool {
	overlapMs := min(earlier.EndMs, later.EndMs) - later.StartMs
	switch {
	case !earlier.IsWait() || !later.IsWait() || earlier.ClockId != later.ClockId || earlier.IsFirstWait() != later.IsFirstWait():
		return false
	case !later.IsFirstWait():
		return overlapMs > datingErrorMs || later.StartMs == earlier.StartMs
	case earlier.Generation == later.Generation && later.Generation != 0:
		// An instance has one first wait. An unregistered one may have had the same generation.
		return overlapMs >= 0 || later.StartBoundary != wire.WaitBoundary_AT_PROGRAM_START
	default:
		return overlapMs >= 0 && (earlier.Generation == 0 || later.Generation == 0)
	}
}

func joinWaits(sorted []*wire.Observation) []*wire.Observation {
	joined := sorted[:0]
	for _, later := range sorted {
		if index := slices.IndexFunc(joined, func(earlier *wire.Observation) bool { return isSameWait(earlier, later) }); index >= 0 {
			joined[index] = joinWait(joined[index], later)
		} else {
			joined = append(joined, later)
		}
	}
	slices.SortStableFunc(joined, compareObservations)
	return joined
}

// joinWait takes the times of a finished wait, preferably the viewer's own, and otherwise those of the longer one.
func joinWait(earlier, later *wire.Observation) *wire.Observation {
	best, other := earlier, later
	if cmp.Or(cmp.Compare(rankWait(later), rankWait(earlier)), cmp.Compare(later.EndMs, earlier.EndMs)) > 0 {
		best, other = later, earlier
	}
	if best.IsFirstWait() {
		best.StartMs, best.StartBoundary = earlier.StartMs, max(earlier.StartBoundary, later.StartBoundary)
	}
	if !best.IsFinished() {
		inheritEndError(best, other)
	}
	best.Generation, best.FollowsPictures = cmp.Or(best.Generation, other.Generation), best.FollowsPictures || other.FollowsPictures
	if !best.IsMeasured() {
		best.Cause, best.Source = cmp.Or(best.Cause, other.Cause), cmp.Or(best.Source, other.Source)
		if best.RouteBefore.SizeVT() < other.RouteBefore.SizeVT() {
			best.RouteBefore = other.RouteBefore
		}
	}
	return best
}

func rankWait(wait *wire.Observation) int {
	switch {
	case !wait.IsFinished():
		return 0
	case wait.IsIndirect:
		return 1
	default:
		return 2
	}
}

// inheritEndError gives later, which does not end before earlier, the bound of earlier unless it disproves that.
func inheritEndError(later, earlier *wire.Observation) {
	leadMs := later.EndMs - earlier.EndMs
	if earlier.EndErrorMs == nil || leadMs >= min(int64(*earlier.EndErrorMs), maxRangeMs)+minFreezeMs {
		return
	}
	errorMs := wire.ClampDurationMs(int64(*earlier.EndErrorMs) - leadMs)
	later.LastBeforeGeneration = max(later.LastBeforeGeneration, earlier.LastBeforeGeneration)
	if later.EndErrorMs == nil || errorMs < *later.EndErrorMs {
		later.EndErrorMs = &errorMs
	}
}

// joinAdjacent joins the pictures of one instance that nothing separates, and keeps the first of repeated instants.
func joinAdjacent(sorted []*wire.Observation) []*wire.Observation {
	joined := sorted[:0]
	for _, next := range sorted {
		if len(joined) == 0 {
			joined = append(joined, next)
			continue
		}
		last := joined[len(joined)-1]
		// Pictures of an unknown instance may be on either side of a restart, unless they coincide with the others.
		isOtherInstance := last.Generation != next.Generation && (min(last.Generation, next.Generation) != 0 || !coincide(last, next))
		switch {
		case next.IsWait() || next.Kind != last.Kind || next.ClockId != last.ClockId || isOtherInstance:
			joined = append(joined, next)
		case next.Kind == wire.ObservationKind_PICTURES_SHOWN:
			if next.StartMs = last.StartMs; next.EndMs < last.EndMs {
				last, next = next, last
			}
			inheritEndError(next, last)
			next.Generation = max(next.Generation, last.Generation)
			joined[len(joined)-1] = next
		}
	}
	return joined
}

// coincide reports whether whichever of a and b has no generation lies within the other, up to the dating error.
func coincide(a, b *wire.Observation) bool {
	if a.Generation != 0 {
		a, b = b, a
	}
	return a.StartMs >= b.StartMs-datingErrorMs && a.EndMs <= b.EndMs+datingErrorMs
}
