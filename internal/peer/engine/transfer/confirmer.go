package transfer

import (
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Confirmer tracks the records whose outcome only the receiver's disk knows. A receiver owes the
// registry a confirmation of each, and a sender waits for that. The zero value is not usable.
type Confirmer struct {
	role    wire.Role
	storeID string
	// awaited holds the transfers that are unfinished in an ended session, and that another store will confirm.
	awaited map[uint64]bool
	// owed holds the incoming transfers to confirm. Its value is true if the record has already failed.
	owed map[uint64]bool
	// versions holds the version of the newest record of each transfer that has been awaited or owed.
	versions map[uint64]uint64
	// absent holds the owed transfers that this store has never verified.
	absent map[uint64]bool
	// cancelled and approved hold this sender's decisions, which the registry may have lost.
	cancelled, approved []uint64
}

// NewConfirmer returns the Confirmer of the peer that has role and the store storeID.
func NewConfirmer(role wire.Role, storeID string) *Confirmer {
	return &Confirmer{
		role: role, storeID: storeID, awaited: map[uint64]bool{}, owed: map[uint64]bool{}, versions: map[uint64]uint64{},
		absent: map[uint64]bool{},
	}
}

// HandleRecord takes every record from the registry.
func (c *Confirmer) HandleRecord(record *wire.Transfer, state *wire.PeerState) {
	version, isKnown := c.versions[record.Id]
	if isKnown && record.Version <= version || !isKnown && record.UnconfirmedSince == 0 {
		return
	}
	c.versions[record.Id] = record.Version
	delete(c.awaited, record.Id)
	delete(c.owed, record.Id)
	switch {
	case record.UnconfirmedSince == 0:
	case record.Sender != c.role && mayHoldFile(c.storeID, record):
		c.owed[record.Id], c.absent[record.Id] = record.State.IsTerminal(), isNeverVerified(record, state)
	case !record.State.IsTerminal() && !isSuperseded(record, state):
		c.awaited[record.Id] = true
	}
}

// HandleRollback makes the sender's newest cancellations and its approvals due, because the receiver cannot know them.
// A receiver stays pending for each verified file, also one without a record, until it has reported the outcome.
func (c *Confirmer) HandleRollback(state *wire.PeerState, manager *Manager) {
	ids := state.CancelledOutgoingTransfers
	c.cancelled, c.approved = ids[max(0, len(ids)-wire.MaxUnfinishedTransferCount):], manager.listApprovals()
	for _, stored := range state.OtherTransfers {
		if _, isOwed := c.owed[stored.Id]; !isOwed && isMarkedVerified(stored) {
			c.owed[stored.Id] = true
		}
	}
}

// BuildConfirmation returns the owed outcomes that manager has decided, or nil.
func (c *Confirmer) BuildConfirmation(state *wire.PeerState, manager *Manager) *wire.ConfirmTransfers {
	var completed, incomplete, absent []uint64
	for _, id := range slices.Sorted(maps.Keys(c.owed)) {
		switch {
		case manager.isUnreported(wire.TransferID(id)):
		case slices.Contains(state.ReceivedTransfers, id):
			completed = append(completed, id)
		case c.owed[id]:
			// The registry already has this outcome.
			delete(c.owed, id)
		case c.absent[id]:
			incomplete, absent = append(incomplete, id), append(absent, id)
		default:
			incomplete = append(incomplete, id)
		}
	}
	if completed == nil && incomplete == nil && len(c.cancelled)+len(c.approved) == 0 {
		return nil
	}
	return &wire.ConfirmTransfers{
		StoreId: c.storeID, Completed: completed, Incomplete: incomplete, Absent: absent, Cancelled: c.cancelled, Approved: c.approved,
	}
}

// HandleReply takes a confirmation that has a final reply, or nil. A node that lacks the operation refuses it for good.
func (c *Confirmer) HandleReply(answered *wire.ConfirmTransfers) {
	if len(answered.GetCancelled())+len(answered.GetApproved()) > 0 {
		c.cancelled, c.approved = nil, nil
	}
	for _, id := range slices.Concat(answered.GetCompleted(), answered.GetIncomplete()) {
		delete(c.owed, id)
	}
}

// IsPending reports whether a confirmation is owed or awaited.
func (c *Confirmer) IsPending() bool {
	return len(c.owed)+len(c.awaited)+len(c.cancelled)+len(c.approved) > 0
}
