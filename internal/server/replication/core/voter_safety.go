package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// isSafeChange reports whether a change to voters keeps commits as durable as the placement or the current voters do.
// It must not shrink the majority below the placement's, nor give a majority to one region.
func (g *group) isSafeChange(voters []uint64) bool {
	return len(voters)/2 >= min(len(g.replica.replicas.Voters), len(g.getPlacement()))/2 && g.keepsSpread(voters)
}

// keepsSpread returns false if a change to voters would give a majority to one region, although neither the current
// voters nor the placement have one. Where the placement gives a region a majority, the same holds for zones.
func (g *group) keepsSpread(voters []uint64) bool {
	for _, getDomain := range []func(*schema.Member) failureDomain{getRegionDomain, getZoneDomain} {
		hasMajority := func(ids []uint64) bool {
			for _, count := range g.core.countByDomain(ids, getDomain) {
				if 2*count > len(ids) {
					return true
				}
			}
			return false
		}
		if !hasMajority(g.getPlacement()) {
			return !hasMajority(voters) || hasMajority(g.replica.replicas.Voters)
		}
	}
	return true
}

// isRegionPending reports that node id has announced a region that the topology, and so keepsSpread, still lacks.
func (c *Core) isRegionPending(id uint64) bool {
	return c.getPeer(id).distance.region != "" && c.topology.FindMember(id).GetRegion() == ""
}

// planUnavoidableChange returns the next step toward a placement of even size to which no safe step leads, or nil.
// From 1+1 voters in two regions, for example, 2+2 is reachable only through 2+1. All
// assigned nodes must be up to date, so that the step that ends the regional majority follows at once.
func (l *leadership) planUnavoidableChange(upToDate []uint64) *raftpb.ConfChange {
	c, current, placement := l.group.core, l.group.replica.replicas, l.group.getPlacement()
	isUnusable := func(id uint64) bool { return !slices.Contains(upToDate, id) || c.isRegionPending(id) }
	if len(placement)%2 != 0 || slices.ContainsFunc(placement, isUnusable) {
		return nil
	}
	if id := findNode(current.Learners, func(id uint64) bool { return slices.Contains(placement, id) }); id != 0 {
		return newChange(current, raftpb.ConfChangeAddNode, id)
	}
	if id := findNode(current.Voters, func(id uint64) bool { return id != c.id && !slices.Contains(placement, id) }); id != 0 {
		return newChange(current, raftpb.ConfChangeRemoveNode, id)
	}
	return nil
}
