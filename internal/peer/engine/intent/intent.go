// Package intent keeps the users' explicit choices. Only Apply changes the local
// user's choices, so recovery can read them but never override them.
package intent

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Tracker merges the registry's intent with local actions that are not yet
// committed. Keeping actions instead of a whole intent means that a new
// instance's mute cannot undo a pause chosen on another machine.
type Tracker struct {
	committed *wire.Intent
	pending   []*wire.Action
	// generation is 0 until the registry's record of this instance has been merged.
	generation, sequence uint64
	videoDisabled        bool
	// ended lists finished transfers to leave out of the next intent.
	ended []uint64

	local, remote *wire.Intent
	// remoteCommitted is the registry's record, which remote equals or is an announcement ahead of.
	remoteCommitted   *wire.Intent
	remoteGeneration  uint64
	remoteStoreID     string
	needsAnnouncement bool
	receipts          receiptState
	// taken holds local and remote as of the last TakeChange.
	taken [2]*wire.Intent
}

// NewTracker restores a tracker from a persisted state.
func NewTracker(state *wire.PeerState, videoDisabled bool) *Tracker {
	tracker := &Tracker{committed: state.CommittedIntent, pending: state.PendingActions, videoDisabled: videoDisabled}
	tracker.remote, tracker.remoteStoreID = state.AnnouncedPeer.GetIntent(), state.AnnouncedPeer.GetInstance().GetStoreId()
	tracker.rebuild()
	return tracker
}

// CopyTo puts what must be persisted into state.
func (t *Tracker) CopyTo(state *wire.PeerState) {
	state.CommittedIntent, state.PendingActions = t.committed, t.pending
	if state.AnnouncedPeer = nil; t.remote.IsNewerThan(t.remoteCommitted) {
		state.AnnouncedPeer = &wire.Peer{Instance: &wire.Instance{StoreId: t.remoteStoreID}, Intent: t.remote}
	}
}

// GetLocal returns the local user's choices. Each change yields a new pointer.
func (t *Tracker) GetLocal() *wire.Intent { return t.local }

// GetRemote returns the other user's newest known choices, or nil.
func (t *Tracker) GetRemote() *wire.Intent { return t.remote }

// TakeChange reports whether GetLocal or GetRemote has changed since the last call.
func (t *Tracker) TakeChange() bool {
	previous := t.taken
	t.taken = [...]*wire.Intent{t.local, t.remote}
	return t.taken != previous
}

// GetUncommitted returns the local intent if the registry still lacks it, or nil.
func (t *Tracker) GetUncommitted() *wire.Intent {
	if t.generation == 0 || len(t.pending) == 0 && t.committed.GetVideoDisabled() == t.videoDisabled {
		return nil
	}
	return t.local
}

// GetPending returns the actions that the registry lacks. The caller must not change them.
func (t *Tracker) GetPending() []*wire.Action { return t.pending }

// GetCopiedTimeMs returns the time of the committed intent or of the newest choice that a pending action copies from
// another device, whichever is later. It is 0 without such an action. hasOwnAction is true if any other is pending.
func (t *Tracker) GetCopiedTimeMs() (timeMs int64, hasOwnAction bool) {
	for _, action := range t.pending {
		if action.OriginalAtMs == 0 {
			hasOwnAction = true
		} else {
			timeMs = max(timeMs, action.OriginalAtMs, t.committed.GetSubmittedAtMs())
		}
	}
	return timeMs, hasOwnAction
}

// IsVideoPaused reports whether either user has paused video.
func (t *Tracker) IsVideoPaused() bool { return t.local.VideoPaused || t.remote.GetVideoPaused() }

// IsVideoEnabled reports whether frames should flow.
func (t *Tracker) IsVideoEnabled() bool {
	return !t.IsVideoPaused() && !t.videoDisabled && !t.remote.GetVideoDisabled()
}

// Apply records a user action. Leaving and cancelling cannot be reversed.
func (t *Tracker) Apply(action *wire.Action) {
	if !action.Value && (action.Setting == wire.Setting_LEAVE || action.Setting == wire.Setting_CANCEL_TRANSFER) {
		return
	}
	action.Generation = max(t.generation, t.committed.GetGeneration())
	for _, earlier := range t.pending {
		action.Generation = max(action.Generation, earlier.Generation)
	}
	t.pending = append(slices.DeleteFunc(t.pending, func(earlier *wire.Action) bool {
		return earlier.Setting == action.Setting && earlier.Transfer == action.Transfer
	}), action)
	t.rebuild()
}

// DiscardOverridden precedes the first HandleLocalPeer. It drops each pending unmute and resume that is not known to be
// later than committed, the registry's intent, which was submitted at submittedAtMs on the clock of Action.ChosenAtMs.
// Actions that stop something stay: the other device never showed them, so its user has not chosen against them.
func (t *Tracker) DiscardOverridden(committed *wire.Intent, submittedAtMs, nowMs int64) {
	t.pending = slices.DeleteFunc(t.pending, func(action *wire.Action) bool {
		isOtherDevice := committed.GetGeneration() > max(action.Generation, t.committed.GetGeneration())
		// A time after nowMs shows that the device's clock has stepped back.
		isLater := action.ChosenAtMs != 0 && submittedAtMs <= action.ChosenAtMs && action.ChosenAtMs <= nowMs
		return !action.Value && isOtherDevice && !isLater
	})
}

// DiscardCopies precedes the first HandleLocalPeer. It drops each pending copy of a
// choice that the device with storeHash made before the cluster's time beforeMs.
func (t *Tracker) DiscardCopies(storeHash uint64, beforeMs int64) {
	t.pending = slices.DeleteFunc(t.pending, func(action *wire.Action) bool {
		return storeHash != 0 && action.OriginalStoreHash == storeHash && action.OriginalAtMs < beforeMs
	})
}

// HandleLocalPeer merges the registry's record of this instance.
func (t *Tracker) HandleLocalPeer(peer *wire.Peer) {
	if t.generation == 0 {
		t.generation, t.committed = peer.Generation, peer.Intent
		for _, action := range t.pending {
			action.Generation, action.ChosenAtMs = t.generation, 0
		}
		t.rebuild()
	} else if !t.local.IsNewerThan(peer.Intent) {
		t.committed, t.pending = peer.Intent, nil
		t.ended = slices.DeleteFunc(t.ended, func(id uint64) bool { return !t.mentionsTransfer(id) })
	}
}

// HandleRemotePeer merges the registry's record of the other peer. A new instance on another store voids whatever
// its predecessor announced but did not commit. One on the same store repeats that, so it holds until the first heartbeat.
func (t *Tracker) HandleRemotePeer(peer *wire.Peer) {
	if peer.Generation > t.remoteGeneration {
		storeID := peer.Instance.GetStoreId()
		if storeID == "" || storeID != t.remoteStoreID || t.remote.GetGeneration() > peer.Generation {
			t.remote = nil
		}
		t.remoteGeneration, t.remoteStoreID, t.remoteCommitted = peer.Generation, storeID, nil
	}
	if peer.Intent.IsNewerThan(t.remoteCommitted) {
		// Without its time and store, the record equals the announcement that preceded it.
		t.remoteCommitted = peer.Intent.CloneVT()
		t.remoteCommitted.SubmittedAtMs, t.remoteCommitted.StoreHash = 0, 0
	}
	if !t.remote.IsNewerThan(t.remoteCommitted) {
		t.setRemote(t.remoteCommitted)
	}
}

// MayLoseAnnouncement reports whether GetRemote is not known to be committed when the registry's record of
// a new instance has committed. An intent of that instance hides what its predecessor has committed.
func (t *Tracker) MayLoseAnnouncement(committed *wire.Intent) bool {
	return t.remote.IsNewerThan(t.remoteCommitted) && (t.remote.IsNewerThan(committed) || committed.Generation > t.remote.Generation)
}

// HandleAnnouncement takes the intent of the other peer's newest heartbeat, which may be nil, and
// reports whether GetRemote has changed. It replaces any earlier announcement, so that a wrong one does not last.
// The registry will never commit that of a replaced instance, so it is ignored.
func (t *Tracker) HandleAnnouncement(announced *wire.Intent) bool {
	previous := t.remote
	if announced.GetGeneration() == t.remoteGeneration && announced.IsNewerThan(t.remoteCommitted) {
		t.setRemote(announced)
	} else if t.needsAnnouncement {
		t.setRemote(t.remoteCommitted)
	}
	t.needsAnnouncement = false
	return t.remote != previous
}

// RequireAnnouncement returns to the registry's record of the other peer unless its next heartbeat has an intent.
// The other peer does the same, so its receipts no longer hold.
func (t *Tracker) RequireAnnouncement() { t.needsAnnouncement, t.receipts = true, receiptState{} }

func (t *Tracker) setRemote(remote *wire.Intent) {
	if !remote.EqualVT(t.remote) {
		t.remote = remote
	}
}

// ForgetTransfer lets later intents omit a transfer that can no longer change.
func (t *Tracker) ForgetTransfer(id wire.TransferID) {
	if t.mentionsTransfer(uint64(id)) {
		t.ended = setMembership(t.ended, uint64(id), true)
	}
}

// ExceedsTransferLimit reports whether a list of the local intent has more transfers than can be unfinished.
func (t *Tracker) ExceedsTransferLimit() bool {
	return max(len(t.local.PausedTransfers), len(t.local.CancelledTransfers)) > maxTransferCount
}

// RetainTransfers removes all transfers but unfinished from the local intent.
func (t *Tracker) RetainTransfers(unfinished []uint64) {
	hasEnded := func(id uint64) bool { return !slices.Contains(unfinished, id) }
	t.pending = slices.DeleteFunc(t.pending, func(action *wire.Action) bool {
		return (action.Setting == wire.Setting_PAUSE_TRANSFER || action.Setting == wire.Setting_CANCEL_TRANSFER) && hasEnded(action.Transfer)
	})
	for _, id := range slices.Concat(t.committed.GetPausedTransfers(), t.committed.GetCancelledTransfers()) {
		if hasEnded(id) {
			t.ForgetTransfer(wire.TransferID(id))
		}
	}
	t.rebuild()
}

func (t *Tracker) mentionsTransfer(id uint64) bool {
	return slices.Contains(t.local.PausedTransfers, id) || slices.Contains(t.local.CancelledTransfers, id)
}

func (t *Tracker) rebuild() {
	local := &wire.Intent{}
	if t.committed != nil {
		local = t.committed.CloneVT()
		local.SubmittedAtMs, local.StoreHash = 0, 0
	}
	t.sequence++
	local.Generation, local.Sequence, local.VideoDisabled = t.generation, t.sequence, t.videoDisabled
	// Each transfer has at most one pending action of a setting, so only the committed lists need to be searched.
	var paused, cancelled []uint64
	for _, action := range t.pending {
		switch action.Setting {
		case wire.Setting_PAUSE_VIDEO:
			local.VideoPaused = action.Value
		case wire.Setting_MUTE:
			local.Muted = action.Value
		case wire.Setting_LEAVE:
			local.Left = true
		case wire.Setting_PAUSE_TRANSFER:
			local.PausedTransfers = setMembership(local.PausedTransfers, action.Transfer, false)
			if action.Value {
				paused = append(paused, action.Transfer)
			}
		case wire.Setting_CANCEL_TRANSFER:
			local.CancelledTransfers = setMembership(local.CancelledTransfers, action.Transfer, false)
			cancelled = append(cancelled, action.Transfer)
		}
	}
	local.PausedTransfers = append(local.PausedTransfers, paused...)
	local.CancelledTransfers = append(local.CancelledTransfers, cancelled...)
	for _, id := range t.ended {
		local.PausedTransfers = setMembership(local.PausedTransfers, id, false)
		local.CancelledTransfers = setMembership(local.CancelledTransfers, id, false)
	}
	t.local = local
}

func setMembership(ids []uint64, id uint64, member bool) []uint64 {
	ids = slices.DeleteFunc(ids, func(other uint64) bool { return other == id })
	if member {
		return append(ids, id)
	}
	return ids
}
