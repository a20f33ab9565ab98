package core

import (
	"fmt"
	"slices"
)

const noLeaderCause = "the node knows no leader for a shard"

// GetLeader returns the node that is believed to lead shard, or zero.
func (c *Core) GetLeader(shard ShardID) NodeID {
	if int(shard) >= c.config.ShardCount {
		return 0
	}
	return NodeID(c.groups[shard].leader)
}

// IsReady returns [Status.Ready].
func (c *Core) IsReady() bool { return c.findNotReadyCause() == "" }

func (c *Core) findNotReadyCause() string {
	switch {
	case c.writer.writeAge >= stalledWriteTimeout:
		return "the disk has not completed a write for " + stalledWriteTimeout.String() + "; it may be full"
	case c.clock.clockError != 0:
		return describeClockError(c.clock.clockError)
	case c.hasForeignDisk():
		return foreignDiskCause
	case c.topology.Version == 0 && c.now < c.unconfiguredExpiry:
		return unconfiguredClusterCause
	case c.topology.Version == 0 || c.topology.FindMember(c.id) == nil:
		return "the node is not a member of a cluster"
	case slices.ContainsFunc(c.groups, func(g *group) bool { return !g.isRecovered() }):
		return "the node has not caught up" + c.describeAwaitedNodes()
	case slices.ContainsFunc(c.groups, func(g *group) bool { return g.leader == 0 }):
		return noLeaderCause
	case c.hasBetterLeader():
		return "the node reaches no relay, while other nodes do"
	default:
		return ""
	}
}

// describeAwaitedNodes names the silent nodes of a forced start, which may be in no member list but the local configuration.
func (c *Core) describeAwaitedNodes() string {
	for _, g := range c.groups {
		if c.config.AssumeDiskIntact && g.restart != nil {
			if silent := slices.DeleteFunc(g.restart.listUnanswered(), c.isHeard); len(silent) > 0 {
				return fmt.Sprintf("; it waits for the stored or configured members %v; start each, or list it with --lost-node", silent)
			}
		}
	}
	return ""
}

// isRecovered reports that the disk holds what the group needs from this node.
func (g *group) isRecovered() bool {
	syncedOffset := g.core.writer.syncedOffset
	if g.awaitsPromotion() {
		return false
	}
	if g.replica != nil {
		return g.replica.startOffset <= syncedOffset && !g.lacksLineage()
	}
	// A learner's log may be rolled back to when it was a voter, so it is not recovered until its replica has started.
	return g.log.IsEmpty() && !g.isDiverged && !slices.Contains(g.committedReplicas.GetVoters(), g.core.id) &&
		g.log.GetOffset() <= syncedOffset
}

// GetStatus returns the node's current view of the cluster.
func (c *Core) GetStatus() Status {
	status := Status{
		NotReadyCause:    c.findNotReadyCause(),
		ClockError:       c.clock.clockError,
		IsClockCompared:  c.isClockCompared(),
		Balanced:         !slices.ContainsFunc(c.groups, func(g *group) bool { return !g.isBalanced() }),
		DiskSlow:         c.writer.isSlow(),
		Members:          c.ListMembers(),
		Unreachable:      c.listUnreachable(),
		Duplicates:       c.listDuplicates(),
		RegionRoundTrips: c.getRegionRoundTrips(),
		Incarnation:      c.topology.Incarnation,
		FormatVersion:    c.format.Version,
		Outdated:         c.listOutdated(),
		Counters:         c.counters,
		Shards:           make([]ShardStatus, 0, c.config.ShardCount),
	}
	status.Ready, status.WrittenBytes = status.NotReadyCause == "", c.writer.syncedOffset
	for _, g := range c.groups[:c.config.ShardCount] {
		status.Shards = append(status.Shards, g.getStatus())
	}
	status.ServesOtherShards = status.NotReadyCause == noLeaderCause && !c.hasBetterLeader() &&
		2*len(status.Unreachable) < len(status.Members) &&
		slices.ContainsFunc(status.Shards, func(shard ShardStatus) bool { return shard.Leader != 0 })
	return status
}

func (g *group) isBalanced() bool {
	placement, replicas := g.getPlacement(), g.committedReplicas
	isLeaderPlaced := g.leader == placement[0] || g.leader != 0 && g.core.isUnableToLead(placement[0])
	return isLeaderPlaced && len(replicas.GetLearners())+len(replicas.GetPreviousVoters()) == 0 &&
		len(placement) == len(replicas.GetVoters()) &&
		!slices.ContainsFunc(placement, func(id uint64) bool { return !replicas.Includes(id) })
}

func (g *group) getStatus() ShardStatus {
	status := ShardStatus{
		Shard:         ShardID(g.index),
		Role:          g.getRole(),
		Leader:        NodeID(g.leader),
		Term:          max(g.leaderTerm, g.log.GetCurrentTerm()),
		Voters:        convertIDs(g.committedReplicas.GetVoters()),
		Learners:      convertIDs(g.committedReplicas.GetLearners()),
		LogEntryCount: uint64(g.log.GetEntryCount()),
	}
	if g.replica != nil {
		status.AppliedIndex = g.replica.appliedIndex
	}
	return status
}

func (g *group) getRole() Role {
	switch {
	case g.leadership != nil:
		return RoleLeader
	case g.replica != nil:
		return RoleFollower
	case g.needsReplica():
		return RoleRestarting
	default:
		return RoleNone
	}
}

func convertIDs(ids []uint64) []NodeID {
	converted := slices.Grow([]NodeID(nil), len(ids))
	for _, id := range ids {
		converted = append(converted, NodeID(id))
	}
	return converted
}
