package transfer

import (
	"math"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// ListUnfinished returns the transfers whose outcome state lacks, for Hello.UnfinishedTransfers.
// The registry reports other transfers that ended before this instance started only if they are recent.
func ListUnfinished(state *wire.PeerState) []uint64 {
	var ids []uint64
	for _, other := range state.OtherTransfers {
		ids = append(ids, other.Id)
	}
	for _, outgoing := range state.OutgoingFiles {
		ids = append(ids, outgoing.Id)
	}
	// Only IDs that a restored registry has forgotten can exceed the limit, and those are the oldest.
	return ids[max(0, len(ids)-2*wire.MaxUnfinishedTransferCount):]
}

// ListFinalRecords returns an outcome for each transfer of state that only a record can make known to a Manager.
// It is for the end of a session, whose registry may have forgotten them. Any real outcome outranks these.
func (m *Manager) ListFinalRecords(state *wire.PeerState) (records []*wire.Transfer) {
	for _, other := range state.OtherTransfers {
		record := &wire.Transfer{
			Id: other.Id, Sender: other.Sender, File: other.File,
			State: wire.TransferState_TRANSFER_FAILED, Failure: sessionEndedFailure, UnconfirmedSince: 1,
		}
		switch m.verified[wire.TransferID(other.Id)] = isMarkedVerified(other); {
		case other.State == wire.TransferState_TRANSFER_ACTIVE && slices.Contains(m.lostCancellations, other.Id):
			record.State, record.Failure, record.UnconfirmedSince = wire.TransferState_TRANSFER_CANCELLED, "", 0
			// This outranks the active record that a running instance has from before the rollback.
			record.Version = math.MaxUint64
		case other.State == wire.TransferState_TRANSFER_ACTIVE && !m.mayHaveFinalized(wire.TransferID(other.Id)):
			// The transfer never was finalizing, so it has failed or been cancelled.
			record.UnconfirmedSince = 0
		case other.State == wire.TransferState_TRANSFER_FINALIZING:
			record.StoreId, record.Saved = m.storeID, other.File.ListChunks()
		}
		records = append(records, record)
	}
	return append(records, m.ListSentRecords(state, state.OutgoingFiles)...)
}

// ListSentRecords returns the outcomes that state holds for the repeated offers among files.
func (m *Manager) ListSentRecords(state *wire.PeerState, files []*wire.OutgoingFile) (records []*wire.Transfer) {
	for _, outgoing := range files {
		record := &wire.Transfer{Id: outgoing.Id, Sender: m.role, File: outgoing.File}
		if record.State = FindSentOutcome(state, outgoing.Id); record.State == wire.TransferState_TRANSFER_COMPLETED {
			record.Saved = outgoing.File.ListChunks()
		}
		if record.State.IsTerminal() {
			records = append(records, record)
		}
	}
	return records
}

// FindSentOutcome returns the completion or cancellation that this store
// has reported for the outgoing transfer id, or NO_TRANSFER_STATE.
func FindSentOutcome(state *wire.PeerState, id uint64) wire.TransferState {
	switch {
	case slices.Contains(state.SentTransfers, id):
		return wire.TransferState_TRANSFER_COMPLETED
	case slices.Contains(state.CancelledOutgoingTransfers, id):
		return wire.TransferState_TRANSFER_CANCELLED
	}
	return wire.TransferState_NO_TRANSFER_STATE
}

// isSuperseded reports whether an instance of this store has reported an outcome that may differ from that of record.
func isSuperseded(record *wire.Transfer, state *wire.PeerState) bool {
	mayDiffer := record.UnconfirmedSince != 0 && record.UnconfirmedSince <= state.SessionVersion
	return mayDiffer && !slices.Contains(ListUnfinished(state), record.Id)
}

// ReconcileRecord returns the record that agrees with what this store has reported, or nil if that is unknown.
func ReconcileRecord(record *wire.Transfer, state *wire.PeerState, role wire.Role) *wire.Transfer {
	if record.UnconfirmedSince != 0 && record.Sender != role {
		record = applyStoredEvidence(record, state)
	}
	if !isSuperseded(record, state) {
		return record
	}
	if !slices.Contains(state.ReceivedTransfers, record.Id) {
		if record.Sender != role && record.State.IsTerminal() {
			// This store has not published the file, so it has reported no other outcome.
			if !hasFinalized(record, record.File) {
				record = record.CloneVT()
				record.UnconfirmedSince = 0
			}
			return record
		}
		return nil
	}
	return &wire.Transfer{
		Id: record.Id, Version: record.Version, Sender: record.Sender, File: record.File,
		State: wire.TransferState_TRANSFER_COMPLETED, Saved: record.File.ListChunks(),
	}
}

// maxListedOutcomeCount bounds the lists of recently finished transfers. The registry keeps no more than this.
const maxListedOutcomeCount = 2 * wire.MaxUnfinishedTransferCount

// appendSentOutcome has no bound, because only its lists recognize an offer that the registry has pruned.
func appendSentOutcome(ids []uint64, id uint64) []uint64 {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

func appendOutcome(ids []uint64, id uint64) []uint64 {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids[max(0, len(ids)+1-maxListedOutcomeCount):], id)
}

// MarkVerified records in state that the store storeID has verified the file of transfer id.
func MarkVerified(state *wire.PeerState, id wire.TransferID, storeID string) {
	for _, other := range state.OtherTransfers {
		if other.Id == uint64(id) {
			other.StoreId = storeID
		}
	}
}

func isMarkedVerified(stored *wire.Transfer) bool { return stored.StoreId != "" }

// ReleaseOutcome follows the success of the last operation of transfer id. It reports whether state changed.
func ReleaseOutcome(state *wire.PeerState, id wire.TransferID) (changed bool) {
	previousCount := len(state.UnreleasedTransfers)
	state.UnreleasedTransfers = slices.DeleteFunc(state.UnreleasedTransfers, func(outcome *wire.Transfer) bool {
		return outcome.Id == uint64(id)
	})
	return len(state.UnreleasedTransfers) != previousCount
}

// RestoreSavedRanges gives the report of an outgoing transfer that has no record yet what an earlier instance has reported.
func RestoreSavedRanges(state *wire.PeerState, progress *Progress) {
	if progress.State != wire.TransferState_NO_TRANSFER_STATE {
		return
	}
	for _, outgoing := range state.OutgoingFiles {
		if outgoing.Id == uint64(progress.ID) {
			progress.Saved = outgoing.Saved
			progress.SavedBytes = progress.Saved.CountBytes(progress.File)
		}
	}
}

// UpdatePeerState keeps the unfinished transfers and the outcomes of state current, and reports whether it changed.
func UpdatePeerState(state *wire.PeerState, role wire.Role, progress Progress) (changed bool) {
	record := &wire.Transfer{Id: uint64(progress.ID), Sender: role.Other(), File: progress.File, State: progress.State}
	if progress.Outgoing {
		record.Sender = role
	}
	isOutgoing := func(outgoing *wire.OutgoingFile) bool { return outgoing.Id == record.Id }
	isOther := func(other *wire.Transfer) bool { return other.Id == record.Id }
	if !progress.State.IsTerminal() {
		if index := slices.IndexFunc(state.OtherTransfers, isOther); index >= 0 {
			record.StoreId = state.OtherTransfers[index].StoreId
			changed, state.OtherTransfers[index] = state.OtherTransfers[index].State != record.State, record
			return changed
		}
		if index := slices.IndexFunc(state.OutgoingFiles, isOutgoing); index >= 0 {
			outgoing := state.OutgoingFiles[index]
			if changed = progress.Saved.CountChunks() > wire.Ranges(outgoing.Saved).CountChunks(); changed {
				outgoing.Saved = progress.Saved
			}
			return changed
		}
		state.OtherTransfers = append(state.OtherTransfers, record)
		return true
	}
	state.OtherTransfers = slices.DeleteFunc(state.OtherTransfers, isOther)
	state.OutgoingFiles = slices.DeleteFunc(state.OutgoingFiles, isOutgoing)
	record.Failure, record.Saved, record.StoreId = progress.Failure, progress.Saved, progress.otherStoreID
	state.UnreleasedTransfers = append(slices.DeleteFunc(state.UnreleasedTransfers, isOther), record)
	if progress.SourceChanged {
		state.OutdatedTransfers = appendOutcome(state.OutdatedTransfers, record.Id)
	}
	switch isCompleted := progress.State == wire.TransferState_TRANSFER_COMPLETED; {
	case isCompleted && progress.Outgoing:
		state.SentTransfers = appendSentOutcome(state.SentTransfers, record.Id)
	case isCompleted && progress.otherStoreID == "":
		state.ReceivedTransfers = appendOutcome(state.ReceivedTransfers, record.Id)
	case progress.Outgoing && progress.State == wire.TransferState_TRANSFER_CANCELLED:
		state.CancelledOutgoingTransfers = appendSentOutcome(state.CancelledOutgoingTransfers, record.Id)
	}
	return true
}
