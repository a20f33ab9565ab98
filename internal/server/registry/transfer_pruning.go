package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// pruneTransfers deletes the transfers that finished first, down to MaxFinishedTransferCount and maxFinishedOfferSize.
// The IDs that it keeps count toward the session's size, which the shard leader limits by refusing offers.
func (m *mutation) pruneTransfers() {
	if len(m.session.Transfers) <= min(MaxFinishedTransferCount, maxFinishedOfferSize/maxOfferSize) {
		return
	}
	index := m.loadTransferIndex()
	for len(index.finished) > MaxFinishedTransferCount || index.finishedOfferSize > maxFinishedOfferSize {
		pruned := index.takeOldestFinished()
		m.session.Transfers = deleteNearStart(m.session.Transfers, pruned)
		switch {
		case m.rules.forgetsPrunedTransfers:
		case pruned.State == wire.TransferState_TRANSFER_COMPLETED:
			m.session.addPrunedCompletion(pruned)
		case pruned.State == wire.TransferState_TRANSFER_CANCELLED:
			m.session.PrunedCancellations = insertSorted(m.session.PrunedCancellations, pruned.Id)
		}
	}
}

// restorePrunedTransfer reports whether offer repeats a pruned completion or cancellation,
// and then records that outcome again. It records no event, because the outcome has had its own.
func (m *mutation) restorePrunedTransfer(sender wire.Role, offer *wire.TransferChange) bool {
	storeID, isCompleted := m.session.findPrunedCompletion(offer.Id)
	_, isCancelled := slices.BinarySearch(m.session.PrunedCancellations, offer.Id)
	if m.rules.forgetsPrunedTransfers || !isCompleted && !isCancelled {
		return false
	}
	transfer := m.addRecord(sender, offer)
	if transfer.State = wire.TransferState_TRANSFER_CANCELLED; isCompleted {
		transfer.State, transfer.Saved, transfer.StoreId = wire.TransferState_TRANSFER_COMPLETED, transfer.File.ListChunks(), storeID
	}
	m.markChanged(&transfer.Version)
	m.loadTransferIndex().markFinished(transfer)
	return true
}

func (s *Session) addPrunedCompletion(pruned *wire.Transfer) {
	index := slices.IndexFunc(s.PrunedCompletions, func(list *PrunedCompletions) bool { return list.StoreId == pruned.StoreId })
	if index < 0 {
		index, s.PrunedCompletions = len(s.PrunedCompletions), append(s.PrunedCompletions, &PrunedCompletions{StoreId: pruned.StoreId})
	}
	s.PrunedCompletions[index].Ids = insertSorted(s.PrunedCompletions[index].Ids, pruned.Id)
}

func (s *Session) findPrunedCompletion(id uint64) (storeID string, isFound bool) {
	for _, list := range s.PrunedCompletions {
		if _, isFound := slices.BinarySearch(list.Ids, id); isFound {
			return list.StoreId, true
		}
	}
	return "", false
}

func insertSorted(ids []uint64, id uint64) []uint64 {
	if index, isPresent := slices.BinarySearch(ids, id); !isPresent {
		return slices.Insert(ids, index, id)
	}
	return ids
}
