package core

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// A restore creates a cluster with the cluster ID, and often the node IDs, of its predecessor. The incarnation
// in the topology tells the two apart. A node belongs to none until it knows a committed topology, and from then
// on ignores every other. Ignoring equals message loss, so it cannot affect Raft's safety.

// incarnationFormatVersion is the first format whose envelopes carry the incarnation.
// A cluster that was created with an earlier one keeps incarnation 0.
const incarnationFormatVersion = 4

const foreignDiskCause = "the data directory belongs to another cluster with the same ID, such as the one before a " +
	"restore; stop the node, move the directory away and start it again"

const unconfiguredClusterCause = "the node is not a member of a cluster, and hears nodes that are not among its " +
	"configured members; if they are the current cluster, add one of them to the members and restart the node"

// drawIncarnation returns the incarnation of a new cluster.
func (c *Core) drawIncarnation() uint64 {
	if c.format.Version < incarnationFormatVersion {
		return 0
	}
	return c.nonce | 1
}

func (c *Core) buildAffiliation() *schema.Affiliation {
	return &schema.Affiliation{
		Incarnation:  c.topology.Incarnation,
		IsUnassigned: c.topology.Version == 0,
		LacksQuorum:  !slices.ContainsFunc(c.groups, (*group).hasRunningQuorum),
	}
}

// hasRunningQuorum reports whether enough voters of the local incarnation run for an empty replica to start.
func (g *group) hasRunningQuorum() bool {
	if g.leader != 0 {
		return true
	}
	voters, runningCount := g.committedReplicas.GetVoters(), 0
	if voters == nil {
		voters = g.getPlacement()
	}
	for _, id := range voters {
		if g.core.isHeard(id) && !g.core.getPeer(id).isUnassigned {
			runningCount++
		}
	}
	return 2*runningCount >= len(voters)
}

// acceptAffiliation reports whether the envelope of node sender may be processed.
func (c *Core) acceptAffiliation(sender uint64, envelope *schema.Envelope) bool {
	p, affiliation := c.getPeer(sender), envelope.Affiliation
	hasOtherAddress := c.topology.Version == 0 && !c.verifyAddress(sender, envelope)
	switch {
	case affiliation.GetIsUnassigned():
	case c.topology.Version == 0:
		if hasOtherAddress && envelope.Announcement != nil && !p.otherAddressLogged {
			p.otherAddressLogged = true
			c.config.Logger.Warn("not joining through a node until it answers at its configured address",
				"peer", sender, "announced_address", envelope.Announcement.Address)
		}
		if hasOtherAddress || !c.mayJoinThrough(sender, affiliation) {
			return false
		}
	case affiliation.GetIncarnation() != c.topology.Incarnation:
		if p.foreignExpiry == 0 {
			c.config.Logger.Error("ignoring a node whose data directory belongs to another cluster with the same ID; "+
				"move away the directory that precedes the restore", "peer", sender)
		}
		p.foreignExpiry = c.now + peerTimeout
		return false
	}
	p.isUnassigned = affiliation.GetIsUnassigned()
	return true
}

// processIdentity distinguishes the processes that use one node ID.
type processIdentity struct{ diskCreatedAtMs, startedAtMs int64 }

// verifyAddress returns false if sender is in Options.Members, but the process that sent envelope is not known to run at
// that address: a restore may have moved its ID to another host. The configured address may be an alias of the announced
// one, so a pushed topology counts too. It answers an announcement, which went to the configured address.
func (c *Core) verifyAddress(sender uint64, envelope *schema.Envelope) bool {
	index := slices.IndexFunc(c.config.Members, func(member Member) bool { return uint64(member.ID) == sender })
	if index < 0 {
		return true
	}
	p, process := c.getPeer(sender), processIdentity{envelope.DiskCreatedAtMs, envelope.StartedAtMs}
	configured, announcement := c.config.Members[index].Address, envelope.Announcement
	// As in publishAddress, an announcement without an address leaves the configured one in effect.
	if envelope.Topology != nil || announcement != nil && cmp.Or(announcement.Address, configured) == configured {
		p.configuredProcess = &process
	}
	return p.configuredProcess != nil && *p.configuredProcess == process
}

// mayJoinThrough keeps an unassigned node from joining the remains of an earlier cluster. Only Options.Members
// identifies the current one: a node that is not configured may belong to either, however long it is the only one heard.
func (c *Core) mayJoinThrough(sender uint64, affiliation *schema.Affiliation) bool {
	if !slices.ContainsFunc(c.config.Members, func(member Member) bool { return uint64(member.ID) == sender }) {
		c.unconfiguredExpiry = c.now + peerTimeout
		return false
	}
	hasLog := func(g *group) bool { return !g.log.IsEmpty() }
	return !affiliation.GetLacksQuorum() || c.config.AssumeDiskIntact || slices.ContainsFunc(c.groups, hasLog)
}

// hasForeignDisk reports whether most configured members run in another incarnation.
func (c *Core) hasForeignDisk() bool {
	foreignCount := 0
	for _, member := range c.config.Members {
		if id := uint64(member.ID); c.now < c.getPeer(id).foreignExpiry && !c.isHeard(id) {
			foreignCount++
		}
	}
	return 2*foreignCount > len(c.config.Members)
}
