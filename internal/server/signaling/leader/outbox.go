package leader

import (
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// CopyOutboxes returns the outbox of each led shard.
func (l *Leader) CopyOutboxes() map[core.ShardID]*registry.Outbox {
	outboxes := map[core.ShardID]*registry.Outbox{}
	for led := range l.iterateLedShards {
		outboxes[led.id] = led.registry.CopyOutbox()
	}
	return outboxes
}

// AcknowledgeEvents proposes to delete events from a shard's outbox, if this node leads the shard.
func (l *Leader) AcknowledgeEvents(id core.ShardID, sortedSequences []uint64) {
	if led := l.replicas[id].led; led != nil {
		led.proposeCommand(&registry.Command{AcknowledgedEvents: sortedSequences}, func(registry.Result, error) {})
	}
}
