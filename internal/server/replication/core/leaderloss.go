package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// This file detects the loss of a leader from evidence other than its silence: a
// closed connection, or a leader that sends but receives nothing.

// ConnectionClosed reports that the connection which carried the packets of node from
// has ended, as it does when that process exits. A report at one follower deposes no
// leader, because the others still refuse pre-votes.
func (c *Core) ConnectionClosed(from NodeID) {
	for _, g := range c.groups {
		if r := g.replica; g.isFollowerOf(uint64(from)) {
			r.shortenLease(leaderLease)
			r.election.elapsed = max(r.election.elapsed, c.getElectionTimeout()-disconnectDelay)
			r.election.budget = 0
		}
	}
}

func (g *group) isFollowerOf(leader uint64) bool {
	if g.replica == nil {
		return false
	}
	e := &g.replica.election
	return e.state == raft.StateFollower && e.lastLeader == leader && e.lastLeaderTerm == g.log.GetCurrentTerm()
}

// leaderIsolated continues as if the leader had been silent since it last heard a majority.
func (r *replica) leaderIsolated() {
	if r.group.core.isCongested() {
		return
	}
	e := &r.election
	e.elapsed = max(e.elapsed, isolationSilence)
	e.lease, e.budget = min(e.lease, isolationLease), min(e.budget, failoverBudget-isolationSilence)
}

// updateIsolation sets isIsolated from the packets of the last leaderLease, and reports whether an isolation has ended.
func (l *leadership) updateIsolation() (hasEnded bool) {
	c, r := l.group.core, l.group.replica
	heardCount := 0
	for _, id := range r.replicas.Voters {
		if id == c.id || c.now-c.getPeer(id).lastReceived < leaderLease {
			heardCount++
		}
	}
	wasIsolated := l.isIsolated
	l.isIsolated = !r.isMajority(heardCount)
	c.announcementDue = c.announcementDue || l.isIsolated && !wasIsolated
	return wasIsolated && !l.isIsolated
}

// suppressesMessage reports whether message would reset a follower's election timer
// although this leader cannot commit. l may be nil.
func (l *leadership) suppressesMessage(message *raftpb.Message) bool {
	return l != nil && l.isIsolated && (message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat)
}
