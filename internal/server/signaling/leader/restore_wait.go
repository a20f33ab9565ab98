package leader

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// A new cluster does not know whether a restore will follow, so it cannot yet tell a peer that its session is gone. A
// restore needs a cluster without sessions: the first session that no restore has created settles that for all shards.

const (
	// restoreRetryAfter is the least retry-after of a peer whose session may be in a backup; the greatest is twice as long.
	restoreRetryAfter = time.Second
	// restoreQueryInterval separates a node's queries to the other leaders.
	restoreQueryInterval = restoreRetryAfter / 2
	restoreWaitMessage   = "the cluster is new, and awaits the restore of a backup or its first session"
)

// hasHeldSessions relies on the shard clock, which advances only while there are sessions.
func (s *shard) hasHeldSessions() bool {
	packedCount, _ := s.registry.MeasurePackedSessions()
	return s.registry.GetClockMs() > 0 || len(s.sessions)+packedCount > 0
}

// mayAwaitRestore reports whether a restore can still add sessions to the shard.
func (s *shard) mayAwaitRestore() bool {
	_, isRestored := s.registry.GetRestoreProgress()
	return !isRestored && !s.hasHeldSessions() && !s.leader.isRestoreImpossible && !s.leader.leadsUsedShard()
}

// leadsUsedShard ignores restored shards, because a restore fills one shard after another.
func (l *Leader) leadsUsedShard() bool {
	for led := range l.iterateLedShards {
		if _, isRestored := led.registry.GetRestoreProgress(); !isRestored && led.hasHeldSessions() {
			return true
		}
	}
	return false
}

// refuseUntilRestore makes the peer of socket retry, and asks the other leaders before it does.
func (s *shard) refuseUntilRestore(socket socketAddress) {
	delayMs := nodewire.ToMilliseconds(restoreRetryAfter)
	s.deliver(socket, &nodewire.Delivery{Message: &wire.ServerMessage{Error: &wire.SocketError{
		Code: wire.ErrorCode_NODE_OVERLOADED, Message: restoreWaitMessage, RetryAfterMs: delayMs + uint32(socket.id)%delayMs,
	}}})
	l, now := s.leader, s.config.Clock.Now()
	if now.Sub(l.restoreQueriedAt) < restoreQueryInterval {
		return
	}
	l.restoreQueriedAt = now
	var asked []core.NodeID
	for _, replica := range l.replicas {
		if replica.led == nil && !slices.Contains(asked, replica.leaderID) {
			asked = append(asked, replica.leaderID)
			(&nodewire.LeaderMessage{AsksAboutRestore: true}).Send(l.config.Network, replica.leaderID)
		}
	}
}

func (l *Leader) handleRestoreQuery(from core.NodeID, message *nodewire.LeaderMessage) {
	l.isRestoreImpossible = l.isRestoreImpossible || message.IsRestoreImpossible
	if message.AsksAboutRestore && l.leadsUsedShard() {
		(&nodewire.LeaderMessage{IsRestoreImpossible: true}).Send(l.config.Network, from)
	}
}
