package signaling

import (
	"context"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication"
)

// ListOutboxes returns the committed, unacknowledged events of the shards that this node leads.
func (n *Node) ListOutboxes(ctx context.Context) (map[replication.ShardID]*registry.Outbox, error) {
	return readLeader(ctx, n, n.leader.CopyOutboxes)
}

// readLeader returns the result of read, which runs on the leader's goroutine.
func readLeader[Value any](ctx context.Context, n *Node, read func() Value) (value Value, err error) {
	result := make(chan Value, 1)
	if err := n.replication.Execute(func() { result <- read() }); err != nil {
		return value, err
	}
	select {
	case value = <-result:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// AcknowledgeEvents starts to delete events and does not wait. The caller repeats
// it for as long as [Node.ListOutboxes] returns them.
func (n *Node) AcknowledgeEvents(shard replication.ShardID, sortedSequences []uint64) {
	n.callLeader(func() { n.leader.AcknowledgeEvents(shard, sortedSequences) })
}
