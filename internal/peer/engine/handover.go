package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// A second device can register before the first has committed a mute or a pause. The other peer knows of
// those from heartbeats, and passes them on in its own. It plays nothing that they forbid until the second device has answered.

// handoverState holds the other user's uncommitted mute and pause.
type handoverState struct {
	// announced is the newest of the other peer's present device, and passed that of a replaced one.
	announced, passed heldChoices
	// generation is that of the instance which has replaced it.
	generation uint64
	// endAt is 0 until that instance, or a later one, has answered a control.
	endAt time.Duration
	// appliedID is the local user's replaced instance whose choices this one has handled, or 0.
	appliedID uint64
}

type heldChoices struct {
	// choices may be nil.
	choices    *wire.DeviceChoices
	receivedAt time.Duration
}

// isUnanswered reports whether the other user's new device may not know yet that its predecessor has set setting.
func (s *handoverState) isUnanswered(setting wire.Setting) bool {
	return s.endAt == 0 &&
		slices.ContainsFunc(s.passed.choices.GetActions(), func(action *wire.Action) bool { return action.Setting == setting })
}

// discardCommitted forgets the announced choices if message, the other peer's newest control, has room for them and lacks them.
func (s *handoverState) discardCommitted(message *wire.Control) {
	if message.Heartbeat.UncommittedChoices == nil && message.Heartbeat.DeviceChoices == nil && message.Grant == nil {
		s.announced = heldChoices{}
	}
}

// buildUncommittedChoices returns this instance's own wire.Heartbeat.UncommittedChoices, or nil.
func (e *Engine) buildUncommittedChoices(now time.Duration) *wire.DeviceChoices {
	var actions []*wire.Action
	for _, action := range e.intents.GetPending() {
		if state := e.otherDevice.findSetting(action.Setting); state != nil && action.Value {
			chosenAt := max(state.chosenAt, state.copiedAt)
			if chosenAt == -clock.Never {
				chosenAt = e.startedAt
			}
			actions = append(actions, e.describeAction(action, e.getDeviceTimeMs(chosenAt)))
		}
	}
	return e.packChoices(now, actions)
}

// handleUncommittedChoices takes wire.Heartbeat.UncommittedChoices, which may be nil.
func (e *Engine) handleUncommittedChoices(choices *wire.DeviceChoices) {
	switch {
	case choices == nil || choices.SizeVT() > maxDeviceChoicesSize || !e.isAdmitted():
	case choices.Role != e.config.Role:
		if choices.InstanceId == e.remoteInstance.GetId() {
			e.handover.announced = heldChoices{choices, e.now}
		}
	case choices.InstanceId != e.config.Instance.Id && choices.InstanceId != e.handover.appliedID:
		e.handover.appliedID = choices.InstanceId
		for _, action := range choices.Actions {
			e.applyPredecessorAction(action, e.now-convertAge(choices.SentAtMs-action.ChosenAtMs))
		}
	}
}

// applyPredecessorAction applies a replaced instance's mute or pause of the time chosenAt, unless the user has
// chosen later on this device. A delay of a heartbeat makes chosenAt late, which favors the mute.
func (e *Engine) applyPredecessorAction(action *wire.Action, chosenAt time.Duration) {
	state := e.otherDevice.findSetting(action.Setting)
	// The predecessor may have copied it from this device, which knows what has followed.
	isOwn := action.OriginalStoreHash != 0 && action.OriginalStoreHash == e.getOriginHash()
	if state == nil || !action.Value || isOwn || chosenAt < state.chosenAt {
		return
	}
	if state.isSetByOther = false; !hasSetting(e.intents.GetLocal(), action.Setting) {
		e.applyCopy(action.Setting, action, chosenAt)
	}
}

// startHandover precedes the handling of peer, the registry's record of the other role.
// An instance on the same store has its predecessor's actions itself.
func (e *Engine) startHandover(peer *wire.Peer) {
	state, remote, storeID := &e.handover, e.intents.GetRemote(), peer.Instance.GetStoreId()
	if peer.Instance.GetId() != e.remoteInstance.GetId() && state.endAt != 0 {
		// The instance that has answered had them, and its user may have chosen since.
		state.passed = heldChoices{}
	}
	isOtherStore := storeID == "" || storeID != e.remoteInstance.GetStoreId()
	if state.announced.choices == nil || peer.Instance.GetId() == e.remoteInstance.GetId() || !isOtherStore {
		return
	}
	announced := state.announced
	state.announced = heldChoices{}
	announced.choices.Actions = slices.DeleteFunc(announced.choices.Actions, func(action *wire.Action) bool {
		return !hasSetting(remote, action.Setting)
	})
	if len(announced.choices.Actions) > 0 && e.intents.MayLoseAnnouncement(peer.Intent) {
		state.passed, state.generation, state.endAt = announced, peer.Generation, 0
	}
}

// buildHandover returns wire.Heartbeat.UncommittedChoices for the other user's new device, or nil.
func (e *Engine) buildHandover(now time.Duration) *wire.DeviceChoices {
	state := &e.handover
	if state.passed.choices == nil || state.endAt != 0 && now > state.endAt {
		return nil
	}
	return copyChoices(state.passed.choices, now-state.passed.receivedAt)
}

// confirmHandover follows each answer to a control under the current epoch.
func (e *Engine) confirmHandover() {
	if state := &e.handover; e.authority.GetGrant().GetGeneration(e.config.Role.Other()) >= state.generation {
		state.endAt = cmp.Or(state.endAt, e.now+choiceForwardingTime)
	}
}
