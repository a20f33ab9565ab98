package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// maintainGroup takes the next step, if any, that moves the group's leader and
// replicas towards its placement.
func (l *leadership) maintainGroup() {
	r := l.group.replica
	var upToDate []uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.RecentActive && progress.State == tracker.StateReplicate && progress.Match >= l.getExpectedMatch(id) {
			upToDate = append(upToDate, id)
		}
	})
	l.earlierCommits.recordIndex(l.previousCommit)
	l.previousCommit = l.group.log.GetCommitIndex()
	status := r.raft.BasicStatus()
	if l.isChangePending || status.LeadTransferee != raft.None || status.GetTerm() != l.term {
		return
	}
	if successor := l.chooseSuccessor(upToDate); successor != 0 {
		l.group.nextBalance = l.group.core.now + balanceRetryInterval
		r.raft.TransferLeader(successor)
	} else if change := l.planChange(upToDate); change != nil {
		l.isChangePending = r.raft.ProposeConfChange(change) == nil
	}
}

// chooseSuccessor returns the voter that should take over now, or zero.
func (l *leadership) chooseSuccessor(upToDate []uint64) uint64 {
	g, c := l.group, l.group.core
	placement := g.getPlacement()
	canLead := func(id uint64) bool {
		return c.isEligibleSuccessor(id) &&
			slices.Contains(upToDate, id) && slices.Contains(g.replica.replicas.Voters, id)
	}
	switch preferred := placement[0]; {
	case c.isDraining || c.writer.stallTime >= stallHandoverThreshold || c.clock.clockError != 0:
		return findNode(slices.Concat(placement, upToDate), canLead)
	case c.now < g.nextBalance:
		return 0
	case !slices.Contains(placement, c.id):
		return findNode(placement, canLead)
	case c.hasBetterLeader():
		return findNode(placement, func(id uint64) bool { return canLead(id) && c.isBetterLeader(id) })
	case canLead(preferred) && !c.isWorseLeader(preferred) && c.now >= c.getPeer(preferred).acceptingSince+balanceDelay:
		return preferred
	default:
		return 0
	}
}

// planChange returns the next single-node configuration change, or nil. A replica
// moves in four entries: add a learner, promote it, remove the old voter, and an
// entry that changes nothing, after which restarts no longer need the old voters.
func (l *leadership) planChange(upToDate []uint64) *raftpb.ConfChange {
	c, current, placement := l.group.core, l.group.replica.replicas, l.group.getPlacement()
	isUnassigned := func(id uint64) bool { return !slices.Contains(placement, id) }
	isNonVoter := func(id uint64) bool { return !slices.Contains(current.Voters, id) }
	isLagging := func(id uint64) bool { return !slices.Contains(upToDate, id) }

	// Configurations are ordered by position, so a repetition in this term replaces those of a lost history.
	if isLostBefore(l.group.lostReplicas, current, l.term) || isLostBefore(l.group.committedReplicas, current, l.term) {
		return newChange(current, raftpb.ConfChangeUpdateNode, raft.None)
	}
	if id := findNode(current.Learners, isUnassigned); id != 0 {
		return newChange(current, raftpb.ConfChangeRemoveNode, id)
	}
	if len(current.Voters) > len(placement) {
		// A failed voter goes first; a working one only if all that remain are working.
		id := findNode(current.Voters, func(id uint64) bool { return isUnassigned(id) && isLagging(id) && id != c.id })
		if id == 0 && findNode(current.Voters, isLagging) == 0 {
			id = findNode(current.Voters, func(id uint64) bool { return isUnassigned(id) && id != c.id })
		}
		if id != 0 {
			return newChange(current, raftpb.ConfChangeRemoveNode, id)
		}
	}
	if id := findNode(current.Learners, func(id uint64) bool { return !isLagging(id) }); id != 0 {
		return newChange(current, raftpb.ConfChangeAddNode, id)
	}
	isMissing := func(id uint64) bool {
		return isNonVoter(id) && !slices.Contains(current.Learners, id) && c.isReachable(id)
	}
	if id := findNode(placement, isMissing); id != 0 {
		return newChange(current, raftpb.ConfChangeAddLearnerNode, id)
	}
	if len(current.PreviousVoters) > 0 {
		return newChange(current, raftpb.ConfChangeUpdateNode, raft.None)
	}
	if id := l.findBlockedRemoval(upToDate); id != 0 {
		return newChange(current, raftpb.ConfChangeRemoveNode, id)
	}
	return nil
}

// findBlockedRemoval returns a leaving voter whose removal waits only for nodes that are down, or zero.
// A majority of the placement must work, so the group is as available as it would be with those nodes as voters.
func (l *leadership) findBlockedRemoval(upToDate []uint64) uint64 {
	c, voters, placement := l.group.core, l.group.replica.replicas.Voters, l.group.getPlacement()
	workingCount := 0
	for _, id := range placement {
		if slices.Contains(voters, id) && slices.Contains(upToDate, id) {
			workingCount++
		} else if id == c.id || c.now < max(c.getPeer(id).lastReceived, c.topologyAdoptedAt)+nodeDownTimeout {
			return 0
		}
	}
	leaving := findNode(voters, func(id uint64) bool { return id != c.id && c.topology.FindMember(id).GetLeaving() })
	// Unassigned voters stay while another is down, and count toward the majority of those that remain.
	working := slices.DeleteFunc(slices.Clone(voters), func(id uint64) bool {
		return id == leaving || !slices.Contains(upToDate, id)
	})
	if 2*workingCount <= len(placement) || 2*len(working) <= len(voters)-1 || len(voters) <= minResizableMemberCount {
		return 0
	}
	return leaving
}

func newChange(current *schema.ReplicaSet, kind raftpb.ConfChangeType, node uint64) *raftpb.ConfChange {
	isChanged := func(id uint64) bool { return id == node }
	result := &schema.ReplicaSet{
		Voters:   slices.DeleteFunc(slices.Clone(current.Voters), isChanged),
		Learners: slices.DeleteFunc(slices.Clone(current.Learners), isChanged),
		Lineage:  current.Lineage,
	}
	switch kind {
	case raftpb.ConfChangeAddNode:
		result.Voters = append(result.Voters, node)
	case raftpb.ConfChangeAddLearnerNode:
		result.Learners = append(result.Learners, node)
	}
	if len(result.Voters) != len(current.Voters) {
		result.PreviousVoters = current.Voters
	}
	return raftlog.NewConfChange(kind, node, result)
}

// findNode returns the first of ids that matches, or zero.
func findNode(ids []uint64, matches func(uint64) bool) uint64 {
	if index := slices.IndexFunc(ids, matches); index >= 0 {
		return ids[index]
	}
	return 0
}
