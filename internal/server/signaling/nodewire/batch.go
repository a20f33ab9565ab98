package nodewire

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// BatchInterval is the period at which gateways forward what is deferrable. All nodes align it to the
// wall clock, so that their batches share a Raft round. Clock skew costs rounds, not delay.
const BatchInterval = 100 * time.Millisecond

// SaturatedInterval is the period of the mesh writes and the Raft rounds of a node that is short of CPU.
const SaturatedInterval = BatchInterval / 2

// BusyPeerCount peers make a gateway or a shard busy: it then has a batch in nearly every interval.
const BusyPeerCount = 500

// IsDeferrable reports whether request, which may be nil, waits for a batch in order to share its Raft round.
// Saved ranges and finished freezes always do. The other steps of a successful transfer delay the next
// file, so they wait only where isBusy.
func IsDeferrable(request *wire.Request, isBusy bool) bool {
	if report := request.GetRecordFreezes(); report != nil {
		// An unfinished freeze must stay ahead of the leave that follows it.
		return !slices.ContainsFunc(report.Freezes, (*wire.Freeze).GetUnfinished)
	}
	changes := request.GetChangeTransfers()
	return changes != nil && !slices.ContainsFunc(changes.Changes, func(change *wire.TransferChange) bool {
		return !change.IsSave() && !isBusy || change.State == wire.TransferState_TRANSFER_FAILED
	})
}
