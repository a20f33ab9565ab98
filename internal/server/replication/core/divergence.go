package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// A group that restarts without some of its commits begins a second history, and a disk of the first may return.
// Raft takes entries with equal term and index to be equal, so the second history must use other terms. They are
// higher, so that a replica of the first wins no election, finds the conflict, and replaces its log.

// forcedTermStep covers the elections of a lost history if the clock is not ahead of its terms. It is
// small, because the clock orders later restarts only once it has passed the term again, 10 s for each step.
const forcedTermStep = 10_000

// skipLostTerms returns a term of at least polledTerm that no lost history has exceeded. A loss may be undeclared,
// so every restart advances to the Unix time in milliseconds, rounded so that concurrent ones share an election.
func (c *Core) skipLostTerms(polledTerm uint64) uint64 {
	if c.config.AssumeDiskIntact {
		polledTerm += forcedTermStep
	}
	clockMs := max(c.readWallClockMs()-c.clock.clockError.Milliseconds(), 0)
	return max(polledTerm, uint64(clockMs-clockMs%time.Second.Milliseconds()))
}

// contradictsCommits reports whether a leader's append or snapshot conflicts with a committed entry.
// Raft would answer it with the commit index, and so acknowledge entries that it does not hold.
func (r *replica) contradictsCommits(message *raftpb.Message) bool {
	log, snapshot := r.group.log, message.GetSnapshot().GetMetadata()
	return log.ContradictsCommit(message.GetLogTerm(), message.GetIndex()) ||
		log.ContradictsCommit(snapshot.GetTerm(), snapshot.GetIndex()) ||
		slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool {
			return log.ContradictsCommit(entry.GetTerm(), entry.GetIndex())
		})
}

// stopDivergedReplica makes the next restart protocol replace the whole log.
// peer is the node that has shown the conflict, or 0 if a configuration has.
func (g *group) stopDivergedReplica(peer uint64) {
	g.logger.Error("the group has continued without commits that this replica holds, because other disks were "+
		"lost or rolled back; the replica discards its log and copies the group's",
		"peer", peer, "commit_index", g.log.GetCommitIndex())
	g.endLeadership(ErrNotLeader, ErrLeadershipLost)
	g.replica, g.restart, g.isDiverged = nil, nil, true
}

// topologyTermFormatVersion is the first format whose announcements carry the term of the topology.
const topologyTermFormatVersion = 4

// confirmTopology gives the topology in the leader's state machine the leader's term, so that it replaces any that a lost history brings later.
func (c *Core) confirmTopology() {
	g := c.getTopologyGroup()
	if g.leadership == nil || c.format.Version < topologyTermFormatVersion {
		return
	}
	machine, lineage := g.replica.machine.(*topologyMachine), g.replica.replicas.Lineage
	if c.topology.Version > machine.version && c.topology.Term < g.leadership.term {
		// A surviving disk had a version that the group's logs have lost. A refused proposal is repeated with the next call.
		surviving := c.topology.CloneVT()
		surviving.Term, surviving.Lineage = g.leadership.term, lineage
		_ = g.leadership.enqueueProposal(proposal{command: schema.Encode(surviving)})
	} else if machine.version > 0 &&
		(c.topology.Term != g.leadership.term || c.topology.Version != machine.version || c.topology.Lineage != lineage) {
		confirmed := &schema.Topology{}
		c.recordFailure(confirmed.UnmarshalVT(machine.encoded))
		confirmed.Term, confirmed.Lineage = g.leadership.term, lineage
		c.adoptTopology(confirmed)
	}
}

// isLostBefore reports whether a log whose last configuration is current has reached term without committed. Within one
// history, the leader of that term would have had the entry.
func isLostBefore(committed, current *schema.ReplicaSet, term uint64) bool {
	return current.Precedes(committed) && committed.Position.Term < term
}

// isOfLostHistory reports whether the local log contradicts replicas, which a peer takes for committed.
// A higher lineage prevails over the log, unless a forced start has discarded it.
func (g *group) isOfLostHistory(replicas *schema.ReplicaSet) bool {
	if !replicas.Supersedes(g.committedReplicas) {
		return false
	}
	if current := g.findLogReplicas(); replicas.Lineage <= current.GetLineage() {
		return isLostBefore(replicas, current, g.log.GetLastPosition().GetTerm())
	}
	return replicas.Lineage <= g.discardedLineage
}

// reportLostReplicas sends a configuration that claim contradicts to its leader, which then replaces it.
// A leader of an earlier release would adopt it.
func (g *group) reportLostReplicas(leader uint64, claim *schema.Leadership) {
	if isLostBefore(g.committedReplicas, claim.Replicas, claim.Term) &&
		g.core.getPeer(leader).maxFormatVersion >= topologyTermFormatVersion {
		g.sendCommittedReplicas(leader)
	}
}

func (g *group) sendCommittedReplicas(to uint64) {
	g.sendMessage(to, &schema.GroupMessage{Fence: &schema.Fence{CommittedReplicas: g.committedReplicas}})
}
