package transfer

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// EndEarlierSession precedes the first record if state belongs to an earlier session with the same ID. It returns the
// failures of the outgoing transfers offerIDs. It forgets all transfers but the verified files, because their IDs can recur.
func (m *Manager) EndEarlierSession(state *wire.PeerState, offerIDs []uint64) (failures []Progress) {
	m.Sender.transfers = slices.DeleteFunc(m.Sender.transfers, func(transfer *outgoing) bool {
		if !slices.Contains(offerIDs, uint64(transfer.id)) {
			return false
		}
		delete(m.Sender.byID, transfer.id)
		failures = append(failures, Progress{
			ID: transfer.id, Outgoing: true, File: transfer.file, State: wire.TransferState_TRANSFER_FAILED, Failure: sessionEndedFailure,
		})
		return true
	})
	m.progress = slices.DeleteFunc(m.progress, func(progress Progress) bool { return m.findState(progress.ID) == nil })
	state.OutgoingFiles = slices.DeleteFunc(state.OutgoingFiles, func(file *wire.OutgoingFile) bool {
		return m.findState(wire.TransferID(file.Id)) == nil
	})
	for _, adopted := range state.OutgoingFiles {
		adopted.Saved = nil
	}
	state.OtherTransfers = slices.DeleteFunc(state.OtherTransfers, func(other *wire.Transfer) bool {
		return other.Sender == m.role || other.State == wire.TransferState_TRANSFER_ACTIVE && !isMarkedVerified(other)
	})
	m.Receiver.obsolete.addPublications(state.ReceivedTransfers)
	m.changed = true
	state.UnreleasedTransfers, state.OutdatedTransfers, state.ReceivedTransfers = nil, nil, nil
	state.SentTransfers, state.CancelledOutgoingTransfers, state.InterruptedFiles = nil, nil, nil
	return failures
}
