package leader

import (
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// confirmLostSocket tells gateway to keep the capacity of a closed socket, if a joined session still waits for that peer.
func (s *shard) confirmLostSocket(gateway core.NodeID, identity *nodewire.Socket) {
	session := s.sessions[identity.SessionId]
	if session == nil || session.state.Grant.Epoch == 0 || session.state.HasEnded() || session.status == wire.Status_ABSENT {
		return
	}
	lost := session.getPeer(identity.Role)
	// The gateways of the peer's earlier sockets ask too. Only that of the last one keeps capacity.
	if session.state.IsCurrentInstance(identity.Role, identity.Instance.GetId()) && !lost.socket.isOpen() &&
		identity.Sequence >= lost.awaitedSequence {
		lost.awaitedSequence = identity.Sequence
		s.deliver(socketAddress{gateway, identity.Id}, &nodewire.Delivery{AwaitedSocket: identity})
	}
}

// GetSocketDemand returns the sockets that the led shards' sessions have or await, and the number of shards that are fully counted.
func (l *Leader) GetSocketDemand() (demand uint64, shardCount int) {
	for led := range l.iterateLedShards {
		counts := &led.statusCounts
		joinedCount := counts[wire.Status_HEALTHY] + counts[wire.Status_PAUSED] + counts[wire.Status_RECOVERING] + counts[wire.Status_DEGRADED]
		if demand += max(uint64(len(roles))*joinedCount, uint64(len(led.sockets))); led.loader == nil {
			shardCount++
		}
	}
	return demand, shardCount
}

// demandSkewFactor is how far the demand of all shards may exceed that of the led ones, for each shard.
const demandSkewFactor = 8

// mayReachSocketLimit extrapolates from the led shards, so that a starting gateway delays no session of a cluster far below limit.
func (l *Leader) mayReachSocketLimit(limit uint64) bool {
	if limit == 0 {
		return false
	}
	demand, shardCount := l.GetSocketDemand()
	return demandSkewFactor*demand*uint64(l.config.ShardCount) >= limit*uint64(shardCount)
}
