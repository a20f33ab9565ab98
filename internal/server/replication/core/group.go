package core

import (
	"log/slog"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// group is what a node knows about one Raft group, whether or not it holds a replica.
type group struct {
	core   *Core
	index  uint32
	logger *slog.Logger
	log    *raftlog.Log
	// committedReplicas is the newest configuration known to be committed. It is nil
	// until the node has evidence that the group ever had a leader.
	committedReplicas *schema.ReplicaSet

	// At most one of restart and replica is set. leadership requires replica.
	restart    *restart
	replica    *replica
	leadership *leadership
	// ledTerm is that of the newest leadership of this process, or 0.
	ledTerm uint64
	// generation is that of restart or replica, or 0 during the poll of the restart protocol.
	generation uint64
	// isDiverged is set while the log has commits that are not in the group's history.
	isDiverged bool
	// lostReplicas is the latest configuration of a lost history that a peer has sent, or nil.
	lostReplicas *schema.ReplicaSet
	// forcedStartTerm is the fence term of this process's latest forced start of a replica, or 0.
	forcedStartTerm uint64
	// discardedLineage is a committed lineage of which that start found no log, or 0.
	discardedLineage uint64

	// leader is the node that last claimed to lead, in leaderTerm, or zero.
	leader, leaderTerm uint64
	// nextBalance is the earliest time of a leadership transfer for balance.
	nextBalance time.Duration
	bounces     bounceBackoff
}

func newGroup(c *Core, index uint32) *group {
	g := &group{core: c, index: index, logger: c.config.Logger.With("group", index), log: c.config.Disk.GetLog(index)}
	// The first write makes this disk the current one, so it must also end the right to resume from it.
	if !c.config.IsDiskCurrent && g.log.GetStartedGeneration() != 0 {
		g.log.SetStartedGeneration(0)
	}
	g.committedReplicas = g.log.GetTombstone()
	if g.log.GetCommitIndex() > genesisIndex {
		g.advanceCommittedReplicas(g.log.FindLastReplicas(g.log.GetCommitIndex()))
	}
	return g
}

func (g *group) isShard() bool { return int(g.index) < g.core.config.ShardCount }

// getPlacement returns the nodes assigned to the group, the preferred leader first.
func (g *group) getPlacement() []uint64 { return g.core.topology.Placements[g.index].Nodes }

func (g *group) tick(isHeartbeat bool) {
	if g.leader != 0 && !g.core.isHeard(g.leader) {
		g.setLeader(0, g.leaderTerm)
	}
	g.stopIfOfLostLineage()
	switch {
	case g.replica != nil:
		g.replica.tick(isHeartbeat)
	case !g.needsReplica():
		g.restart = nil
	case g.restart == nil:
		g.beginRestart()
	default:
		g.restart.tick()
	}
}

func (g *group) needsReplica() bool {
	if !g.log.IsEmpty() {
		return true
	}
	if g.committedReplicas != nil {
		return g.committedReplicas.Includes(g.core.id)
	}
	return slices.Contains(g.getPlacement(), g.core.id)
}

func (g *group) receive(from uint64, message *schema.GroupMessage) {
	g.learnGenerations(message.Generations)
	switch {
	case message.Fence != nil:
		g.fenceReceived(from, message.Fence)
	case message.CopyRequest != nil:
		g.copyRequestReceived(from, message.CopyRequest)
	case message.FenceReply != nil && g.restart != nil:
		g.restart.fenceReplyReceived(from, message.FenceReply)
	case message.LogCopy != nil && g.restart != nil:
		g.restart.logCopyReceived(message.LogCopy)
	case message.Raft != nil && g.acceptLineage(from, message.Lineage) &&
		g.replica != nil && g.acceptGeneration(from, message.Generations):
		g.replica.messageReceived(from, message)
	}
}

func (g *group) advanceCommittedReplicas(replicas *schema.ReplicaSet) {
	if !replicas.Supersedes(g.committedReplicas) {
		return
	}
	isNewLineage := replicas.Lineage > g.committedReplicas.GetLineage()
	if g.committedReplicas = replicas; isNewLineage {
		g.leaveEarlierLineage()
	}
}

// learnCommittedReplicas records a peer's committed configuration. If that excludes
// this node and the disk holds no newer one, it becomes the group's tombstone.
func (g *group) learnCommittedReplicas(replicas *schema.ReplicaSet) {
	if g.isOfLostHistory(replicas) {
		g.lostReplicas = replicas
	} else {
		g.adoptCommittedReplicas(replicas)
	}
}

// learnClaimedReplicas believes a leader of the same lineage whose term is above the whole log. It may have committed
// an entry that the leader of the log's last, uncommitted entries lacked, which otherwise looks like a lost history.
func (g *group) learnClaimedReplicas(claim *schema.Leadership) {
	if claim.Term > g.log.GetLastPosition().GetTerm() && claim.Replicas.GetLineage() == g.findLogReplicas().GetLineage() {
		g.adoptCommittedReplicas(claim.Replicas)
	} else {
		g.learnCommittedReplicas(claim.Replicas)
	}
}

func (g *group) adoptCommittedReplicas(replicas *schema.ReplicaSet) {
	g.advanceCommittedReplicas(replicas)
	if replicas.Includes(g.core.id) || !replicas.Supersedes(g.log.GetTombstone()) || g.committedReplicas.Supersedes(replicas) {
		return
	}
	g.updateLog()
	if replicas.Precedes(g.findLogReplicas()) && !g.lacksLineage() {
		return
	}
	if !g.log.IsEmpty() {
		g.logger.Info("replica removed")
	}
	g.endLeadership(ErrNotLeader, ErrLeadershipLost)
	g.replica, g.restart, g.isDiverged = nil, nil, false
	g.log.Delete(replicas)
}

// findLogReplicas returns the last configuration in the log, committed or not.
func (g *group) findLogReplicas() *schema.ReplicaSet {
	return g.log.FindLastReplicas(g.log.GetLastPosition().GetIndex())
}

// updateLog makes the log reflect every message that Raft has handled.
func (g *group) updateLog() {
	if g.replica != nil {
		g.replica.processInput()
	}
}

func (g *group) setLeader(leader, term uint64) {
	if leader == g.leader && term == g.leaderTerm {
		return
	}
	g.leader, g.leaderTerm = leader, term
	if notify := g.core.config.OnLeaderChange; notify != nil && g.isShard() {
		notify(ShardID(g.index), NodeID(leader))
	}
}
