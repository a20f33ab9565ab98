package signaling

import (
	"context"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication"
)

// ListOutboxes returns the committed, unacknowledged events of the shards that this node leads.
func (n *Node) ListOutboxes(ctx context.Context) (map[replication.ShardID]*registry.Outbox, error) {
	result := make(chan map[replication.ShardID]*registry.Outbox, 1)
	if err := n.replication.Execute(func() { result <- n.leader.CopyOutboxes() }); err != nil {
		return nil, err
	}
	select {
	case outboxes := <-result:
		return outboxes, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// AcknowledgeEvents starts to delete events and does not wait. The caller repeats
// it for as long as [Node.ListOutboxes] returns them.
func (n *Node) AcknowledgeEvents(shard replication.ShardID, sortedSequences []uint64) {
	n.callLeader(func() { n.leader.AcknowledgeEvents(shard, sortedSequences) })
}
