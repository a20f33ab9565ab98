package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A group whose working voters are a bare majority of an odd count cannot restart any of them, because the restart
// protocol needs one more witness. Its leader therefore demotes one voter that is down to a learner. Every majority of the
// remaining voters was a majority before, so a commit needs as many disks and regions, but a restart needs one witness
// fewer. planChange promotes the learner again once it has caught up. journal/registry-healing.md gives the argument.

// healingFormatVersion is the first format whose nodes all restart safely with an even voter count.
const healingFormatVersion = 5

func (c *Core) isHealingEnabled() bool { return c.format.Version >= healingFormatVersion }

// isDown reports whether no packet of node id has arrived for Options.NodeDownTimeout.
func (c *Core) isDown(id uint64) bool {
	return id != c.id && c.now >= c.getPeer(id).lastReceived+c.config.NodeDownTimeout
}

// planDemotion returns the change that makes a voter a learner, or nil.
func (l *leadership) planDemotion(upToDate []uint64) *raftpb.ConfChange {
	c, current := l.group.core, l.group.replica.replicas
	down := filterNodes(current.Voters, c.isDown)
	working := filterNodes(current.Voters, func(id uint64) bool { return slices.Contains(upToDate, id) && !c.isDown(id) })
	// With fewer voters than assigned nodes, the majority of the rest would be smaller than the placement's.
	isDemotable := len(current.Voters) >= len(l.group.getPlacement()) && len(current.Voters) == 2*len(down)+1
	if !c.isHealingEnabled() || len(down) == 0 || !isDemotable || len(working) <= len(down) {
		return nil
	}
	// This choice leaves room for a substitute in the region or zone that has the most voters.
	demoted := slices.MaxFunc(down, l.group.compareRedundancy)
	l.group.logger.Warn("demoting a voter that is down, so that the others can restart", "peer", demoted, "voters", current.Voters)
	return newChange(current, raftpb.ConfChangeAddLearnerNode, demoted)
}

// awaitsPromotion reports that the group is short of voters until this node becomes one.
// A started learner whose promotion is unsafe does not wait, since that can last for a whole outage.
func (g *group) awaitsPromotion() bool {
	voters, placement := g.committedReplicas.GetVoters(), g.getPlacement()
	return g.core.isHealingEnabled() && len(voters) < len(placement) &&
		slices.Contains(placement, g.core.id) && !slices.Contains(voters, g.core.id) &&
		(g.replica == nil || g.isSafeChange(addNode(voters, g.core.id)))
}

// announceConfiguration sends the committed configuration to the other voters. A voter whose disk was rolled back to
// before it joined starts no replica until it learns that, and no leader can tell it if every majority includes it.
func (r *replica) announceConfiguration() {
	if g := r.group; g.core.isHealingEnabled() {
		for _, id := range r.replicas.Voters {
			if id != g.core.id {
				g.sendCommittedReplicas(id)
			}
		}
	}
}

// filterNodes returns the ids that match, in a new slice.
func filterNodes(ids []uint64, matches func(uint64) bool) (matching []uint64) {
	for _, id := range ids {
		if matches(id) {
			matching = append(matching, id)
		}
	}
	return matching
}
