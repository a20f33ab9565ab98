package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A congested network or a stolen CPU delays heartbeats by more than an election timeout. An election then
// replaces a working leader, and the state that every gateway resends to its successor adds to the congestion.

const (
	// congestionSlowdown stretches failoverBudget beyond two TCP retransmissions.
	congestionSlowdown = 4
	// congestionHold is how long one late heartbeat shows congestion.
	congestionHold = 10 * time.Second
)

// congestion needs both signs, so that neither load alone nor a paused leader alone slows a failover.
type congestion struct {
	isLoaded bool
	// lateUntil is congestionHold after a leader, or a leader's majority, last ended a silence of leaderLease.
	lateUntil time.Duration
}

// SetLoaded reports whether the node is saturated or overloaded. If heartbeats are late too, its election timers run slower.
func (c *Core) SetLoaded(isLoaded bool) { c.congestion.isLoaded = isLoaded }

func (c *Core) isCongested() bool { return c.congestion.isLoaded && c.now < c.congestion.lateUntil }

func (c *Core) recordLatePacket() { c.congestion.lateUntil = c.now + congestionHold }

// getTickDuration returns what a tick after elapsed adds to the election timers. maxTickDuration applies
// last: it already slows the timers of a starved node, and both factors would leave a shard without a leader for a minute.
func (c *Core) getTickDuration(elapsed time.Duration) time.Duration {
	if c.isCongested() {
		elapsed /= congestionSlowdown
	}
	return min(elapsed, maxTickDuration)
}

// getQuorumSlowdown returns the factor by which a leader stretches its quorum timeout. It waits for its
// followers as long as they wait for it, since stepping down earlier would only leave the group without a leader.
func (r *replica) getQuorumSlowdown() uint64 {
	c, l := r.group.core, r.group.leadership
	if l != nil && l.isIsolated && c.isCongested() {
		return congestionSlowdown
	}
	return uint64(1 + c.getElectionTimeout()/c.getQuorumTimeout())
}

// sendHeartbeats also advances the quorum timer, which Raft counts in heartbeats.
func (r *replica) sendHeartbeats() {
	if r.heartbeatCount++; r.heartbeatCount%r.getQuorumSlowdown() == 0 {
		r.raft.Tick()
		r.hasInput = true
		return
	}
	// Raft accepts a local message only from a local sender.
	r.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}

// recordHeartbeatGap precedes the update of the election timer for a message of any leader. The
// previous one was only late if its node has been heard after a silence, even if that has deposed it.
func (r *replica) recordHeartbeatGap() {
	c, e := r.group.core, &r.election
	if e.lastLeader != 0 && e.lastLeader != c.id && c.getPeer(e.lastLeader).lastReceived-e.heardAt >= leaderLease {
		c.recordLatePacket()
	}
	e.heardAt = c.now
}
