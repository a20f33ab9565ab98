// Package timeline merges the observations of one viewer's picture, and derives its freezes and absences from them.
// It does no I/O and reads no clock, so every replica and the shard leader get the same result.
package timeline

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

const (
	minFreezeMs = int64(wire.MinFreezeDuration / 1e6)
	maxReloadMs = int64(wire.MaxReloadDuration / 1e6)
	// ToleranceMs is the promised error of the start and the end of a record that is not approximate.
	ToleranceMs = 2000
	// datingErrorMs is the greatest difference between two observers' dates of one picture.
	datingErrorMs = 500
	// maxRangeMs is the longest range whose middle is within ToleranceMs of both ends, each with a dating error.
	maxRangeMs = 2*ToleranceMs - datingErrorMs
	// MaxLength limits the observations that Compact keeps. A restart of the viewer takes two or three.
	MaxLength = 24
)

// Add merges evidence, which may be nil and which it modifies, into t. It cuts observations at the present.
func Add(t *wire.PictureTimeline, evidence *wire.PictureEvidence, now Reading) {
	addClock(t, now)
	for _, change := range evidence.GetClockChanges() {
		applyClockChange(t, change)
	}
	present := NewPresent(t, now)
	for _, observation := range evidence.GetObservations() {
		clock := findClock(t, observation.ClockId)
		if clock == nil {
			clock = findClock(t, now.ClockID)
		}
		observation.Shift(clock.ShiftMs)
		if observation.ClockId, observation.Sequence = clock.GroupId, 0; observation.ClockId == present.ClockId {
			if observation.StartMs > present.StartMs+ToleranceMs {
				continue
			}
			observation.EndMs = min(observation.EndMs, present.StartMs+ToleranceMs)
		}
		t.Observations = append(t.Observations, observation)
	}
	t.Observations, t.UpdatedAtMs = MergeObservations(t.Observations), present.StartMs
}

// Compact bounds the size of t after its records have been stored. A measured freeze is final, so only its pictures stay.
func Compact(t *wire.PictureTimeline) {
	for index, wait := range t.Observations {
		if wait.IsMeasured() && wait.EndBoundary == wire.WaitBoundary_AT_PICTURE {
			t.Observations[index] = &wire.Observation{
				Kind: wire.ObservationKind_PICTURES_SHOWN, Generation: wait.Generation, ClockId: wait.ClockId,
				StartMs: wait.StartMs, EndMs: wait.EndMs,
			}
		}
	}
	t.Observations = joinAdjacent(t.Observations)
	for len(t.Observations) > MaxLength {
		deleteOldestGap(t)
	}
}

// deleteOldestGap deletes the observations before the second one with a picture. If the newest gap has all
// of them, two become one wait instead.
func deleteOldestGap(t *wire.PictureTimeline) {
	all := t.Observations
	if oldest := all[0]; oldest.Kind == wire.ObservationKind_PICTURES_SHOWN && oldest.EndMs > all[1].StartMs+datingErrorMs {
		// The last of these pictures starts a later gap.
		oldest.StartMs = oldest.EndMs
		slices.SortStableFunc(all, compareObservations)
		return
	}
	index := 1 + slices.IndexFunc(all[1:], func(o *wire.Observation) bool {
		_, _, hasPicture := getPictureRange(o)
		return hasPicture
	})
	if index == 0 {
		joined := all[2]
		joined.StartMs, joined.EndMs = all[1].StartMs, max(joined.EndMs, all[1].EndMs)
		joined.Kind, joined.IsApproximate = wire.ObservationKind_PICTURE_AWAITED, true
		t.Observations = slices.Delete(all, 1, 2)
		return
	}
	first := all[index]
	if first.IsFirstWait() {
		all[index] = wire.NewInstant(wire.ObservationKind_PICTURES_SHOWN, first.Generation, first.EndMs)
		all[index].ClockId = first.ClockId
	}
	t.HorizonMs, t.Observations = max(t.HorizonMs, all[index].StartMs), slices.Delete(all, 0, index)
	slices.SortStableFunc(t.Observations, compareObservations)
}

// GetNewest returns the last of observations, or nil.
func GetNewest(observations []*wire.Observation) *wire.Observation {
	if len(observations) == 0 {
		return nil
	}
	return observations[len(observations)-1]
}

// MarkWorking follows evidence that pictures move again, which disproves any bound of the newest ones. t may be nil.
func MarkWorking(t *wire.PictureTimeline) {
	if newest := GetNewest(t.GetObservations()); newest.GetKind() == wire.ObservationKind_PICTURES_SHOWN && newest.LastBeforeGeneration == 0 {
		newest.EndErrorMs = nil
	}
}

// DiscardOpenGap deletes every observation of t, which may be nil, so that no later one continues them. The records stay.
func DiscardOpenGap(t *wire.PictureTimeline) {
	if t != nil {
		t.Observations, t.HorizonMs = nil, t.UpdatedAtMs
	}
}

// DeriveStoredRecords returns the records of t, which may be nil, as of its last change.
func DeriveStoredRecords(t *wire.PictureTimeline) Records {
	present := wire.NewInstant(wire.ObservationKind_SESSION_CLOSED, 0, t.GetUpdatedAtMs())
	return DeriveRecords(t.GetObservations(), present)
}

// HasOpenWait reports whether the newest observation of t, which may be nil, is a wait without a known end.
func HasOpenWait(t *wire.PictureTimeline) bool {
	newest := GetNewest(t.GetObservations())
	return newest.IsWait() && !newest.IsFinished()
}
