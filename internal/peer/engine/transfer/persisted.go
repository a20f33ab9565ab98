package transfer

import (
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

// ListFinalRecords returns a failure for each transfer of state that only a record can make known to a Manager.
// It is for the end of a session, whose registry may have forgotten them. Any real record outranks these.
func ListFinalRecords(state *wire.PeerState) (records []*wire.Transfer) {
	for _, other := range state.OtherTransfers {
		records = append(records, &wire.Transfer{
			Id: other.Id, Sender: other.Sender, File: other.File,
			State: wire.TransferState_TRANSFER_FAILED, Failure: sessionEndedFailure, UnconfirmedSince: 1,
		})
	}
	return records
}

// isSuperseded reports whether an instance of this store has reported an outcome that may differ from that of record.
func isSuperseded(record *wire.Transfer, state *wire.PeerState) bool {
	mayDiffer := record.UnconfirmedSince != 0 && record.UnconfirmedSince <= state.SessionVersion
	return mayDiffer && !slices.Contains(ListUnfinished(state), record.Id)
}

// ReconcileRecord returns the record that agrees with what this store has reported, or nil if that is unknown.
func ReconcileRecord(record *wire.Transfer, state *wire.PeerState) *wire.Transfer {
	if !isSuperseded(record, state) {
		return record
	}
	if !slices.Contains(state.ReceivedTransfers, record.Id) {
		return nil
	}
	return &wire.Transfer{
		Id: record.Id, Version: record.Version, Sender: record.Sender, File: record.File,
		State: wire.TransferState_TRANSFER_COMPLETED, Saved: record.File.ListChunks(),
	}
}

// maxListedOutcomeCount bounds each list of finished transfers. The registry keeps no more than this.
const maxListedOutcomeCount = 2 * wire.MaxUnfinishedTransferCount

func appendOutcome(ids []uint64, id uint64) []uint64 {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids[max(0, len(ids)+1-maxListedOutcomeCount):], id)
}

// ReleaseOutcome follows the success of the last operation of transfer id. It reports whether state changed.
func ReleaseOutcome(state *wire.PeerState, id wire.TransferID) (changed bool) {
	previousCount := len(state.UnreleasedTransfers)
	state.UnreleasedTransfers = slices.DeleteFunc(state.UnreleasedTransfers, func(outcome *wire.Transfer) bool {
		return outcome.Id == uint64(id)
	})
	return len(state.UnreleasedTransfers) != previousCount
}

// UpdatePeerState keeps the unfinished transfers and the outcomes of state current, and reports whether it changed.
func UpdatePeerState(state *wire.PeerState, role wire.Role, progress Progress) (changed bool) {
	record := &wire.Transfer{Id: uint64(progress.ID), Sender: role.Other(), File: progress.File}
	if progress.Outgoing {
		record.Sender = role
	}
	isOutgoing := func(outgoing *wire.OutgoingFile) bool { return outgoing.Id == record.Id }
	isOther := func(other *wire.Transfer) bool { return other.Id == record.Id }
	if !progress.State.IsTerminal() {
		isNew := !slices.ContainsFunc(state.OtherTransfers, isOther) && !slices.ContainsFunc(state.OutgoingFiles, isOutgoing)
		if isNew {
			state.OtherTransfers = append(state.OtherTransfers, record)
		}
		return isNew
	}
	state.OtherTransfers = slices.DeleteFunc(state.OtherTransfers, isOther)
	state.OutgoingFiles = slices.DeleteFunc(state.OutgoingFiles, isOutgoing)
	record.State, record.Failure, record.Saved = progress.State, progress.Failure, progress.Saved
	state.UnreleasedTransfers = append(slices.DeleteFunc(state.UnreleasedTransfers, isOther), record)
	if progress.SourceChanged {
		state.OutdatedTransfers = appendOutcome(state.OutdatedTransfers, record.Id)
	} else if !progress.Outgoing && progress.State == wire.TransferState_TRANSFER_COMPLETED {
		state.ReceivedTransfers = appendOutcome(state.ReceivedTransfers, record.Id)
	}
	return true
}
