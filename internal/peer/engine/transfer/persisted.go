package transfer

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// ListUnfinished returns the transfers whose outcome state lacks, for Hello.UnfinishedTransfers.
// The registry reports other transfers that ended before this instance started only if they are recent.
func ListUnfinished(state *wire.PeerState) []uint64 {
	ids := slices.Clone(state.IncomingTransfers)
	for _, outgoing := range state.OutgoingFiles {
		ids = append(ids, outgoing.Id)
	}
	// Only IDs that a restored registry has forgotten can exceed the limit, and those are the oldest.
	return ids[max(0, len(ids)-2*wire.MaxUnfinishedTransferCount):]
}

// UpdatePeerState keeps the unfinished transfers of state current, and reports whether it changed.
func UpdatePeerState(state *wire.PeerState, progress Progress) (changed bool) {
	id, previousCount := uint64(progress.ID), len(state.IncomingTransfers)+len(state.OutgoingFiles)
	if progress.State.IsTerminal() {
		state.IncomingTransfers = slices.DeleteFunc(state.IncomingTransfers, func(other uint64) bool {
			return other == id
		})
		state.OutgoingFiles = slices.DeleteFunc(state.OutgoingFiles, func(outgoing *wire.OutgoingFile) bool {
			return outgoing.Id == id
		})
	} else if !progress.Outgoing && !slices.Contains(state.IncomingTransfers, id) {
		state.IncomingTransfers = append(state.IncomingTransfers, id)
	}
	return len(state.IncomingTransfers)+len(state.OutgoingFiles) != previousCount
}
