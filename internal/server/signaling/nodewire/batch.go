package nodewire

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// BatchInterval is the period at which gateways forward, and leaders propose, what is deferrable.
// All nodes align it to the wall clock. Clock skew adds at most one interval of delay.
const BatchInterval = 50 * time.Millisecond

// IsDeferrable reports whether request, which may be nil, only adds saved ranges or finished freezes.
// Those are most of a cluster's writes, and share Raft rounds by waiting for a batch.
func IsDeferrable(request *wire.Request) bool {
	if freezes := request.GetRecordFreezes().GetFreezes(); freezes != nil {
		// An unfinished freeze must stay ahead of the leave that follows it.
		return !slices.ContainsFunc(freezes, (*wire.Freeze).GetUnfinished)
	}
	changes := request.GetChangeTransfers()
	return changes != nil && !slices.ContainsFunc(changes.Changes, func(change *wire.TransferChange) bool {
		return change.Offer != nil || change.State != 0
	})
}
