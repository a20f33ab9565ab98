package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A session can end without an outcome for a whole file, because the registry has lost commits or has deleted
// the session. The receiver then publishes the file only if the transfer was finalizing, or if its sender approves.
// It deletes the file if the transfer cannot have been finalizing, and otherwise withholds it.

// withheldFailure precedes the location of a withheld file.
const withheldFailure = "the sender may have cancelled the file, so it was not published; the verified file is kept at "

// HandleDeletion takes the refusal SESSION_NOT_FOUND, and precedes ListFinalRecords.
func (m *Manager) HandleDeletion(refusal *wire.SocketError) { m.deletion = refusal }

// HandleSenderDecisions precedes ListFinalRecords. It takes the two lists of update that
// the senders supply after a rollback, which only grow, and reports whether one has grown.
func (m *Manager) HandleSenderDecisions(update *wire.Update) (hasGrown bool) {
	if len(update.LostCancellations) > len(m.lostCancellations) {
		m.lostCancellations, hasGrown = update.LostCancellations, true
	}
	if len(update.ApprovedTransfers) > len(m.approved) {
		m.approved, hasGrown = update.ApprovedTransfers, true
	}
	return hasGrown
}

// AwaitApprovals withholds no file before deadline, or before the last call of EndSession.
func (m *Manager) AwaitApprovals(deadline time.Duration) { m.schedule.approvalDeadline = deadline }

// listApprovals returns the outgoing transfers that nothing has stopped.
func (m *Manager) listApprovals() (ids []uint64) {
	for _, transfer := range m.Sender.transfers {
		if !transfer.isTerminal() && !transfer.paused && !transfer.cancelled && transfer.failure == "" {
			ids = append(ids, uint64(transfer.id))
		}
	}
	return ids[:min(len(ids), wire.MaxUnfinishedTransferCount)]
}

// isApproved also counts a tombstone's unconfirmed transfers, which were all finalizing.
func (m *Manager) isApproved(id wire.TransferID) bool {
	return slices.Contains(m.approved, uint64(id)) || slices.Contains(m.deletion.GetUnconfirmedTransfers(), uint64(id))
}

// mayHaveFinalized reports whether a transfer that was last seen active can have become finalizing since.
func (m *Manager) mayHaveFinalized(id wire.TransferID) bool {
	unconfirmed := m.deletion.GetUnconfirmedTransfers()
	if len(unconfirmed) > 0 {
		return slices.Contains(unconfirmed, uint64(id))
	}
	return m.verified[id] && !m.deletion.GetAreOutcomesFinal() && !slices.Contains(m.deletion.GetFinalTransfers(), uint64(id))
}

// hasFinalized reports whether the transfer of record was finalizing, after which the users' choices have no effect.
// The last chunks are saved, and an empty file is bound to its store, only with that state.
func hasFinalized(record *wire.Transfer, file *wire.FileInfo) bool {
	return record.StoreId != "" && wire.Ranges(record.Saved).CountChunks() == file.GetChunkCount()
}

// findUnfinished returns the entry of state for a transfer that this store does not send, or nil.
func findUnfinished(state *wire.PeerState, id uint64) *wire.Transfer {
	if index := slices.IndexFunc(state.OtherTransfers, func(other *wire.Transfer) bool { return other.Id == id }); index >= 0 {
		return state.OtherTransfers[index]
	}
	return nil
}

// isNeverVerified reports whether the store of state cannot have proposed finalizing for the transfer of record.
func isNeverVerified(record *wire.Transfer, state *wire.PeerState) bool {
	stored := findUnfinished(state, record.Id)
	return stored.GetState() == wire.TransferState_TRANSFER_ACTIVE && !isMarkedVerified(stored) && !hasFinalized(record, record.File)
}

// applyStoredEvidence returns the unconfirmed record of an incoming transfer, amended by what the receiver's store has seen.
func applyStoredEvidence(record *wire.Transfer, state *wire.PeerState) *wire.Transfer {
	stored, amended := findUnfinished(state, record.Id), record.CloneVT()
	switch {
	case stored.GetState() == wire.TransferState_TRANSFER_ACTIVE && record.State == wire.TransferState_TRANSFER_CANCELLED:
		// A store publishes no file that it has not seen as finalizing, so the cancellation was in time.
		amended.UnconfirmedSince = 0
	case isNeverVerified(record, state):
		amended.State, amended.Failure, amended.UnconfirmedSince = wire.TransferState_TRANSFER_FAILED, "the session ended", 0
	case stored.GetState() == wire.TransferState_TRANSFER_FINALIZING:
		amended.StoreId, amended.Saved = cmp.Or(record.StoreId, stored.StoreId), record.File.ListChunks()
	}
	return amended
}
