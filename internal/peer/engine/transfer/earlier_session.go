package transfer

import (
	"maps"
	"slices"
	"time"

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
	m.Receiver.obsolete, m.changed = newObsoleteFiles(state.ReceivedTransfers), true
	state.UnreleasedTransfers, state.OutdatedTransfers, state.ReceivedTransfers = nil, nil, nil
	state.SentTransfers, state.CancelledOutgoingTransfers, state.InterruptedFiles = nil, nil, nil
	return failures
}

// obsoleteFiles holds the transfers of an earlier session whose publication the store may still record.
// A new transfer with such an ID starts no operation until that record is removed.
type obsoleteFiles map[wire.TransferID]*state

func newObsoleteFiles(ids []uint64) obsoleteFiles {
	files := obsoleteFiles{}
	for _, id := range ids {
		files[wire.TransferID(id)] = &state{id: wire.TransferID(id)}
	}
	return files
}

func (o obsoleteFiles) findState(id wire.TransferID) *state { return o[id] }

func (o obsoleteFiles) planRemovals(schedule *schedule) {
	if len(o) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(o)) {
		if !schedule.sessionEnded && schedule.canStartOperation(o[id]) {
			schedule.startOperation(o[id], RemoveFile, nil)
		}
	}
}

// handleResult reports whether result is that of a removal from planRemovals.
func (o obsoleteFiles) handleResult(now time.Duration, result Result) bool {
	removed := o[result.Transfer]
	if removed == nil {
		return false
	}
	if removed.endOperation(now, result.Err, true); result.Err == nil || removed.failure != "" {
		delete(o, result.Transfer)
	}
	return true
}
