package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// The nodes that a forced start left out may be a quorum of their own configuration, and then reach later terms. So a
// leader commits a configuration with a higher lineage before any command that relies on a forced replica. A committed
// lineage outranks every term: a log without it lags or belongs to a lost history, and is never led or copied.

// lineageFormatVersion is the first format whose configurations have a lineage.
const lineageFormatVersion = 4

// beginLineage makes the leader record the forced start of the local replica, whose fence had term.
func (g *group) beginLineage(term, discardedLineage uint64) {
	g.forcedStartTerm, g.discardedLineage = term, discardedLineage
	if g.lacksLineage() && g.committedReplicas.Lineage == discardedLineage {
		g.committedReplicas = g.log.FindLastReplicas(g.log.GetCommitIndex())
	}
}

// recordForcedStart proposes a new lineage if one is due, and reports whether the applied one covers every known forced start.
func (l *leadership) recordForcedStart() (isRecorded bool) {
	g, r := l.group, l.group.replica
	forcedStartTerm := max(g.forcedStartTerm, r.followerForcedStartTerm)
	if forcedStartTerm <= r.replicas.Lineage || g.core.format.Version < lineageFormatVersion {
		return true
	}
	if status := r.raft.BasicStatus(); !l.isChangePending && status.RaftState == raft.StateLeader && status.GetTerm() == l.term &&
		l.submitRollbackCommand() {
		next := r.replicas.CloneVT()
		next.Lineage = l.term
		l.isChangePending = r.raft.ProposeConfChange(newChange(next, raftpb.ConfChangeUpdateNode, raft.None)) == nil
	}
	return false
}

// submitRollbackCommand returns false if Raft refuses the command.
func (l *leadership) submitRollbackCommand() bool {
	g := l.group
	if !g.isShard() || g.core.config.NewRollbackCommand == nil {
		return true
	}
	command := g.core.config.NewRollbackCommand(ShardID(g.index))
	if g.replica.raft.Propose(schema.Encode(&schema.Batch{Commands: [][]byte{command}})) != nil {
		return false
	}
	l.batches = append(l.batches, []proposal{{command: command}})
	return true
}

func (g *group) hasLineage(replicas *schema.ReplicaSet) bool {
	return replicas.GetLineage() >= g.committedReplicas.GetLineage()
}

// lacksLineage reports whether the local log has a lower lineage than the committed one.
func (g *group) lacksLineage() bool {
	// The snapshot spares the search of the log.
	return !g.hasLineage(g.log.GetSnapshot().GetReplicas()) && !g.hasLineage(g.findLogReplicas())
}

// isBetterLog orders the logs of two replies. A lineage that is not known to be committed gives no precedence.
func (g *group) isBetterLog(reply, other *schema.FenceReply) bool {
	if hasLineage := g.hasLineage(reply.LogReplicas); hasLineage != g.hasLineage(other.LogReplicas) {
		return hasLineage
	}
	return reply.Last.Compare(other.Last) > 0
}

// acceptLineage reports whether lineage, that of a message from node from, is not superseded. Otherwise it tells the sender.
func (g *group) acceptLineage(from, lineage uint64) bool {
	if lineage >= g.committedReplicas.GetLineage() {
		return true
	}
	g.sendCommittedReplicas(from)
	return false
}

// sendLineages tells the ignored process of node id at address of each forced start. It may be a lost node whose ID
// has been replaced, and all other messages go to the replacement. The generations keep it from resuming after a restart.
func (c *Core) sendLineages(id uint64, address string) {
	p := c.getPeer(id)
	if address == "" || address == p.lineageAddress && c.now < p.nextLineagePush {
		return
	}
	p.lineageAddress, p.nextLineagePush = address, c.now+retryInterval
	var messages []*schema.GroupMessage
	for _, g := range c.groups {
		if g.committedReplicas.GetLineage() != 0 {
			messages = append(messages, &schema.GroupMessage{
				Group: g.index, Generations: g.log.GetGenerations(), Fence: &schema.Fence{CommittedReplicas: g.committedReplicas},
			})
		}
	}
	if len(messages) > 0 {
		c.outbox.addBulkPacket(id, address, messages...)
	}
}

// leaveEarlierLineage follows a rise of the committed lineage.
func (g *group) leaveEarlierLineage() {
	if g.lacksLineage() {
		g.endLeadership(ErrNotLeader, ErrLeadershipLost)
	}
	if g.leadership == nil {
		// The claims of the new lineage may have lower terms.
		g.setLeader(0, 0)
	}
	if g.restart != nil && g.restart.phase != phaseCopy {
		// Replies from before the rise would make the lineage appear to have no log.
		g.restart = nil
	}
	g.stopIfOfLostLineage()
}

// stopIfOfLostLineage stops a replica whose log lacks the committed lineage although it extends beyond its beginning.
func (g *group) stopIfOfLostLineage() {
	if g.isDiverged || !g.lacksLineage() {
		return
	}
	committed, last := g.committedReplicas, g.log.GetLastPosition()
	if last.GetTerm() > committed.Lineage || last.Compare(committed.Position) >= 0 {
		g.stopDivergedReplica(0)
	}
}
