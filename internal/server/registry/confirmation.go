package registry

import (
	"cmp"
	"errors"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// Only a receiver's disk knows whether a verified file has been published. The end of a session therefore
// leaves such a transfer unfinished until its receiver, or the shard leader's timeout, confirms an outcome.

// endTransfer follows the end of the session.
func (m *mutation) endTransfer(transfer *wire.Transfer) {
	mayBePublished := transfer.State == wire.TransferState_TRANSFER_FINALIZING ||
		!transfer.State.IsTerminal() && m.session.precedesRollback(transfer.Version)
	// No receiver has been present for a long time before an expiry.
	if !m.rules.hasNoTransferConfirmation && mayBePublished && m.session.EndReason != wire.Reason_EXPIRED {
		transfer.UnconfirmedSince = transfer.Version
		m.markChanged(&transfer.Version)
	} else {
		m.abandonTransfer(transfer, "the session ended")
	}
}

// confirmTransfers skips the transfers that are confirmed, or that belong to another receiver or store.
func (m *mutation) confirmTransfers(receiver wire.Role, confirmation *wire.ConfirmTransfers) Result {
	if m.rules.hasNoTransferConfirmation {
		return rejectAsInvalid(errors.New("the request has no known operation"))
	}
	isCompleted := map[uint64]bool{}
	for _, id := range confirmation.Incomplete {
		isCompleted[id] = false
	}
	for _, id := range confirmation.Completed {
		isCompleted[id] = true
	}
	for _, transfer := range m.session.Transfers {
		completed, isNamed := isCompleted[transfer.Id]
		switch {
		case !isNamed || transfer.UnconfirmedSince == 0 || transfer.Sender == receiver:
		case completed && (transfer.StoreId == "" || transfer.StoreId == confirmation.StoreId):
			transfer.Saved, transfer.Failure, transfer.UnconfirmedSince = transfer.File.ListChunks(), "", 0
			m.setTransferState(transfer, wire.TransferState_TRANSFER_COMPLETED)
		case !completed && m.isConfirmedAbsent(transfer, confirmation):
			transfer.Failure, transfer.UnconfirmedSince = "the session ended", 0
			m.setKnownTransferState(transfer, wire.TransferState_TRANSFER_FAILED)
		case !completed && !transfer.State.IsTerminal():
			m.failTransfer(transfer, "the session ended before the receiver confirmed the file"+wire.UnconfirmedFailureSuffix)
		}
	}
	if !m.rules.forgetsLostCancellations && m.session.EndReason == wire.Reason_REGISTRY_ROLLED_BACK {
		m.restoreCancellations(receiver, confirmation.Cancelled)
		m.approveTransfers(receiver, confirmation.Approved)
	}
	m.pruneTransfers()
	return applied
}

// isConfirmedAbsent reports whether the only store that could have published transfer has never verified it.
func (m *mutation) isConfirmedAbsent(transfer *wire.Transfer, confirmation *wire.ConfirmTransfers) bool {
	storeID := cmp.Or(transfer.StoreId, m.session.GetPeer(transfer.Sender.Other()).GetInstance().GetStoreId())
	return !m.rules.trustsRestoredSessions && transfer.State == wire.TransferState_TRANSFER_ACTIVE &&
		confirmation.StoreId == storeID && slices.Contains(confirmation.Absent, transfer.Id)
}

// approveTransfers passes on to the receiver that sender has not cancelled the transfers ids.
func (m *mutation) approveTransfers(sender wire.Role, ids []uint64) {
	if m.rules.trustsRestoredSessions {
		return
	}
	// Updates in flight share the list.
	approved := slices.Clone(m.session.ApprovedTransfers)
	for _, id := range ids {
		transfer := m.registry.FindTransfer(m.session, id)
		if (transfer == nil || transfer.Sender == sender) && len(approved) < MaxFinishedTransferCount {
			approved = insertSorted(approved, id)
		}
	}
	if len(approved) > len(m.session.ApprovedTransfers) {
		m.session.ApprovedTransfers, m.session.Version = approved, m.version
	}
}

// restoreCancellations repeats the cancellations that sender has seen in commits that may be lost.
func (m *mutation) restoreCancellations(sender wire.Role, ids []uint64) {
	// Updates in flight share the list.
	lost := slices.Clone(m.session.LostCancellations)
	for _, id := range ids {
		switch transfer := m.registry.FindTransfer(m.session, id); {
		case transfer == nil && len(lost) < MaxFinishedTransferCount:
			lost = insertSorted(lost, id)
		case transfer.GetUnconfirmedSince() != 0 && transfer.Sender == sender && transfer.State != wire.TransferState_TRANSFER_CANCELLED:
			transfer.Failure = ""
			m.setTransferState(transfer, wire.TransferState_TRANSFER_CANCELLED)
		}
	}
	if len(lost) > len(m.session.LostCancellations) {
		m.session.LostCancellations, m.session.Version = lost, m.version
	}
}

// ListAwaitedTransfers returns the transfers of an ended session that wait for a confirmation from receiver.
func (s *Session) ListAwaitedTransfers(receiver wire.Role) (ids []uint64) {
	if !s.HasEnded() {
		return nil
	}
	for _, transfer := range s.Transfers {
		if transfer.Sender != receiver && !transfer.State.IsTerminal() {
			ids = append(ids, transfer.Id)
		}
	}
	return ids
}
