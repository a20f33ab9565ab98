package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// electionTimer decides when a replica that is not the leader campaigns.
type electionTimer struct {
	// state is Raft's state as of the latest Ready.
	state raft.StateType
	// elapsed is the time since the leader was heard, a vote was granted or state changed.
	elapsed, jitter time.Duration
	// grace postpones the campaign for another candidate. It is set once per
	// timeout, so that a candidate that cannot win blocks nobody.
	grace time.Duration
	// backoff grows while votes take longer than the timeout, as on slow disks.
	backoff    time.Duration
	lastLeader uint64
}

func (r *replica) resetElectionTimer() {
	e := &r.election
	e.elapsed, e.grace = 0, 0
	e.jitter = time.Duration(r.group.core.random.Int64N(int64(electionJitter)))
}

func (r *replica) leaderHeard(leader uint64) {
	r.election.lastLeader, r.election.backoff = leader, 0
	r.resetElectionTimer()
}

// responseReleased postpones the local campaign if response supports another one.
func (r *replica) responseReleased(response *raftpb.Message) {
	if response.GetReject() || response.GetTo() == r.group.core.id {
		return
	}
	if kind := response.GetType(); kind == raftpb.MsgVoteResp {
		r.resetElectionTimer()
	} else if kind == raftpb.MsgPreVoteResp && r.election.grace == 0 {
		r.election.grace = r.election.elapsed + campaignGrace
	}
}

func (r *replica) tickElectionTimer() {
	c, e := r.group.core, &r.election
	e.elapsed += TickInterval
	if e.elapsed == leaderLease {
		r.inputSubmitted(r.raft.ForgetLeader())
	}
	if e.elapsed < max(electionTimeout, e.grace) || !slices.Contains(r.replicas.Voters, c.id) {
		return
	}
	// If this process is short of CPU time, the leader probably is too.
	timeout := max(electionTimeout, heartbeatInterval+schedulingLagFactor*c.schedulingLag)
	extension := e.jitter + e.backoff + time.Duration(r.getElectionRank())*electionStagger
	if e.elapsed < timeout+extension || c.writer.isBacklogged() {
		return
	}
	if e.state == raft.StateCandidate {
		e.backoff = min(2*e.backoff+electionTimeout, maxElectionBackoff)
	}
	c.counters.ElectionTimeouts++
	r.startCampaign()
}

// getElectionRank returns the number of voters that should campaign before this one.
func (r *replica) getElectionRank() int {
	c := r.group.core
	rank := 0
	if !c.acceptsLeadership() {
		rank = len(r.replicas.Voters)
	}
	for _, id := range r.group.getPlacement() {
		if id == c.id {
			break
		}
		if id != r.election.lastLeader && c.isHeard(id) {
			rank++
		}
	}
	return rank
}

func (r *replica) startCampaign() {
	r.resetElectionTimer()
	r.inputSubmitted(r.raft.Campaign())
}
