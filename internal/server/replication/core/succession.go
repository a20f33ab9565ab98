package core

import (
	"github.com/galewright/galewright/internal/server/replication/placement"
)

// getSuccession returns the placement in the order in which its nodes should lead. All voters must
// compute the same order, or their campaigns collide, so earlier formats keep that of the topology.
func (g *group) getSuccession() []uint64 {
	c := g.core
	if !c.isHealingEnabled() || !g.isShard() {
		return g.getPlacement()
	}
	if c.successions == nil {
		c.successions = placement.OrderSuccessors(listPlacementNodes(c.topology), listPlacements(c.topology)[:c.config.ShardCount])
	}
	return c.successions[g.index]
}

// findLessLoadedSuccessor returns the first running node of the succession if it leads at least two shards fewer than
// this one, or zero. Between regions, another follower often wins the election.
func (g *group) findLessLoadedSuccessor(canLead func(uint64) bool) uint64 {
	c := g.core
	successor := findNode(g.getSuccession(), func(id uint64) bool { return !c.isDown(id) })
	if !canLead(successor) || c.isWorseLeader(successor) || c.now < c.getPeer(successor).acceptingSince+balanceDelay ||
		c.countLedShards(successor)+2 > c.countLedShards(c.id) {
		return 0
	}
	return successor
}

func (c *Core) countLedShards(id uint64) (count int) {
	for _, g := range c.groups[:c.config.ShardCount] {
		if g.leader == id {
			count++
		}
	}
	return count
}
