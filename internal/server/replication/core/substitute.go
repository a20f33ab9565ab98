package core

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// After a demotion, a group still stops while any working voter reboots. So its leader adds a node outside the
// placement, the substitute, by the ordinary steps of planChange. Those also remove it once the assigned voters work again.

// chooseSubstitute returns the node outside the placement that should become a voter, or zero.
func (l *leadership) chooseSubstitute() uint64 {
	g, c := l.group, l.group.core
	current, placement := g.replica.replicas, g.getPlacement()
	workingCount := len(current.Voters) - len(filterNodes(current.Voters, c.isDown))
	canVote := func(id uint64) bool {
		return !slices.Contains(current.Voters, id) && !c.isDown(id) && g.isSafeChange(addNode(current.Voters, id))
	}
	if !c.isHealingEnabled() || len(current.Voters) >= len(placement) || workingCount > len(current.Voters)/2+1 ||
		slices.ContainsFunc(placement, canVote) {
		return 0
	}
	var candidates []uint64
	// The rotation spreads the substitutes of different groups.
	for offset := range c.topology.Members {
		member := c.topology.Members[(int(g.index)+offset)%len(c.topology.Members)]
		if member.Leaving || !canVote(member.Id) {
			continue
		}
		if slices.Contains(current.Learners, member.Id) {
			return member.Id
		}
		if c.isEligibleSuccessor(member.Id) {
			candidates = append(candidates, member.Id)
		}
	}
	if len(candidates) == 0 {
		return 0
	}
	return slices.MinFunc(candidates, g.compareRedundancy)
}

// compareRedundancy orders nodes by the number of voters in their region, and then in their zone.
func (g *group) compareRedundancy(a, b uint64) int {
	c := g.core
	compareBy := func(getDomain func(*schema.Member) failureDomain) int {
		counts := c.countByDomain(g.replica.replicas.Voters, getDomain)
		return counts[getDomain(c.topology.FindMember(a))] - counts[getDomain(c.topology.FindMember(b))]
	}
	return cmp.Or(compareBy(getRegionDomain), compareBy(getZoneDomain))
}

// failureDomain is a region, or a zone of a region.
type failureDomain struct{ region, zone string }

func getRegionDomain(member *schema.Member) failureDomain {
	return failureDomain{region: member.GetRegion()}
}

func getZoneDomain(member *schema.Member) failureDomain {
	return failureDomain{member.GetRegion(), member.GetZone()}
}

func (c *Core) countByDomain(ids []uint64, getDomain func(*schema.Member) failureDomain) map[failureDomain]int {
	counts := map[failureDomain]int{}
	for _, id := range ids {
		counts[getDomain(c.topology.FindMember(id))]++
	}
	return counts
}

func addNode(ids []uint64, id uint64) []uint64 { return append(slices.Clip(ids), id) }

func removeNode(ids []uint64, id uint64) []uint64 {
	return filterNodes(ids, func(other uint64) bool { return other != id })
}
