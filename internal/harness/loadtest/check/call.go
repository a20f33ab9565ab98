package check

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// removalDeadline is the promised time from a participant's removal until the newest capture that may reach them.
	removalDeadline = 2 * time.Second
	// A gap of minRecordedGap must be in the registry's total, less freezeTolerance, once the viewer has then been
	// connected for freezeReportDeadline.
	minRecordedGap, freezeTolerance, freezeReportDeadline = 2 * time.Second, time.Second, 10 * time.Second
)

// findOwnChoiceTimes returns when the device of a leg must apply its own user's choice, less the error of a history's capture times.
// An instance beside a newer one cannot know of a later choice, so only the times without one count.
func findOwnChoiceTimes(leg *analysis.Session, set, unset scenario.Action) analysis.Times {
	role := scenario.GetParticipantSide(leg.Participant).GetRole()
	chosen, _ := (&checker{Session: leg}).findBindingTimes(choice{role, set, unset, 0}, role)
	for index, instance := range leg.Instances {
		stopIndex := slices.IndexFunc(leg.Events, func(e history.Event) bool { return e.Instance == index && e.Kind == history.Stopped })
		overlap := analysis.Period{Start: instance.Measured.End, End: leg.Run.Duration}
		if stopIndex >= 0 {
			overlap.End = leg.Events[stopIndex].At
		}
		if instance.Role == role && overlap.Start < overlap.End {
			chosen = chosen.Subtract(analysis.Times{overlap})
		}
	}
	return chosen
}

func containsCapture(times analysis.Times, capturedAt time.Duration) bool {
	return times.Contains(capturedAt) && times.Contains(capturedAt+frameTimeError)
}

// checkForwardedMedia requires that a participant gets nothing that was captured during its sender's pause or mute.
func (c *checker) checkForwardedMedia() {
	if c.Legs == nil {
		return
	}
	paused := findOwnChoiceTimes(c.Legs[0], scenario.PauseVideo, scenario.ResumeVideo)
	if index := slices.IndexFunc(c.Decodes, func(frame history.DecodedFrame) bool {
		return containsCapture(paused, frame.GetCaptureTime())
	}); index >= 0 {
		c.reportf(c.Decodes[index].GetDecodeTime(), "a picture was decoded that was captured at %s, while the technician had paused",
			formatInstant(c.Decodes[index].GetCaptureTime()))
	}
	for number, speaker := range c.Legs {
		muted := findOwnChoiceTimes(speaker, scenario.Mute, scenario.Unmute)
		if index := slices.IndexFunc(c.ParticipantWords, func(word history.Word) bool {
			return word.GetParticipant() == number && containsCapture(muted, word.GetCaptureTime())
		}); index >= 0 {
			c.reportf(c.ParticipantWords[index].GetCaptureTime(), "%s is heard although muted", speaker.ID)
		}
	}
}

// checkRemoval requires that a removed participant gets nothing that was captured after removalDeadline.
func (c *checker) checkRemoval() {
	if c.RemovedAt == nil {
		return
	}
	deadline := *c.RemovedAt + removalDeadline
	if slices.ContainsFunc(c.Decodes, func(frame history.DecodedFrame) bool { return frame.GetCaptureTime() > deadline }) ||
		slices.ContainsFunc(c.ParticipantWords, func(word history.Word) bool { return word.GetCaptureTime() > deadline }) {
		c.reportf(deadline, "a participant who was removed at %s gets media that was captured over %v later",
			formatInstant(*c.RemovedAt), removalDeadline)
	}
}

// checkRecordedFreezes requires that the registry has a viewer's freezes on that viewer's leg. It covers a viewer
// with one instance, for the time in which that runs and has not been told of a pause, until it switches legs.
func (c *checker) checkRecordedFreezes() {
	instance := slices.Index(c.Roles, wire.Role_EXPERT)
	if c.Participant == 0 || c.Registry == nil || instance < 0 || slices.Contains(c.Roles[instance+1:], wire.Role_EXPERT) {
		return
	}
	var expected time.Duration
	informed := c.Instances[instance].Running.Subtract(c.findRemotePauseTimes(instance))
	for _, gap := range c.ListFreezes() {
		isReported := !c.hasSwitched(gap.End) && c.Usable.Clip(gap.End, c.Run.Duration).SumLengths() >= freezeReportDeadline
		if length := informed.Clip(gap.Start, gap.End).SumLengths(); isReported && length >= minRecordedGap {
			expected += length - freezeTolerance
		}
	}
	if c.Registry.FrozenTime < expected {
		c.reportf(c.Run.Duration, "the registry has %v of this viewer's freezes, expected at least %v", c.Registry.FrozenTime, expected)
	}
}

// checkForwardedPause requires that a viewer who has had a picture is told of a pause only for the technician's, because a pause excuses a stall.
func (c *checker) checkForwardedPause() {
	if c.Participant == 0 {
		return
	}
	unexplained, technician := c.Enabled, c.Legs[0]
	paused := technician.FindChoiceTimes(wire.Role_FIELD, scenario.PauseVideo, scenario.ResumeVideo, 0).
		Union(technician.FindImposedTimes(wire.Role_FIELD, scenario.PauseVideo, scenario.ResumeVideo))
	for _, pause := range paused {
		unexplained = unexplained.Subtract(interval.New(pause.Start, findDeadline(c.Connected, pause.End, remoteBindingDeadline)))
	}
	for instance, role := range c.Roles {
		if role == wire.Role_EXPERT {
			c.reportTimesf(instance, c.findRemotePauseTimes(instance).Intersect(unexplained), "shows a pause that the technician has not chosen")
		}
	}
}

// hasSwitched reports whether the device had used a secondary leg by instant. The history has the signaling and the
// traffic only of the primary leg, so no rule can then relate a frame or a status to an attempt.
func (c *checker) hasSwitched(instant time.Duration) bool {
	return c.Legs != nil && slices.ContainsFunc(c.Events, func(event history.Event) bool {
		return event.Kind == history.LegSwitched && event.At-observationDelay <= instant
	})
}
