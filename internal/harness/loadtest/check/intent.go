package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// remoteBindingDeadline is the promised connected time until an action binds the other peer.
	remoteBindingDeadline = 30 * time.Second
	// observationDelay governs "at once": a report or packet that the product issued
	// before an action returned may reach the recorder this much later, on another goroutine.
	observationDelay = 100 * time.Millisecond
)

// choice is one user's setting, which the action set turns on and unset turns off.
type choice struct {
	user       wire.Role
	set, unset scenario.Action
	transfer   wire.TransferID
}

var allTimes = interval.New(-clock.Never, clock.Never)

// findBindingTimes returns when the peer of a role must treat a choice as on, and as off.
func (c *checker) findBindingTimes(chosen choice, role wire.Role) (on, off analysis.Times) {
	on = c.FindChoiceTimes(chosen.user, chosen.set, chosen.unset, chosen.transfer)
	imposed := c.FindImposedTimes(chosen.user, chosen.set, chosen.unset)
	var transitions []analysis.Period
	var mayBeLost analysis.Times
	for _, action := range c.Actions {
		if c.Roles[action.Instance] != chosen.user || action.Transfer != chosen.transfer ||
			action.Kind != chosen.set && action.Kind != chosen.unset {
			continue
		}
		// Repeating the current choice changes nothing, so it starts no new deadline.
		start := action.At - action.Elapsed
		if on.Contains(start-1) != (action.Kind == chosen.set) || mayBeLost.Contains(start) || imposed.Contains(start-1) {
			transitions = append(transitions, analysis.Period{Start: start, End: c.findBindingDeadline(action, role)})
		}
		mayBeLost = mayBeLost.Clip(-clock.Never, start)
		if action.Unstored {
			mayBeLost = mayBeLost.Union(interval.New(c.Instances[action.Instance].Measured.End, clock.Never))
		}
	}
	for index, instance := range c.Instances {
		// A new instance learns the other user's choices from the registry, and must send nothing before.
		if instance.Role == role && role != chosen.user && !c.hasSentPayload(index, instance.FirstUpdateAt) {
			transitions = append(transitions, analysis.Period{
				Start: instance.Measured.Start, End: min(instance.FirstUpdateAt+observationDelay, instance.Measured.End),
			})
		}
	}
	undecided := interval.Merge(transitions).Union(mayBeLost)
	return on.Subtract(undecided), allTimes.Subtract(on).Subtract(undecided).Subtract(imposed)
}

func (c *checker) hasSentPayload(instance int, deadline time.Duration) bool {
	return slices.ContainsFunc(c.Traffic, func(traffic history.Traffic) bool {
		return traffic.Instance == instance && traffic.Sent && traffic.At < deadline &&
			(traffic.Kind == history.Frames || traffic.Kind == history.Segments)
	})
}

func (c *checker) findBindingDeadline(action history.Action, role wire.Role) time.Duration {
	counted, delay := c.Connected, remoteBindingDeadline
	if acting := c.Instances[action.Instance]; acting.Role == role {
		counted, delay = acting.Running.Union(interval.New(acting.Measured.End, clock.Never)), observationDelay
	}
	return findDeadline(counted, action.At, delay)
}

// findDeadline returns when delay of the counted times has passed since start, or clock.Never.
func findDeadline(counted analysis.Times, start, delay time.Duration) time.Duration {
	if bound := counted.Clip(start, clock.Never).DropFirst(delay); len(bound) > 0 {
		return bound[0].Start
	}
	return clock.Never
}

// countStores returns the number of stores that the hellos of role name.
func (c *checker) countStores(role wire.Role) int {
	storeIDs := map[string]bool{}
	for _, message := range c.Signaling {
		if hello := message.Sent.GetHello(); hello != nil && c.Roles[message.Instance] == role {
			storeIDs[hello.Instance.GetStoreId()] = true
		}
	}
	return len(storeIDs)
}

// checkImposedStops requires that a user with one store, which has stored every action, never has to unmute or resume after a restart.
func (c *checker) checkImposedStops() {
	for instance, role := range c.Roles {
		isUnstored := func(action history.Action) bool { return action.Unstored && c.Roles[action.Instance] == role }
		if c.countStores(role) <= 1 && !slices.ContainsFunc(c.Actions, isUnstored) {
			isImposed := func(s history.Settings) bool { return s.IsMuteImposed || s.IsPauseImposed }
			c.reportTimesf(instance, c.FindSettingTimes(instance, isImposed), "mutes or pauses by itself on an intact store")
		}
	}
}

// checkMutedSpeech requires that no word is heard whose speaker had muted. An instance that a newer one has
// followed cannot know of a later mute, so with several instances only the newest one's words count.
func (c *checker) checkMutedSpeech() {
	if c.Legs != nil {
		return // See checkForwardedMedia.
	}
	for _, role := range analysis.Roles {
		muted, _ := c.findBindingTimes(choice{role, scenario.Mute, scenario.Unmute, 0}, role)
		first := slices.Index(c.Roles, role)
		isSoleInstance := !slices.Contains(c.Roles[first+1:], role)
		for _, heard := range c.HeardWords {
			capturedAt := heard.GetCaptureTime()
			if heard.GetSpeaker() == role && muted.Contains(capturedAt) && (isSoleInstance ||
				slices.ContainsFunc(c.SpokenWords, func(spoken history.Word) bool {
					return spoken.GetSpeaker() == role && spoken.GetCaptureTime() == capturedAt
				})) {
				c.reportTimesf(first, interval.New(capturedAt, capturedAt+1), "has a user who is heard although muted")
				break
			}
		}
	}
}

func (c *checker) checkSettings() {
	for instance, role := range c.Roles {
		for chosen, isOn := range map[choice]func(history.Settings) bool{
			{role, scenario.PauseVideo, scenario.ResumeVideo,
				0}: func(s history.Settings) bool { return s.LocalVideoPaused },
			{role, scenario.Mute, scenario.Unmute, 0}: func(s history.Settings) bool { return s.LocalMuted },
			{role.Other(), scenario.PauseVideo, scenario.ResumeVideo,
				0}: func(s history.Settings) bool { return s.RemoteVideoPaused },
			{role.Other(), scenario.Mute, scenario.Unmute, 0}: func(s history.Settings) bool { return s.RemoteMuted },
		} {
			if c.IsSFU(role) || c.IsSFU(chosen.user) {
				continue // The SFU derives its choices from the other legs.
			}
			on, off := c.findBindingTimes(chosen, role)
			if chosen.user != role {
				// An instance whose session has ended receives no more choices.
				ended := c.FindStatusTimes(instance, wire.Status_ENDED)
				on, off = on.Subtract(ended), off.Subtract(ended)
			}
			isOff := func(settings history.Settings) bool { return !isOn(settings) }
			c.reportTimesf(instance, c.FindSettingTimes(instance, isOff).Intersect(on), "does not show the %s of the %v user",
				chosen.set, chosen.user)
			c.reportTimesf(instance, c.FindSettingTimes(instance, isOn).Intersect(off),
				"shows a %s that the %v user has not chosen", chosen.set, chosen.user)
		}
	}
}

func (c *checker) checkPausedVideo() {
	for _, user := range analysis.Roles {
		for _, sender := range analysis.Roles {
			paused, _ := c.findBindingTimes(choice{user, scenario.PauseVideo, scenario.ResumeVideo, 0}, sender)
			c.checkNothingSent(sender, history.Flow{Kind: history.Frames}, paused, "the "+user.String()+" user has paused video")
		}
	}
}

func (c *checker) findLeaveBinding(role wire.Role) analysis.Times {
	own, _ := c.findBindingTimes(choice{user: role, set: scenario.Leave}, role)
	other, _ := c.findBindingTimes(choice{user: role.Other(), set: scenario.Leave}, role)
	return own.Union(other)
}

func (c *checker) checkLeave() {
	for _, sender := range analysis.Roles {
		c.checkNothingSent(sender, history.Flow{Kind: history.Frames}, c.findLeaveBinding(sender), "a user has left")
	}
	for index, instance := range c.Instances {
		left := c.findLeaveBinding(instance.Role).Intersect(instance.Running).Subtract(c.findUploadTimes())
		for _, status := range []wire.Status{
			wire.Status_HEALTHY, wire.Status_RECOVERING, wire.Status_DEGRADED, wire.Status_PAUSED,
		} {
			c.reportTimesf(index, c.FindStatusTimes(index, status).Intersect(left), "is %v although a user has left", status)
		}
	}
}

func (c *checker) checkTransferChoices() {
	for _, file := range c.Files {
		segments := history.Flow{Kind: history.Segments, Transfer: file.Transfer}
		paused, _, cancelled := c.findTransferBindings(file, file.Sender)
		left := c.findLeaveBinding(file.Sender).Subtract(c.findUploadTimes())
		for _, sender := range analysis.Roles {
			c.checkNothingSent(sender, segments, paused.Union(cancelled), fmt.Sprintf("a user has paused or cancelled transfer %d", file.Transfer))
			c.checkNothingSent(sender, segments, left, "a user has left")
		}
		for instance := range c.Instances {
			c.checkTransferReports(file, instance)
		}
	}
}

// findTransferBindings combines both users' choices, as they bind the peer of a role.
func (c *checker) findTransferBindings(file *analysis.File, role wire.Role) (paused, unpaused,
	cancelled analysis.Times) {
	unpaused = allTimes
	for _, user := range analysis.Roles {
		on, off := c.findBindingTimes(choice{user, scenario.PauseTransfer, scenario.ResumeTransfer, file.Transfer}, role)
		paused, unpaused = paused.Union(on), unpaused.Intersect(off)
		on, off = c.findBindingTimes(choice{user, scenario.CancelTransfer, "", file.Transfer}, role)
		cancelled, unpaused = cancelled.Union(on), unpaused.Intersect(off)
	}
	return paused, unpaused, cancelled
}

func (c *checker) checkTransferReports(file *analysis.File, index int) {
	var showsPaused, showsRunning analysis.Flag
	for _, report := range file.Reports {
		if isActive := report.State == wire.TransferState_TRANSFER_ACTIVE; report.Instance == index {
			showsPaused.Set(report.At, isActive && report.Paused)
			showsRunning.Set(report.At, isActive && !report.Paused)
		}
	}
	instance := c.Instances[index]
	pausedTimes, runningTimes := showsPaused.GetTimes().Intersect(instance.Running),
		showsRunning.GetTimes().Intersect(instance.Running)
	paused, unpaused, _ := c.findTransferBindings(file, instance.Role)
	for _, user := range analysis.Roles {
		// The registry orders a cancellation against completion, so even the acting
		// peer can show the final state only after the longer deadline.
		cancelled, notCancelled := c.findBindingTimes(choice{user, scenario.CancelTransfer, "", file.Transfer}, user.Other())
		paused = paused.Intersect(notCancelled)
		c.reportTimesf(index, runningTimes.Intersect(cancelled),
			"shows transfer %d running although the %v user has cancelled it", file.Transfer, user)
	}
	c.reportTimesf(index, runningTimes.Intersect(paused), "shows transfer %d running although a user has paused it",
		file.Transfer)
	c.reportTimesf(index, pausedTimes.Intersect(unpaused), "shows transfer %d paused although no user has paused it",
		file.Transfer)
}

// checkNothingSent reports the first packet with flow's kind and transfer that a measured instance
// of sender sent at a forbidden time.
func (c *checker) checkNothingSent(sender wire.Role, flow history.Flow, forbidden analysis.Times, cause string) {
	if len(forbidden) == 0 {
		return
	}
	for _, traffic := range c.Traffic {
		if !traffic.Sent || traffic.Kind != flow.Kind || traffic.Transfer != flow.Transfer || c.Instances[traffic.Instance].Role != sender {
			continue
		}
		end := traffic.At + traffic.Length + 1
		for _, overlap := range forbidden.Clip(traffic.At, min(end, c.Instances[traffic.Instance].Measured.End)) {
			if overlap.Start == traffic.At || overlap.End == end || overlap.End-overlap.Start > history.MaxTrafficGap {
				c.reportTimesf(traffic.Instance, analysis.Times{overlap}, "sends %s on path %d under epoch %d although %s",
					flow.Kind, traffic.Path, traffic.Epoch, cause)
				return
			}
		}
	}
}
