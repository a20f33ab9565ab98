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
		l.group.bounces.recordTransfer(l.group.core.now)
		r.raft.TransferLeader(successor)
	} else if change := l.planChange(upToDate); change != nil {
		l.isChangePending = r.raft.ProposeConfChange(change) == nil
	}
}

// chooseSuccessor returns the voter that should take over now, or zero.
func (l *leadership) chooseSuccessor(upToDate []uint64) uint64 {
	g, c := l.group, l.group.core
	placement := g.getSuccession()
	canLead := func(id uint64) bool {
		return c.isEligibleSuccessor(id) &&
			slices.Contains(upToDate, id) && slices.Contains(g.replica.replicas.Voters, id)
	}
	switch preferred := placement[0]; {
	case c.isDraining || c.writer.stallTime >= stallHandoverThreshold || c.clock.clockError != 0:
		return findNode(slices.Concat(placement, upToDate), canLead)
	case c.now < max(g.nextBalance, g.bounces.heldUntil):
		return 0
	case !slices.Contains(placement, c.id):
		return findNode(placement, canLead)
	case c.hasBetterLeader():
		return findNode(placement, func(id uint64) bool { return canLead(id) && c.isBetterLeader(id) })
	case canLead(preferred) && !c.isWorseLeader(preferred) && c.now >= c.getPeer(preferred).acceptingSince+balanceDelay:
		return preferred
	case c.isHealingEnabled() && preferred != c.id && c.now >= c.getPeer(preferred).lastReceived+2*c.config.NodeDownTimeout:
		// The second timeout lets a demotion and a substitute go first, which a transfer would delay.
		return g.findLessLoadedSuccessor(canLead)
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
	substitute := l.chooseSubstitute()
	if id := findNode(current.Learners, func(id uint64) bool { return isUnassigned(id) && id != substitute }); id != 0 {
		return newChange(current, raftpb.ConfChangeRemoveNode, id)
	}
	if len(current.Voters) > len(placement) {
		isRemovable := func(id uint64) bool {
			return isUnassigned(id) && id != c.id && l.group.isSafeChange(removeNode(current.Voters, id))
		}
		// A failed voter goes first; a working one only if all that remain are working.
		id := findNode(current.Voters, func(id uint64) bool { return isRemovable(id) && isLagging(id) })
		if id == 0 && findNode(current.Voters, isLagging) == 0 {
			id = findNode(current.Voters, isRemovable)
		}
		if id != 0 {
			return newChange(current, raftpb.ConfChangeRemoveNode, id)
		}
	}
	isPromotable := func(id uint64) bool {
		return !isLagging(id) && !c.isRegionPending(id) && l.group.isSafeChange(addNode(current.Voters, id))
	}
	if id := findNode(current.Learners, isPromotable); id != 0 {
		return newChange(current, raftpb.ConfChangeAddNode, id)
	}
	isMissing := func(id uint64) bool {
		return id != 0 && isNonVoter(id) && !slices.Contains(current.Learners, id) && c.isReachable(id)
	}
	if id := findNode(addNode(placement, substitute), isMissing); id != 0 {
		return newChange(current, raftpb.ConfChangeAddLearnerNode, id)
	}
	if len(current.PreviousVoters) > 0 {
		return newChange(current, raftpb.ConfChangeUpdateNode, raft.None)
	}
	if id := l.findBlockedRemoval(upToDate); id != 0 {
		return newChange(current, raftpb.ConfChangeRemoveNode, id)
	}
	if change := l.planUnavoidableChange(upToDate); change != nil {
		return change
	}
	return l.planDemotion(upToDate)
}

// findBlockedRemoval returns the voter to remove next if a leaving voter waits only for nodes that are down or
// cannot be promoted safely, or zero. That is the leaving voter, or an unassigned one whose removal must precede it.
// A majority of the placement must work, so the group is as available as it would be with those nodes as voters.
func (l *leadership) findBlockedRemoval(upToDate []uint64) uint64 {
	c, voters, placement := l.group.core, l.group.replica.replicas.Voters, l.group.getPlacement()
	workingCount := 0
	for _, id := range placement {
		if slices.Contains(upToDate, id) && !c.isRegionPending(id) {
			workingCount++
		} else if id == c.id || c.now < max(c.getPeer(id).lastReceived, c.topologyAdoptedAt)+c.config.NodeDownTimeout {
			return 0
		}
	}
	candidates := filterNodes(voters, func(id uint64) bool { return id != c.id && c.topology.FindMember(id).GetLeaving() })
	if len(candidates) == 0 || 2*workingCount <= len(placement) {
		return 0
	}
	if len(voters) > len(placement) {
		candidates = append(candidates, filterNodes(voters, func(id uint64) bool { return id != c.id && !slices.Contains(placement, id) })...)
	}
	// A demoted voter still counts toward the smallest group.
	isSmallest := len(voters) <= minResizableMemberCount && (!c.isHealingEnabled() || len(l.group.replica.replicas.Learners) == 0)
	removed := findNode(candidates, func(id uint64) bool {
		// Unassigned voters stay while another is down, and count toward the majority of those that remain.
		remaining := removeNode(voters, id)
		working := filterNodes(remaining, func(id uint64) bool { return slices.Contains(upToDate, id) })
		return !isSmallest && 2*len(working) > len(remaining) && l.group.isSafeChange(remaining)
	})
	if removed == 0 && workingCount < len(placement) && l.reportedRemoval != candidates[0] {
		l.reportedRemoval = candidates[0]
		l.group.logger.Warn("a removal waits, because the remaining voters would be too few or mostly in one region or zone; "+
			"start or remove the members that are down, or add one in another region or zone", "peer", candidates[0], "voters", voters)
	}
	return removed
}

func newChange(current *schema.ReplicaSet, kind raftpb.ConfChangeType, node uint64) *raftpb.ConfChange {
	result := &schema.ReplicaSet{
		Voters:   removeNode(current.Voters, node),
		Learners: removeNode(current.Learners, node),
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
