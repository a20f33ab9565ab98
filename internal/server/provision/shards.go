package provision

import (
	"fmt"

	"github.com/galewright/galewright/internal/server/daemon"
)

// shardsPerNode spreads leaders and replicas evenly, and keeps each shard well below its size limit.
const shardsPerNode = 2

// chooseShardCount gives a new cluster more than the default number of shards if it has the nodes for them. The
// keyring records the choice, because the count must stay the same when the cluster file gains or loses nodes.
func (t *topology) chooseShardCount(ring *keyring) {
	if count := shardsPerNode * len(t.Signaling.Nodes); ring.isNew && count > daemon.DefaultShardCount {
		ring.ShardCount = count
	}
}

func (n *node) setShardCount(ring *keyring) {
	if ring.ShardCount != 0 {
		n.setDefault("shards", fmt.Sprint(ring.ShardCount))
	}
}
