package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// leadership holds the requests of one term in which this node leads a group. It
// begins when the term's first entry is applied.
type leadership struct {
	group *group
	term  uint64

	queued      []proposal
	queuedBytes int
	// batches holds the proposals of each uncommitted entry, in log order.
	batches [][]proposal
	// submittedAt is the running time of the newest batch.
	submittedAt time.Duration

	reads readQueue

	// isIsolated is set while no majority is heard. The leader then announces that and
	// is otherwise silent, so that its followers replace it as they do a stalled one.
	isIsolated bool

	isChangePending bool
	// previousCommit is the commit index one heartbeat ago.
	previousCommit uint64
	// earlierCommits precede previousCommit.
	earlierCommits commitHistory
	// reportedRemoval is the latest leaving voter whose wait was logged, or zero.
	reportedRemoval uint64
}

type proposal struct {
	command []byte
	done    func(result any, err error)
}

// Propose replicates command in shard, which this node must lead. If it returns
// nil, done (unless nil) is called exactly once during a later call into the
// node, with the result of [StateMachine.Apply] or an error. The proposals of one
// term are applied in the order of submission. command must not be modified afterwards.
func (c *Core) Propose(shard ShardID, command []byte, done func(result any, err error)) error {
	if len(command) > MaxCommandBytes {
		return ErrCommandTooLarge
	}
	l := c.findLeadership(shard)
	if l == nil {
		return ErrNotLeader
	}
	return l.enqueueProposal(proposal{command, done})
}

// ReadIndex confirms with a majority that this node still leads shard. If it
// returns nil, done is called exactly once during a later call into the node. At
// done(nil), the state machine includes every command committed before ReadIndex.
func (c *Core) ReadIndex(shard ShardID, done func(error)) error {
	l := c.findLeadership(shard)
	if l == nil {
		return ErrNotLeader
	}
	if len(l.reads.queued) >= maxQueuedReads {
		return ErrOverloaded
	}
	l.reads.queued = append(l.reads.queued, done)
	l.group.replica.hasInput = true
	return nil
}

func (c *Core) findLeadership(shard ShardID) *leadership {
	if int(shard) >= c.config.ShardCount {
		return nil
	}
	return c.groups[shard].leadership
}

func (l *leadership) enqueueProposal(p proposal) error {
	if l.queuedBytes >= maxQueuedBytes || l.group.core.writer.isBacklogged() {
		return ErrOverloaded
	}
	l.queued = append(l.queued, p)
	l.queuedBytes += len(p.command) + overheadBytes
	l.group.replica.hasInput = true
	return nil
}

// submitRequests passes queued reads and proposals to Raft.
func (l *leadership) submitRequests() {
	isLineageCurrent := l.recordForcedStart()
	canRead := l.reads.isRoundDue(l.group.core.lastTick)
	canPropose := isLineageCurrent && len(l.queued) > 0 && len(l.batches) < l.getBatchLimit() &&
		(len(l.batches) < immediateBatchCount || l.submittedAt < l.group.core.now)
	if !canRead && !canPropose {
		return
	}
	node := l.group.replica.raft
	status := node.BasicStatus()
	if status.RaftState != raft.StateLeader || status.GetTerm() != l.term {
		return
	}
	if canRead {
		node.ReadIndex(l.reads.startRound(l.group.core.lastTick))
	}
	if canPropose && status.LeadTransferee == raft.None {
		l.submitBatch()
	}
}

func (l *leadership) submitBatch() {
	var batch schema.Batch
	count, batchBytes := 0, 0
	for ; count < len(l.queued) && batchBytes < maxBatchBytes; count++ {
		batch.Commands = append(batch.Commands, l.queued[count].command)
		batchBytes += len(l.queued[count].command) + overheadBytes
	}
	if l.group.replica.raft.Propose(schema.Encode(&batch)) == nil {
		l.batches, l.submittedAt = append(l.batches, l.queued[:count:count]), l.group.core.now
		l.queued, l.queuedBytes = l.queued[count:], l.queuedBytes-batchBytes
	}
}

// isCommitNotice reports whether message only tells a follower of a new commit index. Such messages and their
// answers would be half of a round, and the next append or heartbeat has the index too. An empty append that
// probes for lost entries differs: its follower is behind, or the index has not changed since the heartbeat.
// l may be nil.
func (l *leadership) isCommitNotice(message *raftpb.Message) bool {
	return l != nil && !l.isChangePending && message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 &&
		message.GetIndex() >= message.GetCommit() && message.GetCommit() > l.previousCommit
}

func (l *leadership) takeOldestBatch() []proposal {
	batch := l.batches[0]
	l.batches[0], l.batches = nil, l.batches[1:]
	return batch
}

// updateLeadership begins or ends the leadership according to Raft's state.
func (g *group) updateLeadership() {
	term := g.log.GetCurrentTerm()
	isLeader := g.replica.election.state == raft.StateLeader && g.replica.appliedTerm == term && !g.lacksLineage()
	if g.leadership != nil && (!isLeader || g.leadership.term != term) {
		g.endLeadership(ErrNotLeader, ErrLeadershipLost)
	}
	if g.leadership == nil && isLeader {
		g.leadership = &leadership{group: g, term: term, previousCommit: g.log.GetCommitIndex()}
		g.replica.leaderHeard(g.core.id, term)
		g.core.counters.LeadershipGains++
		if notify := g.core.config.OnReelection; notify != nil && g.isShard() && g.ledTerm != 0 && g.ledTerm == g.replica.precedingTerm {
			notify(ShardID(g.index))
		}
		g.ledTerm = term
		g.bounces.recordGain(g.core.now)
		g.leadershipChanged(term, true)
		g.setLeader(g.core.id, term)
	}
}

// endLeadership fails the proposals that are in the log with uncertainty, and all other requests with refusal.
func (g *group) endLeadership(refusal, uncertainty error) {
	l := g.leadership
	if l == nil {
		return
	}
	g.leadership = nil
	g.setLeader(0, l.term)
	g.leadershipChanged(l.term, false)
	for _, batch := range l.batches {
		failProposals(batch, uncertainty)
	}
	failProposals(l.queued, refusal)
	l.reads.failReads(refusal)
}

func failProposals(proposals []proposal, err error) {
	for _, p := range proposals {
		if p.done != nil {
			p.done(nil, err)
		}
	}
}

func (g *group) leadershipChanged(term uint64, isLeader bool) {
	g.logger.Info(
		"leadership changed", "term", term, "is_leader", isLeader, "scheduling_lag_ms",
		g.core.schedulingLag.Milliseconds(),
	)
	g.core.announcementDue = true
	if notify := g.core.config.OnLeadership; notify != nil && g.isShard() {
		notify(ShardID(g.index), term, isLeader)
	}
}
