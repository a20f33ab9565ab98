// Package intent keeps the users' explicit choices. Only Apply lets media flow again,
// so recovery can read the choices but never override them.
package intent

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Config is fixed for the life of a Tracker.
type Config struct {
	Role          wire.Role
	Instance      *wire.Instance
	VideoDisabled bool
	// Unattended replaces the mute and pause of an instance that cannot prove the latest choices. It may be nil.
	Unattended *MediaChoices
	// MayLackChoices is true if the store may have lost a write of the state.
	MayLackChoices bool
}

// Settings are both users' choices. Remote is nil until the other user has made one.
type Settings struct {
	Local, Remote *wire.Intent
	// OtherDeviceMaySend is true while a local mute, pause or leave may not have stopped another device of the user.
	OtherDeviceMaySend bool
}

// Tracker merges the registry's intent with local actions that are not yet
// committed. Keeping actions instead of a whole intent means that a new
// instance's mute cannot undo a pause chosen on another machine.
type Tracker struct {
	config    Config
	committed *wire.Intent
	pending   []*wire.Action
	// generation is 0 until the registry's record of this instance has been merged.
	generation, sequence uint64
	succession           succession
	devices              deviceState
	// ended lists finished transfers to leave out of the next intent.
	ended []uint64

	local, remote *wire.Intent
	// remoteCommitted is the registry's record, which remote equals or is an announcement ahead of.
	remoteCommitted   *wire.Intent
	remoteGeneration  uint64
	remoteStoreID     string
	needsAnnouncement bool
	receipts          receiptState
	orphaned          orphanedStops
	// taken is the result of the last TakeSettings.
	taken Settings
}

// NewTracker restores a tracker from a persisted state.
func NewTracker(state *wire.PeerState, config Config) *Tracker {
	tracker := &Tracker{
		config: config, committed: state.CommittedIntent, pending: state.PendingActions, succession: newSuccession(state),
	}
	tracker.remote, tracker.remoteStoreID = state.AnnouncedPeer.GetIntent(), state.AnnouncedPeer.GetInstance().GetStoreId()
	tracker.rebuild()
	tracker.applyStartChoices()
	return tracker
}

// CopyTo puts what must be persisted into state.
func (t *Tracker) CopyTo(state *wire.PeerState) {
	state.CommittedIntent, state.PendingActions = t.committed, t.pending
	version := t.local
	if t.generation == 0 {
		version = t.succession.storedVersion
	}
	state.ChoicesGeneration, state.ChoicesSequence = version.Generation, version.Sequence
	if state.AnnouncedPeer = nil; t.remote.IsNewerThan(t.remoteCommitted) {
		state.AnnouncedPeer = &wire.Peer{Instance: &wire.Instance{StoreId: t.remoteStoreID}, Intent: t.remote}
	}
}

// GetLocal returns the local user's choices. Each change yields a new pointer.
func (t *Tracker) GetLocal() *wire.Intent { return t.local }

// GetRemote returns the other user's newest known choices, or nil.
func (t *Tracker) GetRemote() *wire.Intent { return t.remote }

// TakeSettings returns the settings, and whether they have changed since the last call.
func (t *Tracker) TakeSettings() (settings Settings, hasChanged bool) {
	previous := t.taken
	t.taken = Settings{t.local, t.remote, t.mayOtherDeviceSend()}
	return t.taken, t.taken != previous
}

// GetUncommitted returns the local intent if the registry still lacks it, or nil.
func (t *Tracker) GetUncommitted() *wire.Intent {
	if t.generation == 0 || len(t.pending) == 0 && t.committed.GetVideoDisabled() == t.config.VideoDisabled {
		return nil
	}
	return t.local
}

// IsVideoPaused reports whether either user has paused video, or has left and only finishes uploads.
func (t *Tracker) IsVideoPaused() bool {
	return t.local.VideoPaused || t.remote.GetVideoPaused() || t.local.FinishesUploads || t.remote.GetFinishesUploads()
}

// IsVideoEnabled reports whether frames should flow.
func (t *Tracker) IsVideoEnabled() bool {
	return !t.IsVideoPaused() && !t.config.VideoDisabled && !t.remote.GetVideoDisabled()
}

// Apply records a user action. Leaving and cancelling cannot be reversed.
func (t *Tracker) Apply(action *wire.Action) {
	if !action.Value && (action.Setting == wire.Setting_LEAVE || action.Setting == wire.Setting_CANCEL_TRANSFER) {
		return
	}
	t.pending = append(slices.DeleteFunc(t.pending, func(earlier *wire.Action) bool {
		return earlier.Setting == action.Setting && earlier.Transfer == action.Transfer
	}), action)
	t.rebuild()
}

// HandleLocalPeer merges the registry's record of this instance.
func (t *Tracker) HandleLocalPeer(peer *wire.Peer) {
	if t.generation == 0 {
		t.mergeRegistration(peer)
	} else if !t.local.IsNewerThan(peer.Intent) {
		t.committed, t.pending = peer.Intent, nil
		t.ended = slices.DeleteFunc(t.ended, func(id uint64) bool { return !t.mentionsTransfer(id) })
	}
}

// HandleRemotePeer merges the registry's record of the other peer. A new instance on another store voids what its predecessor
// announced but did not commit, except a stop. One on the same store repeats that, so it holds until the first heartbeat.
func (t *Tracker) HandleRemotePeer(peer *wire.Peer) {
	if peer.Generation > t.remoteGeneration {
		storeID := peer.Instance.GetStoreId()
		if storeID == "" || storeID != t.remoteStoreID || t.remote.GetGeneration() > peer.Generation {
			t.remote = t.inheritStops(peer)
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

// HandleAnnouncement takes the intent of the other peer's newest heartbeat, which may be nil, and
// reports whether GetRemote has changed. It replaces any earlier announcement, so that a wrong one does not last.
// The registry will never commit that of a replaced instance, so it is ignored.
func (t *Tracker) HandleAnnouncement(announced *wire.Intent) bool {
	previous := t.remote
	if announced.GetGeneration() == t.remoteGeneration && announced.IsNewerThan(t.remoteCommitted) {
		t.setRemote(announced)
	} else if t.needsAnnouncement && !t.AwaitsSuccessor() {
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
	t.sequence++
	local := &wire.Intent{
		Generation: t.generation, Sequence: t.sequence, VideoDisabled: t.config.VideoDisabled, Left: t.committed.GetLeft(),
		FinishesUploads:    t.committed.GetFinishesUploads(),
		PausedTransfers:    slices.Clone(t.committed.GetPausedTransfers()),
		CancelledTransfers: slices.Clone(t.committed.GetCancelledTransfers()),
	}
	for _, setting := range mediaSettings {
		setChoice(local, setting, GetChoice(t.committed, setting))
	}
	// Each transfer has at most one pending action of a setting, so only the committed lists need to be searched.
	var paused, cancelled []uint64
	for _, action := range t.pending {
		switch action.Setting {
		case wire.Setting_MUTE, wire.Setting_PAUSE_VIDEO:
			setChoice(local, action.Setting, Choice{action.Value, action.Origin})
		case wire.Setting_LEAVE:
			local.Left = true
		case wire.Setting_FINISH_UPLOADS:
			local.FinishesUploads = true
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
