package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// A second device replaces the first only through the registry. While that has no majority, the nodes and the
// other peer pass the second device's mute and pause to the first, which applies them as its user's actions.

const (
	// choiceForwardingTime is how long heartbeats repeat the choices of the other user's second device.
	choiceForwardingTime = 5 * time.Second
	// choiceHoldTime is how long after their newest repetition such choices stay uncommitted. The second device
	// registers within it, and commits them itself.
	choiceHoldTime = 15 * time.Second
	// maxDeviceChoicesSize holds a mute, a pause and a leave.
	maxDeviceChoicesSize = 112
	// maxOtherChoiceCount limits the instances whose choice of one setting is kept. The oldest choice is dropped.
	maxOtherChoiceCount = 8
)

// otherDeviceState is what an instance knows of the unregistered devices of both users.
type otherDeviceState struct {
	mute, pause settingState
	// localActionAt is the time of the user's newest action of any kind on this instance, or of its registration if that is later.
	localActionAt time.Duration
	// minTokenIssuedAt is wire.Update.MinTokenIssuedAt.
	minTokenIssuedAt int64
	// heldUntil is 0 unless another device's choices are the only ones since the last intent.
	heldUntil time.Duration
	// forwarded belongs to the other user, and arrived at forwardedAt. It may be nil.
	forwarded   *wire.DeviceChoices
	forwardedAt time.Duration
}

type settingState struct {
	// chosenAt is the time of the user's newest action on this device, or -clock.Never if it is unknown.
	chosenAt time.Duration
	// copiedAt is the time of the newest choice that this instance has copied, or -clock.Never.
	copiedAt time.Duration
	// others holds the newest choice of each other instance, oldest first. handled is the last that was the newest of all.
	others  []otherChoice
	handled choiceID
	// isSetByOther is true if only actions on other devices have set the setting.
	isSetByOther bool
}

// choiceID names an action on another device. chosenAtMs is on that device's clock.
type choiceID struct {
	instanceID uint64
	chosenAtMs int64
}

type otherChoice struct {
	choiceID
	action *wire.Action
	// chosenAt is on this instance's clock. It is late by the least delay of the choice's repetitions.
	chosenAt time.Duration
}

// initializeChoiceTimes dates the stored actions that no registered instance has merged.
func (e *Engine) initializeChoiceTimes() {
	unknown := settingState{chosenAt: -clock.Never, copiedAt: -clock.Never}
	e.otherDevice.mute, e.otherDevice.pause = unknown, unknown
	for _, action := range e.intents.GetPending() {
		// A negative age shows that the device's clock has stepped back.
		state, ageMs := e.otherDevice.findSetting(action.Setting), e.getDeviceTimeMs(e.now)-action.ChosenAtMs
		if state != nil && action.ChosenAtMs != 0 && ageMs >= 0 {
			state.chosenAt = e.now - convertAge(ageMs)
		}
	}
}

// convertAge limits ageMs to the lifetime of a session without peers.
func convertAge(ageMs int64) time.Duration {
	return time.Duration(min(max(ageMs, 0), maxPictureAge.Milliseconds())) * time.Millisecond
}

// addOtherChoice records choice, and returns the newest choice of all other instances.
func (s *settingState) addOtherChoice(choice otherChoice) otherChoice {
	switch index := slices.IndexFunc(s.others, func(known otherChoice) bool { return known.instanceID == choice.instanceID }); {
	case index < 0:
		s.others = append(s.others, choice)
	case choice.chosenAtMs > s.others[index].chosenAtMs:
		s.others[index] = choice
	case choice.choiceID == s.others[index].choiceID:
		s.others[index].chosenAt = min(s.others[index].chosenAt, choice.chosenAt)
	}
	slices.SortStableFunc(s.others, func(a, b otherChoice) int { return cmp.Compare(a.chosenAt, b.chosenAt) })
	s.others = s.others[max(len(s.others)-maxOtherChoiceCount, 0):]
	return s.others[len(s.others)-1]
}

// findSetting returns nil unless setting is a mute or a pause of video.
func (s *otherDeviceState) findSetting(setting wire.Setting) *settingState {
	switch setting {
	case wire.Setting_MUTE:
		return &s.mute
	case wire.Setting_PAUSE_VIDEO:
		return &s.pause
	default:
		return nil
	}
}

// recordLocalAction follows each action of the user on this device.
func (s *otherDeviceState) recordLocalAction(now time.Duration, action *wire.Action) {
	if state := s.findSetting(action.Setting); state != nil {
		state.chosenAt, state.isSetByOther = now, false
	}
	s.heldUntil, s.localActionAt = 0, now
}

// buildDeviceChoices returns wire.Report.DeviceChoices, or nil.
func (e *Engine) buildDeviceChoices(now time.Duration) *wire.DeviceChoices {
	if e.authority.GetGeneration() != 0 {
		return nil
	}
	var actions []*wire.Action
	for _, action := range e.intents.GetPending() {
		if action.Transfer == 0 && action.ChosenAtMs != 0 {
			actions = append(actions, e.describeAction(action, action.ChosenAtMs))
		}
	}
	return e.packChoices(now, actions)
}

// describeAction returns the element of wire.DeviceChoices.Actions for a pending action with the device's time chosenAtMs.
func (e *Engine) describeAction(action *wire.Action, chosenAtMs int64) *wire.Action {
	described := &wire.Action{
		Setting: action.Setting, Value: action.Value, ChosenAtMs: chosenAtMs,
		OriginalAtMs: action.OriginalAtMs, OriginalStoreHash: action.OriginalStoreHash,
	}
	if action.OriginalAtMs == 0 {
		described.OriginalAtMs = e.freezes.ConvertToUnixMs(time.Duration(chosenAtMs-e.config.ClockOriginMs) * time.Millisecond)
		described.OriginalStoreHash = e.getOriginHash()
	}
	return described
}

// packChoices returns nil if actions is empty.
func (e *Engine) packChoices(now time.Duration, actions []*wire.Action) *wire.DeviceChoices {
	if len(actions) == 0 {
		return nil
	}
	return &wire.DeviceChoices{
		Role: e.config.Role, InstanceId: e.config.Instance.Id, Actions: actions, SentAtMs: e.getDeviceTimeMs(now),
	}
}

// copyChoices returns choices as they are sent after heldDuration.
func copyChoices(choices *wire.DeviceChoices, heldDuration time.Duration) *wire.DeviceChoices {
	choices = choices.CloneVT()
	choices.SentAtMs += heldDuration.Milliseconds()
	return choices
}

// buildForwardedChoices returns wire.Heartbeat.DeviceChoices, or nil.
func (e *Engine) buildForwardedChoices(now time.Duration) *wire.DeviceChoices {
	state := &e.otherDevice
	if state.forwarded == nil || now-state.forwardedAt > choiceForwardingTime {
		return nil
	}
	return copyChoices(state.forwarded, now-state.forwardedAt)
}

// handleNodeChoices takes choices, which may be nil, from a node. Without a leader, no node
// can tell that their token belongs to an earlier session with this ID.
func (e *Engine) handleNodeChoices(choices *wire.DeviceChoices) {
	if choices != nil && choices.TokenIssuedAt >= e.otherDevice.minTokenIssuedAt {
		choices.TokenIssuedAt = 0
		e.handleDeviceChoices(choices)
	}
}

// handleDeviceChoices takes choices, which may be nil, from a node or from the other peer.
func (e *Engine) handleDeviceChoices(choices *wire.DeviceChoices) {
	switch {
	case choices == nil || choices.SizeVT() > maxDeviceChoicesSize || !e.isAdmitted():
	case choices.Role != e.config.Role:
		e.otherDevice.forwarded, e.otherDevice.forwardedAt = choices, e.now
		e.control.RequestHeartbeat()
	case choices.InstanceId != e.config.Instance.Id:
		if e.otherDevice.heldUntil != 0 {
			e.otherDevice.heldUntil = e.now + choiceHoldTime
		}
		for _, action := range choices.Actions {
			if action.Setting == wire.Setting_LEAVE {
				// The leave itself is that device's to commit.
				e.applyOtherDeviceAction(choices, action, wire.Setting_MUTE)
				e.applyOtherDeviceAction(choices, action, wire.Setting_PAUSE_VIDEO)
			} else {
				e.applyOtherDeviceAction(choices, action, action.Setting)
			}
		}
	}
}

// applyOtherDeviceAction records action, one of choices, and gives setting the value of the user's newest choice.
// It never clears what the user has set on this device.
func (e *Engine) applyOtherDeviceAction(choices *wire.DeviceChoices, action *wire.Action, setting wire.Setting) {
	state := e.otherDevice.findSetting(setting)
	ageMs := max(choices.SentAtMs-action.ChosenAtMs, 0)
	if state == nil || ageMs > (e.now-e.startedAt).Milliseconds() {
		return
	}
	newest := state.addOtherChoice(otherChoice{choiceID{choices.InstanceId, action.ChosenAtMs}, action, e.now - convertAge(ageMs)})
	if newest.choiceID == state.handled {
		return
	}
	state.handled = newest.choiceID
	isSet := hasSetting(e.intents.GetLocal(), setting)
	if newest.chosenAt < state.chosenAt || !state.isSetByOther && (isSet || !newest.action.Value) {
		return
	}
	if state.isSetByOther = newest.action.Value; e.intents.GetUncommitted() == nil {
		e.otherDevice.heldUntil = e.now + choiceHoldTime
	}
	e.applyCopy(setting, newest.action, newest.chosenAt)
}

// hasSetting reports whether setting is a mute or a pause of video that is set in intent, which may be nil.
func hasSetting(intent *wire.Intent, setting wire.Setting) bool {
	return setting == wire.Setting_MUTE && intent.GetMuted() || setting == wire.Setting_PAUSE_VIDEO && intent.GetVideoPaused()
}

// applyCopy gives setting the value of original, an action on another device at chosenAt.
// That device's own date of it is preferred, because no delay of a message has moved that.
func (e *Engine) applyCopy(setting wire.Setting, original *wire.Action, chosenAt time.Duration) {
	e.otherDevice.findSetting(setting).copiedAt = chosenAt
	e.applyAction(&wire.Action{
		Setting: setting, Value: original.Value,
		OriginalAtMs: cmp.Or(original.OriginalAtMs, e.getClusterTimeMs(chosenAt)), OriginalStoreHash: original.OriginalStoreHash,
	})
}

// getIntentTimeMs returns wire.Intent.SubmittedAtMs. Neither a copy nor a late commit is a new
// choice, so they must not count as later than an unmute or resume that followed on another device.
func (e *Engine) getIntentTimeMs() int64 {
	timeMs, hasOwnAction := e.intents.GetCopiedTimeMs()
	if timeMs == 0 || hasOwnAction {
		timeMs = max(timeMs, e.getClusterTimeMs(e.otherDevice.localActionAt))
	}
	return timeMs
}
