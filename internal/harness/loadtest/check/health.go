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
	// recoveryDeadline and degradedDeadline are promised times after the last fresh frame.
	recoveryDeadline = 2 * time.Second
	degradedDeadline = 15 * time.Second
	// frameTimeError is how much earlier than the truth a history may state a decode time.
	frameTimeError = 2 * time.Millisecond
)

// checkRecoveryEvidence covers both ways to report recovery: an attempt's outcome,
// and a status that returns to healthy.
func (c *checker) checkRecoveryEvidence() {
	for _, attempt := range c.Attempts {
		if attempt.Outcome != wire.Outcome_RECOVERED || c.hasFreshFrame(attempt.Epoch, attempt.EndSeenAt) {
			continue
		}
		if c.requiresFrame(attempt) && !c.hasSwitched(attempt.EndSeenAt) {
			c.reportf(attempt.EndSeenAt, "epoch %d (%v for %v) is recovered, but no fresh frame was decoded under it",
				attempt.Epoch, attempt.Step, attempt.Reason)
		} else if !c.hasAcknowledgement(attempt.Epoch, attempt.EndSeenAt) && !c.hasSentToSFU(attempt.Epoch, attempt.EndSeenAt) {
			c.reportf(attempt.EndSeenAt, "epoch %d (%v) is recovered, but no fresh frame or acknowledgement arrived under it",
				attempt.Epoch, attempt.Step)
		}
	}
	isStalled := make([]bool, len(c.Instances))
	for _, report := range c.Statuses {
		status, epoch := report.Value.Status, report.Value.Epoch
		if isStalled[report.Instance] && status == wire.Status_HEALTHY && !c.hasSwitched(report.At) && !c.hasFreshFrame(epoch, report.At) &&
			!c.hasAcknowledgement(epoch, report.At) && (!c.IsSFU(c.Roles[report.Instance]) || !c.hasSentToSFU(epoch, report.At)) {
			c.reportf(report.At, "%s is healthy again under epoch %d, but no fresh frame or acknowledgement arrived under it",
				c.FormatInstance(report.Instance), epoch)
		}
		isStalled[report.Instance] = status == wire.Status_RECOVERING || status == wire.Status_DEGRADED
	}
}

// requiresFrame reports whether an attempt answers a frozen picture while video stays
// enabled. Then the only acknowledgement that counts is that of a fresh frame.
func (c *checker) requiresFrame(attempt analysis.Attempt) bool {
	isVideoStall := attempt.Reason == wire.Reason_VIDEO_STALLED || attempt.Reason == wire.Reason_DECODER_STALLED
	enabled := c.Enabled
	for instance := range c.Instances {
		enabled = enabled.Subtract(c.findRemotePauseTimes(instance))
	}
	return isVideoStall && enabled.Contains(attempt.SeenAt) &&
		len(interval.New(attempt.SeenAt, min(attempt.EndSeenAt, c.Run.Duration)).Subtract(enabled)) == 0
}

func (c *checker) hasFreshFrame(epoch wire.Epoch, deadline time.Duration) bool {
	isEvidence := func(frame history.DecodedFrame) bool {
		return frame.GetEpoch() == epoch && frame.GetDecodeTime() <= deadline
	}
	return slices.ContainsFunc(c.FreshFrames, isEvidence) || slices.ContainsFunc(c.UnmeasuredFreshFrames, isEvidence)
}

func (c *checker) hasAcknowledgement(epoch wire.Epoch, deadline time.Duration) bool {
	return slices.ContainsFunc(c.Traffic, func(traffic history.Traffic) bool {
		return !traffic.Sent && traffic.Kind != history.Frames && traffic.Epoch == epoch && traffic.At <= deadline
	})
}

// hasSentToSFU reports whether a packet of epoch may have been evidence at an SFU, whose decodes are never recorded, and its arrivals
// only in the simulation.
func (c *checker) hasSentToSFU(epoch wire.Epoch, deadline time.Duration) bool {
	return c.Legs != nil && slices.ContainsFunc(c.Traffic, func(traffic history.Traffic) bool {
		return traffic.Sent && traffic.Epoch == epoch && traffic.At <= deadline && (c.HasUnrecordedEnd() || traffic.Kind == history.Frames && !c.IsViewer())
	})
}

// findRemotePauseTimes returns when an instance believes that the other user has
// paused video. A resume binds it only later; invariant 7 limits that delay.
func (c *checker) findRemotePauseTimes(instance int) analysis.Times {
	return c.FindSettingTimes(instance, func(settings history.Settings) bool { return settings.RemoteVideoPaused })
}

// findLostResumeTimes returns when an instance shows its user's pause because an
// earlier instance failed to store the resume, and returned that error.
func (c *checker) findLostResumeTimes(instance int) analysis.Times {
	role := c.Roles[instance]
	if !slices.ContainsFunc(c.Actions, func(action history.Action) bool {
		return action.Unstored && action.Kind == scenario.ResumeVideo && action.Instance < instance &&
			c.Roles[action.Instance] == role
	}) {
		return nil
	}
	_, resumed := c.findBindingTimes(choice{role, scenario.PauseVideo, scenario.ResumeVideo, 0}, role)
	return c.FindSettingTimes(instance, func(settings history.Settings) bool {
		return settings.LocalVideoPaused
	}).Subtract(resumed)
}

func (c *checker) checkStallStatuses() {
	if len(c.Gaps) == 0 {
		return
	}
	for index, instance := range c.Instances {
		if c.IsSFU(instance.Role) {
			continue
		}
		healthy, degraded := c.FindStatusTimes(index, wire.Status_HEALTHY), c.FindStatusTimes(index, wire.Status_DEGRADED)
		informed := instance.Running.Subtract(c.findRemotePauseTimes(index)).Subtract(c.findLostResumeTimes(index))
		if instance.Role == wire.Role_FIELD {
			informed = informed.Subtract(c.findUnmeasuredFrameTimes())
		}
		for _, gap := range c.Gaps {
			c.reportTimesf(index, c.findOverdueTimes(instance.Role, informed, gap, recoveryDeadline).Intersect(healthy),
				"is healthy, with no fresh frame from %s to %s", formatInstant(gap.Start), formatInstant(gap.End))
			c.reportTimesf(index, c.findOverdueTimes(instance.Role, informed, gap, degradedDeadline).Subtract(degraded),
				"is not degraded, with no fresh frame from %s to %s", formatInstant(gap.Start), formatInstant(gap.End))
		}
	}
}

// findUnmeasuredFrameTimes returns when an older expert instance decoded a fresh frame,
// which restarts the field peer's deadlines like any other.
func (c *checker) findUnmeasuredFrameTimes() analysis.Times {
	periods := make([]analysis.Period, len(c.UnmeasuredFreshFrames))
	for index, frame := range c.UnmeasuredFreshFrames {
		periods[index] = analysis.Period{Start: frame.GetDecodeTime(), End: frame.GetDecodeTime() + 1}
	}
	return interval.Merge(periods)
}

// findOverdueTimes returns the part of gap after a deadline that restarts with each running period.
func (c *checker) findOverdueTimes(role wire.Role, running analysis.Times, gap analysis.Period,
	deadline time.Duration) analysis.Times {
	periods := running.Clip(gap.Start, gap.End)
	for index, period := range periods {
		periods[index].Start += deadline + frameTimeError
		if role == wire.Role_FIELD {
			periods[index].Start += c.FindRoute(period.Start).RTT
		}
	}
	return interval.Merge(periods)
}
