package intent

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// An instance continues its predecessor's choices only if its store provably has the latest ones.
// The proof compares generations and sequence numbers, and no clock.

// succession is what an instance knows of its predecessors.
type succession struct {
	// storedVersion has the generation and sequence of the newest intent of a registered instance on this store.
	storedVersion *wire.Intent
	// inherited lists the pending actions that earlier instances have stored.
	inherited []*wire.Action
	// followsOtherDevice is true from a registration without proof until the other peer has answered this instance.
	followsOtherDevice bool
}

func newSuccession(state *wire.PeerState) succession {
	version := &wire.Intent{Generation: state.ChoicesGeneration, Sequence: state.ChoicesSequence}
	// The state of an earlier release has only these lower bounds.
	if state.CommittedIntent.IsNewerThan(version) {
		version = state.CommittedIntent
	}
	if state.SessionKnown && version.Generation == 0 {
		version.Generation = 1
	}
	return succession{storedVersion: version, inherited: slices.Clone(state.PendingActions)}
}

// coversPredecessors reports whether the store has seen every instance that precedes the one of peer.
func (s *succession) coversPredecessors(peer *wire.Peer) bool {
	required := peer.Generation - 1
	if peer.RequiredGeneration != nil {
		required = *peer.RequiredGeneration
	}
	// A later generation belongs to commits that the registry has lost.
	return required <= s.storedVersion.Generation && s.storedVersion.Generation < peer.Generation
}

// applyStartChoices stops the media that must be off before the registry has answered.
func (t *Tracker) applyStartChoices() {
	isFirst := t.succession.storedVersion.Generation == 0 && len(t.pending) == 0
	if !t.config.MayLackChoices && (!isFirst || t.config.Unattended == nil) {
		return
	}
	for _, setting := range mediaSettings {
		if choice := t.mergeSetting(setting, false); choice.IsStopped {
			t.Apply(choice.buildAction(setting))
		}
	}
}

// mergeRegistration takes the registry's first record of this instance.
func (t *Tracker) mergeRegistration(peer *wire.Peer) {
	isProven := t.succession.coversPredecessors(peer)
	// The registry has an intent that a failing disk did not store, so a stored action may precede it.
	isStoreBehind := peer.Intent.IsNewerThan(t.succession.storedVersion)
	isUnordered := map[wire.Setting]bool{}
	t.pending = slices.DeleteFunc(t.pending, func(action *wire.Action) bool {
		isDropped := !action.Value && (!isProven || isStoreBehind && slices.Contains(t.succession.inherited, action))
		isUnordered[action.Setting] = isDropped
		return isDropped
	})
	for _, action := range t.pending {
		action.ChosenAtMs = 0
	}
	t.generation, t.committed, t.succession.followsOtherDevice = peer.Generation, peer.Intent, !isProven
	t.rebuild()
	for _, setting := range mediaSettings {
		// Without proof the instance always makes an intent of its own, for which the other peer may be waiting.
		known := GetChoice(t.local, setting)
		if choice := t.mergeSetting(setting, isProven && (!isUnordered[setting] || !known.IsStopped)); !isProven || choice != known {
			t.Apply(choice.buildAction(setting))
		}
	}
}

func (t *Tracker) mergeSetting(setting wire.Setting, isProven bool) Choice {
	return MergeChoices(
		GetChoice(t.committed, setting), GetChoice(t.local, setting), isProven, t.config.Unattended.getFallback(setting))
}

// DiscardEarlierSession forgets what an earlier session with the same ID has left in the store.
// If that may be the same call, which a restore has lost, its mute and pause stay.
func (t *Tracker) DiscardEarlierSession(mayBeSameCall bool) {
	earlier := t.local
	t.pending = slices.DeleteFunc(t.pending, func(action *wire.Action) bool {
		return slices.Contains(t.succession.inherited, action)
	})
	t.committed, t.succession = nil, newSuccession(&wire.PeerState{})
	t.rebuild()
	t.applyStartChoices()
	for _, setting := range mediaSettings {
		if choice := GetChoice(earlier, setting); choice.IsStopped && mayBeSameCall && !earlier.Left {
			t.Apply(choice.buildAction(setting))
		}
	}
}

// mayOtherDeviceSend reports whether the user has stopped something that another device may still be sending.
func (t *Tracker) mayOtherDeviceSend() bool {
	if t.generation == 0 {
		return slices.ContainsFunc(t.pending, isUnregisteredStop)
	}
	return t.succession.followsOtherDevice && slices.ContainsFunc(mediaSettings[:], func(setting wire.Setting) bool {
		return GetChoice(t.local, setting).isChosenStop()
	})
}

// DescribeUnprovenChoices explains a pause of either user, or a local mute, that nobody has chosen. It is "" without one.
func (t *Tracker) DescribeUnprovenChoices() string {
	switch {
	case t.local.GetOrigin(wire.Setting_PAUSE_VIDEO) == wire.ChoiceOrigin_UNPROVEN:
		return "this instance has started paused, because it cannot prove its user's latest choice"
	case t.remote.GetOrigin(wire.Setting_PAUSE_VIDEO) == wire.ChoiceOrigin_UNPROVEN:
		return "the other peer has started paused, because it cannot prove its user's latest choice"
	case t.local.GetOrigin(wire.Setting_MUTE) == wire.ChoiceOrigin_UNPROVEN && !t.config.VideoDisabled:
		return "this instance has started muted, because it cannot prove its user's latest choice"
	default:
		return ""
	}
}
