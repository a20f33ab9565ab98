package core

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// impairmentDelay is how long a difference between two nodes must last before leaderships
// move. It outlasts a reconnection, and the spread with which a dependency reaches all nodes.
const impairmentDelay = 2 * time.Second

// impairment is one node's state, and the running time at which this node saw it change.
type impairment struct {
	isImpaired bool
	since      time.Duration
}

func (i *impairment) setState(isImpaired bool, now time.Duration) {
	if i.isImpaired != isImpaired {
		*i = impairment{isImpaired, now}
	}
}

func (i *impairment) hasLastingState(isImpaired bool, now time.Duration) bool {
	return i.isImpaired == isImpaired && now-i.since >= impairmentDelay
}

// SetImpaired states whether this node lacks a dependency that a leader needs. An impaired
// node hands over its leaderships and is not ready, unless the others are impaired too.
func (c *Core) SetImpaired(isImpaired bool) { c.impairment.setState(isImpaired, c.now) }

// isBetterLeader reports whether node id has the dependency that this node lacks.
func (c *Core) isBetterLeader(id uint64) bool {
	return c.impairment.hasLastingState(true, c.now) && c.isEligibleSuccessor(id) &&
		c.getPeer(id).impairment.hasLastingState(false, c.now)
}

// isWorseLeader reports whether node id lacks the dependency that this node has.
func (c *Core) isWorseLeader(id uint64) bool {
	return !c.impairment.isImpaired && c.getPeer(id).impairment.isImpaired
}

func (c *Core) hasBetterLeader() bool {
	return slices.ContainsFunc(
		c.topology.Members, func(member *schema.Member) bool { return c.isBetterLeader(member.Id) },
	)
}

// updateAbilityToLead follows which running members decline leadership or would hand it over.
func (c *Core) updateAbilityToLead() {
	isImpaired := func(member *schema.Member) bool {
		if member.Id == c.id {
			return c.impairment.isImpaired
		}
		return c.getPeer(member.Id).impairment.isImpaired
	}
	isAccepting := func(member *schema.Member) bool {
		return c.isEligibleSuccessor(member.Id) || member.Id == c.id && c.acceptsLeadership()
	}
	hasUnimpairedMember := slices.ContainsFunc(c.topology.Members, func(member *schema.Member) bool {
		return isAccepting(member) && !isImpaired(member)
	})
	for _, member := range c.topology.Members {
		if !c.isReachable(member.Id) || isAccepting(member) && (!isImpaired(member) || !hasUnimpairedMember) {
			c.getPeer(member.Id).ableToLeadAt = c.now
		}
	}
}

// isUnableToLead reports that node id runs, but has long been unable to take its groups, as in a drain.
func (c *Core) isUnableToLead(id uint64) bool {
	return c.now >= max(c.getPeer(id).ableToLeadAt, c.topologyAdoptedAt)+balanceRetryInterval
}
