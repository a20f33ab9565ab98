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

// IsSuperseded reports whether an instance of this store has reported an outcome that may differ from that of record.
func IsSuperseded(record *wire.Transfer, state *wire.PeerState) bool {
	mayDiffer := record.UnconfirmedSince != 0 && record.UnconfirmedSince <= state.SessionVersion ||
		slices.Contains(state.OutdatedTransfers, record.Id)
	return mayDiffer && !slices.Contains(ListUnfinished(state), record.Id)
}

// UpdatePeerState keeps the unfinished transfers of state current, and reports whether it changed.
func UpdatePeerState(state *wire.PeerState, role wire.Role, progress Progress) (changed bool) {
	id, previousCount := uint64(progress.ID), len(state.OtherTransfers)+len(state.OutgoingFiles)
	hasID := func(outgoing *wire.OutgoingFile) bool { return outgoing.Id == id }
	isListed := func(other *wire.Transfer) bool { return other.Id == id }
	if progress.State.IsTerminal() {
		state.OtherTransfers = slices.DeleteFunc(state.OtherTransfers, isListed)
		state.OutgoingFiles = slices.DeleteFunc(state.OutgoingFiles, hasID)
		if progress.Failure == outdatedFailure {
			// The registry keeps no more finished transfers than this.
			excessCount := max(0, len(state.OutdatedTransfers)+1-2*wire.MaxUnfinishedTransferCount)
			state.OutdatedTransfers = append(state.OutdatedTransfers[excessCount:], id)
		}
	} else if !slices.ContainsFunc(state.OtherTransfers, isListed) && !slices.ContainsFunc(state.OutgoingFiles, hasID) {
		other := &wire.Transfer{Id: id, Sender: role.Other(), File: progress.File}
		if progress.Outgoing {
			other.Sender = role
		}
		state.OtherTransfers = append(state.OtherTransfers, other)
	}
	return len(state.OtherTransfers)+len(state.OutgoingFiles) != previousCount
}
