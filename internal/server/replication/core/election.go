package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// An election has two phases. The pre-vote starts at electionTimeout and changes no
// state, so a leader that was only stalled cancels it with its next message. The
// vote deposes that leader, and starts as late as failoverBudget permits. This file
// only delays or drops messages, which cannot affect Raft's safety.

// electionTimer decides when a replica that is not the leader campaigns.
type electionTimer struct {
	// state is Raft's state as of the latest Ready.
	state raft.StateType
	// elapsed is the time since the leader was heard, a vote was granted or state changed.
	elapsed, jitter time.Duration
	// grace postpones the campaign for another candidate. It is set once per
	// timeout, so that a candidate that cannot win blocks nobody.
	grace time.Duration
	// isCampaignDue is set by a pre-vote with a shorter log. Waiting for this replica's
	// rank instead could start its pre-vote just as the other's vote starts, and split it.
	isCampaignDue bool
	// backoff grows while votes take longer than the timeout, as on slow disks.
	backoff time.Duration
	// awaitsAnswer is false while the leader's heartbeats are all that the timer waits for.
	awaitsAnswer bool
	// votedAt is the running time of the latest vote, which was in votedTerm.
	votedAt   time.Duration
	votedTerm uint64

	lastLeader, lastLeaderTerm uint64
	// heardAt is the running time of lastLeader's latest message.
	heardAt time.Duration
	// lease is the remainder of leaderLease.
	lease time.Duration
	// budget is the remainder of failoverBudget. It is zero if lastLeader is not expected to return.
	budget time.Duration

	// heldGrants are the granted pre-votes that Raft has not been given yet.
	heldGrants []*raftpb.Message
	// quorumRoundTrip is the time in which they reached a majority, rounded up to a tick, or zero.
	quorumRoundTrip time.Duration
}

// isFirstElection reports that the replica has heard no leader since its start, so there is no slow one to wait for.
func (e *electionTimer) isFirstElection() bool {
	return e.lastLeader == 0 && e.state == raft.StateFollower
}

func (r *replica) resetElectionTimer() {
	e := &r.election
	e.elapsed, e.grace, e.isCampaignDue = 0, 0, false
	e.heldGrants, e.quorumRoundTrip, e.awaitsAnswer = nil, 0, true
	e.jitter = time.Duration(r.group.core.random.Int64N(int64(electionJitter)))
}

func (r *replica) leaderHeard(leader, term uint64) {
	e := &r.election
	r.recordHeartbeatGap()
	e.lastLeader, e.lastLeaderTerm = leader, term
	e.lease, e.budget, e.backoff = leaderLease, failoverBudget, 0
	r.resetElectionTimer()
	e.awaitsAnswer = false
}

func (r *replica) shortenLease(duration time.Duration) {
	e := &r.election
	if e.lease > 0 && e.lease <= duration {
		r.inputSubmitted(r.raft.ForgetLeader())
	}
	e.lease = max(e.lease-duration, 0)
}

// spendBudget charges one tick. Until the next heartbeat is due, any packet from the leader's
// node restores the budget, so an idle group tolerates as long a stall as a busy one.
func (r *replica) spendBudget() {
	c, e := r.group.core, &r.election
	if e.lease >= leaderLease-heartbeatInterval && c.now-c.getPeer(e.lastLeader).lastReceived <= TickInterval {
		e.budget = failoverBudget
	}
	e.budget = max(e.budget-c.tickDuration, 0)
}

// getBudget returns zero once a later term has deposed the last leader.
func (r *replica) getBudget() time.Duration {
	if r.group.log.GetCurrentTerm() > r.election.lastLeaderTerm {
		return 0
	}
	return r.election.budget
}

// responseQueued records a vote, for this replica or another, that waits for the disk.
func (r *replica) responseQueued(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() {
		r.election.votedAt, r.election.votedTerm = r.group.core.now, response.GetTerm()
	}
}

// isVotePending reports that the election in which this replica voted may still be waiting for slow disks.
// The replica then neither starts nor supports another, which would depose the winner before it is heard.
func (r *replica) isVotePending() bool {
	c, e := r.group.core, &r.election
	return e.votedTerm > e.lastLeaderTerm && e.votedTerm == r.group.log.GetCurrentTerm() &&
		c.now < e.votedAt+min(voteSyncCount*r.getQuorumSyncDuration(), maxVoteDuration)
}

// getQuorumSyncDuration returns the time in which a majority of voters can sync. It is 0 if that many are healthy or unheard.
func (r *replica) getQuorumSyncDuration() time.Duration {
	c := r.group.core
	var durations []time.Duration
	for _, id := range r.replicas.Voters {
		if id == c.id {
			durations = append(durations, c.writer.getSlowSyncDuration())
		} else if c.isHeard(id) {
			durations = append(durations, c.getPeer(id).slowSyncDuration)
		}
	}
	if !r.isMajority(len(durations)) {
		return 0
	}
	slices.Sort(durations)
	return durations[len(r.replicas.Voters)/2]
}

// responseReleased postpones the local campaign if response is a vote for another one.
func (r *replica) responseReleased(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() && response.GetTo() != r.group.core.id {
		r.resetElectionTimer()
	}
}

// preVoteRequested postpones the local campaign if the requester's should win. Of two
// concurrent pre-candidates with equal logs, the lower ID continues.
func (r *replica) preVoteRequested(request *raftpb.Message) {
	g, e := r.group, &r.election
	if e.lease > 0 || e.grace != 0 || request.GetTerm() <= g.log.GetCurrentTerm() ||
		!g.core.isReachable(request.GetFrom()) {
		return
	}
	order := (&schema.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}).Compare(g.log.GetLastPosition())
	if order > 0 || order == 0 && (e.state != raft.StatePreCandidate || request.GetFrom() < g.core.id) {
		e.grace = e.elapsed + r.getBudget() + campaignGrace + r.getRegionRoundTrip()
	}
	e.isCampaignDue = order < 0 && e.state == raft.StateFollower && g.core.acceptsLeadership()
}

func (r *replica) preVoteGranted(grant *raftpb.Message) {
	e, status := &r.election, r.raft.BasicStatus()
	// The library would count a grant from the campaign of an earlier term, and break
	// the bound on a candidate's term that the fence relies on.
	if status.RaftState != raft.StatePreCandidate || grant.GetTerm() != status.GetTerm()+1 ||
		slices.ContainsFunc(
			e.heldGrants, func(held *raftpb.Message) bool { return held.GetFrom() == grant.GetFrom() },
		) {
		return
	}
	e.heldGrants = append(e.heldGrants, grant)
	if e.quorumRoundTrip == 0 && r.isMajority(1+len(e.heldGrants)) {
		e.quorumRoundTrip = e.elapsed + max(r.group.core.tickDuration, TickInterval)
	}
	r.startVoteIfDue()
}

func (r *replica) isMajority(voterCount int) bool { return 2*voterCount > len(r.replicas.Voters) }

// startVoteIfDue completes a successful pre-vote once the rest of the failover needs the whole budget.
func (r *replica) startVoteIfDue() {
	c, e := r.group.core, &r.election
	if e.quorumRoundTrip == 0 || e.grace != 0 || r.getBudget() > failoverRoundTripCount*e.quorumRoundTrip {
		return
	}
	if e.lastLeader != c.id {
		c.counters.Elections++
	}
	for _, grant := range e.heldGrants {
		r.step(grant)
	}
	r.resetElectionTimer()
}

func (r *replica) tickElectionTimer() {
	c, e := r.group.core, &r.election
	e.elapsed += c.tickDuration
	r.spendBudget()
	r.shortenLease(c.tickDuration)
	r.startVoteIfDue()
	if r.isVotePending() {
		e.elapsed, e.isCampaignDue = 0, false
	}
	if !r.hasTimedOut() || !slices.Contains(r.replicas.Voters, c.id) || c.writer.isBacklogged() {
		return
	}
	if e.state == raft.StateCandidate {
		e.backoff = min(2*e.backoff+electionTimeout, maxElectionBackoff)
	}
	if e.state == raft.StatePreCandidate {
		r.announceConfiguration()
	}
	c.counters.ElectionTimeouts++
	r.startCampaign()
}

func (r *replica) hasTimedOut() bool {
	e := &r.election
	timeout := r.group.core.getElectionTimeout()
	if e.isFirstElection() {
		timeout = electionTimeout
	}
	timeout = max(timeout, e.grace) + e.jitter + e.backoff
	if e.awaitsAnswer {
		timeout += r.getRegionRoundTrip()
	}
	// The first comparison spares healthy groups the computation of the rank.
	return e.isCampaignDue || e.elapsed >= timeout && e.elapsed >= timeout+r.getRankDelay()
}

// getRankDelay returns how long this replica lets the voters before it campaign.
func (r *replica) getRankDelay() time.Duration {
	rank := r.getElectionRank()
	delay := time.Duration(rank) * electionStagger
	if rank > 0 && r.election.isFirstElection() {
		delay += firstElectionDelay
	}
	return delay
}

// getElectionTimeout assumes that the leader is short of CPU time if this process is.
func (c *Core) getElectionTimeout() time.Duration {
	return max(electionTimeout, heartbeatInterval+schedulingLagFactor*c.schedulingLag)
}

// getElectionRank returns the number of voters that should campaign before this one.
func (r *replica) getElectionRank() int {
	c := r.group.core
	rank := 0
	if !c.acceptsLeadership() {
		rank = len(r.replicas.Voters)
	}
	for _, id := range r.group.getSuccession() {
		if id == c.id {
			break
		}
		if id != r.election.lastLeader && slices.Contains(r.replicas.Voters, id) && c.mayCampaignFirst(id) {
			rank++
		}
	}
	return rank
}

func (r *replica) startCampaign() {
	r.resetElectionTimer()
	r.inputSubmitted(r.raft.Campaign())
}
