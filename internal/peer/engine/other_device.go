package engine

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A second device replaces the first only through the registry. While that has no majority, the nodes and the
// other peer pass the second device's mute and pause to the first, which applies them as its user's actions.

const (
	// choiceForwardingTime is how long heartbeats repeat the choices of the other user's second device.
	choiceForwardingTime = 5 * time.Second
	// choiceHoldTime is how long after their newest repetition such choices stay uncommitted. The second device
	// registers within it. A commit by the first would count as later than the second's resume or unmute.
	choiceHoldTime = 15 * time.Second
	// maxDeviceChoicesSize holds a mute, a pause and a leave.
	maxDeviceChoicesSize = 72
)

// otherDeviceState is what an instance knows of the unregistered devices of both users.
type otherDeviceState struct {
	mute, pause settingState
	// heldUntil is 0 unless another device's choices are the only ones since the last intent.
	heldUntil time.Duration
	// forwarded belongs to the other user, and arrived at forwardedAt. It may be nil.
	forwarded   *wire.DeviceChoices
	forwardedAt time.Duration
}

type settingState struct {
	// chosenAt is the time of the user's newest action on this device.
	chosenAt time.Duration
	// instanceID and chosenAtMs name the newest action on another device.
	instanceID uint64
	chosenAtMs int64
	// isSetByOther is true if only that device's action has set the setting.
	isSetByOther bool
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
	s.heldUntil = 0
}

// buildDeviceChoices returns wire.Report.DeviceChoices, or nil.
func (e *Engine) buildDeviceChoices(now time.Duration) *wire.DeviceChoices {
	if e.authority.GetGeneration() != 0 {
		return nil
	}
	actions := e.intents.ListUnmergedMediaActions()
	if actions == nil {
		return nil
	}
	return &wire.DeviceChoices{InstanceId: e.config.Instance.Id, Actions: actions, SentAtMs: e.getDeviceTimeMs(now)}
}

// buildForwardedChoices returns wire.Heartbeat.DeviceChoices, or nil.
func (e *Engine) buildForwardedChoices(now time.Duration) *wire.DeviceChoices {
	state := &e.otherDevice
	if state.forwarded == nil || now-state.forwardedAt > choiceForwardingTime {
		return nil
	}
	choices := state.forwarded.CloneVT()
	choices.SentAtMs += (now - state.forwardedAt).Milliseconds()
	return choices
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

// applyOtherDeviceAction gives setting the value of action, one of choices, if that is the user's newest choice.
// It never clears what the user has set on this device.
func (e *Engine) applyOtherDeviceAction(choices *wire.DeviceChoices, action *wire.Action, setting wire.Setting) {
	state := e.otherDevice.findSetting(setting)
	ageMs := choices.SentAtMs - action.ChosenAtMs
	if state == nil || ageMs > (e.now-e.startedAt).Milliseconds() ||
		state.instanceID == choices.InstanceId && action.ChosenAtMs <= state.chosenAtMs {
		return
	}
	state.instanceID, state.chosenAtMs = choices.InstanceId, action.ChosenAtMs
	isSet := e.intents.GetLocal().Muted
	if setting == wire.Setting_PAUSE_VIDEO {
		isSet = e.intents.GetLocal().VideoPaused
	}
	isOlder := ageMs > (e.now - state.chosenAt).Milliseconds()
	if isOlder || action.Value == isSet || !action.Value && !state.isSetByOther {
		return
	}
	if state.isSetByOther = action.Value; e.intents.GetUncommitted() == nil {
		e.otherDevice.heldUntil = e.now + choiceHoldTime
	}
	e.applyAction(&wire.Action{Setting: setting, Value: action.Value})
}
