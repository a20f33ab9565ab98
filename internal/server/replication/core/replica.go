package core

import (
	"fmt"
	"io"
	stdlog "log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// replica drives the Raft instance and the state machine of one group.
type replica struct {
	group   *group
	raft    *raft.RawNode
	machine StateMachine
	// startOffset is the disk offset at which the result of the restart protocol is durable.
	startOffset uint64
	// hasInput makes the next Flush call processInput.
	hasInput bool
	election electionTimer
	// heartbeatCount counts the rounds of heartbeats that this replica has sent.
	heartbeatCount uint64
	// responseTerms holds the highest term in which each node has sent a vote or an acknowledgement.
	responseTerms map[uint64]uint64
	// followerForcedStartTerm is the highest forced_start_term that came with a vote or an acknowledgement.
	followerForcedStartTerm uint64

	// replicas is the configuration at the last applied entry.
	appliedIndex, appliedTerm uint64
	// precedingTerm is that of the last entry before those of appliedTerm, or 0 if a snapshot hides it.
	precedingTerm      uint64
	replicas           *schema.ReplicaSet
	bytesSinceSnapshot int

	// snapshotTimeout is zero unless a snapshot sent to a follower may be unanswered.
	snapshotTimeout, snapshotDeadline time.Duration
}

// silentLogger drops the library's log lines. Its assertions still panic.
var silentLogger = &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)}

func newReplica(g *group) (*replica, error) {
	c := g.core
	r := &replica{group: g, machine: &topologyMachine{core: c}, startOffset: g.log.GetOffset(), hasInput: true}
	r.responseTerms = map[uint64]uint64{}
	if g.isShard() {
		r.machine = c.config.NewStateMachine(ShardID(g.index))
	}
	err := r.restoreSnapshot()
	if err != nil {
		return nil, fmt.Errorf("replication: group %d: %w", g.index, err)
	}
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: c.id,
		// After an earlier replica of this process, the log still has entries that its snapshot covers.
		Applied: r.appliedIndex,
		// Only leaders are ticked, once per heartbeat. electionTimer replaces the
		// library's election timeout, whose randomness cannot be seeded.
		HeartbeatTick:             1,
		ElectionTick:              int(c.getQuorumTimeout() / heartbeatInterval),
		Storage:                   g.log,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxBatchBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    silentLogger,
	})
	if err != nil {
		return nil, err
	}
	r.resetElectionTimer()
	return r, nil
}

func (r *replica) isLeader() bool { return r.raft.BasicStatus().RaftState == raft.StateLeader }

func (r *replica) tick(isHeartbeat bool) {
	if r.election.state != raft.StateLeader {
		r.tickElectionTimer()
		return
	}
	l := r.group.leadership
	r.hasInput = r.hasInput || l != nil && (len(l.queued) > 0 || l.reads.isRoundDue(r.group.core.lastTick))
	if l != nil && l.updateIsolation() {
		isHeartbeat = true
		r.group.core.recordLatePacket()
	}
	if !isHeartbeat || !r.isLeader() {
		return
	}
	if l != nil {
		l.maintainGroup()
	}
	r.expireSnapshots()
	r.sendHeartbeats()
}

func (r *replica) messageReceived(from uint64, wrapped *schema.GroupMessage) {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(wrapped.Raft, message); err != nil || message.GetFrom() != from {
		r.group.logger.Warn("malformed Raft message", "peer", from, "error", err)
		return
	}
	kind := message.GetType()
	if r.group.core.writer.isBacklogged() && kind != raftpb.MsgHeartbeat && !raft.IsResponseMsg(kind) {
		return
	}
	if raft.IsResponseMsg(kind) && kind != raftpb.MsgPreVoteResp {
		r.responseTerms[from] = max(r.responseTerms[from], message.GetTerm())
		if !message.GetReject() {
			r.followerForcedStartTerm = max(r.followerForcedStartTerm, wrapped.ForcedStartTerm)
		}
	}
	switch kind {
	case raftpb.MsgPreVote:
		if r.isVotePending() {
			return
		}
		// A candidate's term is then at most one above a majority's, which the fence relies on.
		r.raiseTerm(message.GetTerm() - 1)
		r.preVoteRequested(message)
	case raftpb.MsgPreVoteResp:
		if !message.GetReject() {
			r.preVoteGranted(message)
			return
		}
	case raftpb.MsgAppResp:
		r.raiseTerm(message.GetTerm())
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if message.GetTerm() < r.group.log.GetCurrentTerm() {
			break
		}
		if r.contradictsCommits(message) {
			r.group.stopDivergedReplica(from)
			return
		}
		// A heartbeat commits only acknowledged entries, so a second process with this ID has acknowledged them.
		// Its generation is unknown if it or the leader runs a release before format 4.
		if kind == raftpb.MsgHeartbeat && message.GetCommit() > r.group.log.GetLastPosition().GetIndex() {
			r.group.stopSupersededReplica()
			return
		}
		r.leaderHeard(from, message.GetTerm())
	}
	r.step(message)
}

func (r *replica) step(message *raftpb.Message) { r.inputSubmitted(r.raft.Step(message)) }

// inputSubmitted takes the result of a call into Raft. Raft refuses only stale
// input, such as a response from a removed peer, which equals a lost message.
func (r *replica) inputSubmitted(err error) {
	r.hasInput = true
	if err != nil {
		r.group.logger.Debug("Raft ignored an input", "error", err)
	}
}

// raiseTerm makes the term at least term. A leader deposed by it campaigns at
// once, so that a fence costs one election rather than an election timeout.
func (r *replica) raiseTerm(term uint64) {
	if term <= r.group.log.GetCurrentTerm() || term <= r.raft.BasicStatus().GetTerm() {
		return
	}
	wasLeader := r.isLeader()
	r.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	if wasLeader {
		r.startCampaign()
	}
}

// processInput runs Raft until it has no more work.
func (r *replica) processInput() {
	g := r.group
	for g.core.failure == nil {
		r.hasInput = false
		if g.leadership != nil {
			g.leadership.submitRequests()
		}
		if !r.raft.HasReady() {
			return
		}
		if err := r.processReady(r.raft.Ready()); err != nil {
			g.core.recordFailure(fmt.Errorf("replication: group %d: %w", g.index, err))
		}
	}
}

func (r *replica) processReady(ready raft.Ready) error {
	if ready.SoftState != nil && ready.RaftState != r.election.state {
		r.election.state = ready.RaftState
		r.resetElectionTimer()
	}
	for _, message := range ready.Messages {
		var err error
		switch message.GetTo() {
		case raft.LocalAppendThread:
			err = r.appendToLog(message)
		case raft.LocalApplyThread:
			err = r.applyEntries(message)
		default:
			r.sendMessage(message)
		}
		if err != nil {
			return err
		}
	}
	r.group.updateLeadership()
	if l := r.group.leadership; l != nil {
		l.reads.completeReads(ready.ReadStates, r.appliedIndex)
	}
	return nil
}

// appendToLog updates the in-memory log at once, so that committed entries are
// applied without waiting for the local disk. Votes and acknowledgements,
// including the node's own, wait for the sync.
func (r *replica) appendToLog(message *raftpb.Message) error {
	log := r.group.log
	if message.Term != nil {
		log.SetTerm(message.GetTerm(), message.GetVote())
	}
	if message.Snapshot != nil {
		if err := log.InstallSnapshot(message.Snapshot.Data); err != nil {
			return err
		}
		if err := r.restoreSnapshot(); err != nil {
			return err
		}
	}
	log.Append(message.Entries, message.GetCommit())
	for _, response := range message.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			r.step(response)
			continue
		}
		r.responseQueued(response)
		r.group.core.writer.runWhenDurable(log, func() {
			r.responseReleased(response)
			r.sendMessage(response)
		})
	}
	return nil
}

func (r *replica) sendMessage(message *raftpb.Message) {
	g, c, to := r.group, r.group.core, message.GetTo()
	if to == c.id {
		r.step(message)
		return
	}
	if !raft.IsResponseMsg(message.GetType()) && g.lacksLineage() {
		return
	}
	// A response that was waiting for its sync must not carry the generation of a later replica.
	if g.replica != r || g.leadership.suppressesMessage(message) || g.leadership.isCommitNotice(message) {
		return
	}
	encoded, err := proto.Marshal(message)
	c.recordFailure(err)
	wrapped := &schema.GroupMessage{Group: g.index, Raft: encoded, Generations: g.log.GetGenerations()}
	if wrapped.Lineage = g.committedReplicas.GetLineage(); g.forcedStartTerm > wrapped.Lineage {
		wrapped.ForcedStartTerm = g.forcedStartTerm
	}
	if message.GetType() != raftpb.MsgSnap {
		c.outbox.addMessage(to, wrapped)
		return
	}
	c.outbox.addBulkMessage(to, wrapped)
	r.snapshotTimeout = doubleBulkTimeout(r.snapshotTimeout)
	r.snapshotDeadline = c.now + r.snapshotTimeout
}

// expireSnapshots reports unanswered snapshots as failed. Raft sends nothing
// to their recipients until then.
func (r *replica) expireSnapshots() {
	if r.snapshotTimeout == 0 || r.group.core.now < r.snapshotDeadline {
		return
	}
	expired := false
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateSnapshot {
			r.raft.ReportSnapshot(id, raft.SnapshotFailure)
			expired = true
		}
	})
	r.snapshotDeadline += r.snapshotTimeout
	if !expired {
		r.snapshotTimeout = 0
	}
}
