package transfer

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// A store that cannot be read holds its transfers and fails none: store.ErrUnreadable never counts toward DiskTimeout.

// MarkStoreUnknown precedes the first record. Until OpenStore, every operation fails with store.ErrUnreadable.
func (m *Manager) MarkStoreUnknown() { m.isStoreUnknown = true }

// mayHoldFile reports whether this peer's store can have chunks of the file of record.
func (m *Manager) mayHoldFile(record *wire.Transfer) bool {
	return m.isStoreUnknown || mayHoldFile(m.storeID, record)
}

// refuseOperations answers the planned operations in place of an unknown store.
func (m *Manager) refuseOperations(now time.Duration) {
	for _, operation := range m.schedule.operations {
		_ = m.HandleResult(now, Result{Operation: operation, Err: store.ErrUnreadable}) // It fails only for store.ErrReplaced.
	}
	m.schedule.operations = m.schedule.operations[:0]
}

// OpenStore ends MarkStoreUnknown. It forgets all transfers, which then start from stored as those of a new instance do,
// and copies to state what stored says about transfers.
func (m *Manager) OpenStore(storeID string, state, stored *wire.PeerState) {
	m.storeID, m.isStoreUnknown, m.progress = storeID, false, nil
	m.Sender.transfers, m.Receiver.transfers = nil, nil
	clear(m.Sender.byID)
	clear(m.Receiver.byID)
	m.RemoveProvisionalFiles(stored)
	m.markChanged()
	state.OutgoingFiles, state.InterruptedFiles = stored.OutgoingFiles, stored.InterruptedFiles
	state.OtherTransfers, state.UnreleasedTransfers = stored.OtherTransfers, stored.UnreleasedTransfers
	state.ReceivedTransfers, state.SentTransfers = stored.ReceivedTransfers, stored.SentTransfers
	state.OutdatedTransfers, state.CancelledOutgoingTransfers = stored.OutdatedTransfers, stored.CancelledOutgoingTransfers
	state.SessionVersion = stored.SessionVersion
}

// ListPendingStops returns the pauses and cancellations of transfers in state that the registry has not confirmed.
func ListPendingStops(state *wire.PeerState) []*wire.Action {
	return slices.DeleteFunc(slices.Clone(state.PendingActions), func(action *wire.Action) bool {
		return action.Transfer == 0 || !action.Value
	})
}
