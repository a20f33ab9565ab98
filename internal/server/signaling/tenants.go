package signaling

import (
	"context"
	"slices"
	"sync"

	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tenant"
)

// ListLiveCallIDs returns the sessionindex.FormatCallKey of owner's calls that have a live session, and the IDs of its live sessions without a call.
// It omits those of a shard that does not answer, so that one shard's outage does not stop the tenant's other calls.
func (n *Node) ListLiveCallIDs(ctx context.Context, owner tenant.Name) []string {
	parts := make([][]string, n.config.ShardCount)
	var requests sync.WaitGroup
	for shard := range parts {
		requests.Go(func() {
			request := &nodewire.Call{Operation: nodewire.Operation_LIST_LIVE_CALL_IDS, Query: &nodewire.ListQuery{Tenant: string(owner)}}
			result, _ := n.callShard(ctx, replication.ShardID(shard), request)
			parts[shard] = result.GetLiveCallIds()
		})
	}
	requests.Wait()
	return slices.Concat(parts...)
}
