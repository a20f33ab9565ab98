package timeline

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// The nodes' shared clock is replaced when all of them restart, and the new one may have any time. A timeline
// then guesses the difference, until a peer or a node that has known both clocks states it.

// maxClockCount limits the clocks of a timeline.
const maxClockCount = 8

// Reading is the time on one shared clock.
type Reading struct {
	ClockID uint32
	TimeMs  int64
}

// New returns a timeline whose time is that of the clock of start.
func New(start Reading) *wire.PictureTimeline {
	return &wire.PictureTimeline{Clocks: []*wire.TimelineClock{{Id: start.ClockID, GroupId: start.ClockID}}, UpdatedAtMs: start.TimeMs}
}

// NewPresent returns now as an argument for DeriveRecords. It follows an Add with the same clock.
func NewPresent(t *wire.PictureTimeline, now Reading) *wire.Observation {
	clock := findClock(t, now.ClockID)
	present := wire.NewInstant(wire.ObservationKind_SESSION_CLOSED, 0, now.TimeMs+clock.ShiftMs)
	present.ClockId = clock.GroupId
	return present
}

func findClock(t *wire.PictureTimeline, id uint32) *wire.TimelineClock {
	if index := slices.IndexFunc(t.Clocks, func(clock *wire.TimelineClock) bool { return clock.Id == id }); index >= 0 {
		return t.Clocks[index]
	}
	return nil
}

// FindRelatedClock returns the clock id if its difference is known to the clock of the last observation that starts by timeMs, or nil.
func FindRelatedClock(t *wire.PictureTimeline, id uint32, timeMs int64) *wire.TimelineClock {
	clock := findClock(t, id)
	for _, observation := range slices.Backward(t.Observations) {
		if observation.StartMs > timeMs {
			continue
		} else if observation.ClockId == clock.GetGroupId() {
			return clock
		}
		break
	}
	return nil
}

// addClock presumes that a new clock continues the previous one, unless time would then run backwards.
func addClock(t *wire.PictureTimeline, now Reading) {
	if findClock(t, now.ClockID) != nil {
		return
	}
	shiftMs := max(t.Clocks[len(t.Clocks)-1].ShiftMs, t.UpdatedAtMs-now.TimeMs)
	t.Clocks = append(t.Clocks[max(0, len(t.Clocks)+1-maxClockCount):], &wire.TimelineClock{Id: now.ClockID, ShiftMs: shiftMs, GroupId: now.ClockID})
}

func applyClockChange(t *wire.PictureTimeline, change *wire.ClockChange) {
	switch previous, next := findClock(t, change.PreviousId), findClock(t, change.Id); {
	case previous != nil && next != nil && slices.Index(t.Clocks, previous) < slices.Index(t.Clocks, next):
		moveGroup(t, next.GroupId, previous.GroupId, previous.ShiftMs-change.StepMs-next.ShiftMs)
	case previous != nil && next != nil:
		moveGroup(t, previous.GroupId, next.GroupId, next.ShiftMs+change.StepMs-previous.ShiftMs)
	case len(t.Clocks) == maxClockCount:
	case previous != nil:
		t.Clocks = append(t.Clocks, &wire.TimelineClock{Id: change.Id, ShiftMs: previous.ShiftMs - change.StepMs, GroupId: previous.GroupId})
	case next != nil:
		t.Clocks = slices.Insert(t.Clocks, 0, &wire.TimelineClock{Id: change.PreviousId, ShiftMs: next.ShiftMs + change.StepMs, GroupId: next.GroupId})
	}
}

// moveGroup corrects the guessed times of the group movedID by shiftMs, and makes it part of the group targetID.
// It leaves a wrong guess in place once records may have been finished with it, because those cannot move.
func moveGroup(t *wire.PictureTimeline, movedID, targetID uint32, shiftMs int64) {
	mayHaveRecords := slices.ContainsFunc(t.Observations, func(o *wire.Observation) bool {
		_, _, hasPicture := getPictureRange(o)
		return o.ClockId == movedID && hasPicture
	})
	if movedID == targetID || mayHaveRecords && max(shiftMs, -shiftMs) > minFreezeMs {
		return
	}
	for _, clock := range t.Clocks {
		if clock.GroupId == movedID {
			clock.GroupId, clock.ShiftMs = targetID, clock.ShiftMs+shiftMs
		}
	}
	for _, observation := range t.Observations {
		if observation.ClockId == movedID {
			observation.Shift(shiftMs).ClockId = targetID
		}
	}
}
