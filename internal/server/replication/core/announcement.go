package core

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// peer is the soft state learned from another node's announcements.
type peer struct {
	// lastReceived is the running time at its latest packet of any kind.
	lastReceived time.Duration
	// expiry is peerTimeout after its latest announcement.
	expiry            time.Duration
	address, zone     string
	metadata          []byte
	hearsLocalNode    bool
	acceptsLeadership bool
	acceptingSince    time.Duration
	impairment        impairment
	nextTopologyPush  time.Duration
	mismatchLogged    bool
	duplicates        duplicateDetector
	distance          distance
	// maxFormatVersion is that of its latest envelope, or 0 before the first.
	maxFormatVersion uint32
	// clockLead is how far the local wall clock was ahead of that in its latest announcement.
	clockLead    time.Duration
	hasClockLead bool
	// isUnassigned is that of its latest accepted envelope.
	isUnassigned bool
	// foreignExpiry is peerTimeout after its latest envelope of another incarnation, or 0.
	foreignExpiry time.Duration
	// startedAtMs and diskCreatedAtMs are those of its latest accepted envelope.
	startedAtMs, diskCreatedAtMs int64
	// configuredProcess is the latest process that was found at the node's address in Options.Members, or nil.
	configuredProcess *processIdentity
	// otherAddressLogged is set once a process at another address has been logged.
	otherAddressLogged bool
	// ableToLeadAt is the last running time at which it was not known to be unable to lead. The local node has one too.
	ableToLeadAt     time.Duration
	slowSyncDuration time.Duration
	// lineageAddress is the ignored process that last got the lineages, and gets them again at nextLineagePush.
	lineageAddress  string
	nextLineagePush time.Duration
}

func (p *peer) hasJustExpired(now time.Duration) bool { return now == p.expiry }

func (c *Core) getPeer(id uint64) *peer {
	if c.peers[id] == nil {
		c.peers[id] = &peer{}
	}
	return c.peers[id]
}

func (c *Core) isHeard(id uint64) bool { return id == c.id || c.now < c.getPeer(id).expiry }

// isReachable reports recent contact with node id in both directions.
func (c *Core) isReachable(id uint64) bool {
	return id == c.id || c.isHeard(id) && c.getPeer(id).hearsLocalNode
}

// acceptsLeadership reports whether other nodes should transfer leadership to this one.
func (c *Core) acceptsLeadership() bool {
	return !c.isDraining && !c.writer.isSlow() && c.clock.clockError == 0 &&
		2*len(c.listUnreachable()) < len(c.topology.Members)
}

func (c *Core) listUnreachable() []NodeID {
	var ids []NodeID
	for _, member := range c.topology.Members {
		if !c.isReachable(member.Id) {
			ids = append(ids, NodeID(member.Id))
		}
	}
	return ids
}

// SetDraining makes the node hand over its leaderships and decline new ones, or ends that.
func (c *Core) SetDraining(isDraining bool) {
	c.announcementDue = c.announcementDue || c.isDraining != isDraining
	c.isDraining = isDraining
}

// Drain starts draining. It may be polled, and reports whether nothing is left that another node could take over.
func (c *Core) Drain() bool {
	c.SetDraining(true)
	for _, g := range c.groups {
		if g.leadership != nil && findNode(g.replica.replicas.Voters, c.isEligibleSuccessor) != 0 {
			return false
		}
	}
	return true
}

func (c *Core) isEligibleSuccessor(id uint64) bool {
	return id != c.id && c.isReachable(id) && c.getPeer(id).acceptsLeadership
}

// sendAnnouncements announces to all members if announcementDue is set. Otherwise it does so only where that
// shares a packet with heartbeats, since packets to all members would be most of a large cluster's idle work.
func (c *Core) sendAnnouncements() (keepalives []Keepalive) {
	var leaderships []*schema.Leadership
	for _, g := range c.groups {
		if l := g.leadership; l != nil {
			leaderships = append(
				leaderships,
				&schema.Leadership{
					Group:      g.index,
					Term:       l.term,
					Replicas:   g.replica.replicas,
					IsIsolated: l.isIsolated,
				},
			)
		}
	}
	accepts, wallClockMs := c.acceptsLeadership(), c.readWallClockMs()
	for _, member := range c.topology.Members {
		isFollower := func(claim *schema.Leadership) bool { return claim.Replicas.Includes(member.Id) }
		if member.Id != c.id && (c.announcementDue || c.needsFrequentAnnouncements(member.Id) ||
			slices.ContainsFunc(leaderships, isFollower)) {
			announcement := &schema.Announcement{
				Address:           c.configured.Address,
				Metadata:          c.configured.Metadata,
				Zone:              c.configured.Zone,
				SlowSyncMs:        uint32(c.writer.getSlowSyncDuration().Milliseconds()),
				TopologyVersion:   c.topology.Version,
				TopologyTerm:      c.topology.Term,
				TopologyLineage:   c.topology.Lineage,
				HearsRecipient:    c.isHeard(member.Id),
				AcceptsLeadership: accepts,
				IsImpaired:        c.impairment.isImpaired,
				Leaderships:       leaderships,
				Region:            c.config.Region,
				Timing:            c.buildTiming(member.Id),
				Nonce:             c.nonce,
				WallClockMs:       wallClockMs,
			}
			c.outbox.getEnvelope(member.Id).Announcement = announcement
			keepalives = append(keepalives, Keepalive{NodeID(member.Id), c.id, c.getHeader(), announcement})
		}
	}
	return keepalives
}

// needsFrequentAnnouncements is true while contact with node id is being established, and if it
// is in another region, whose failure the other replicas recognize by a silence of leaderLease.
func (c *Core) needsFrequentAnnouncements(id uint64) bool {
	return !c.isReachable(id) || c.getPeer(id).distance.region != c.config.Region
}

func (c *Core) announcementReceived(from uint64, announcement *schema.Announcement) {
	p := c.getPeer(from)
	c.announcementDue = c.announcementDue || !c.isHeard(from) && c.topology.FindMember(from) != nil
	if !c.isEligibleSuccessor(from) {
		p.acceptingSince = c.now
	}
	p.impairment.setState(announcement.IsImpaired, c.now)
	c.updateDistance(&p.distance, announcement)
	p.clockLead, p.hasClockLead = c.measureClockLead(announcement.WallClockMs)
	p.expiry = c.now + peerTimeout
	p.slowSyncDuration = time.Duration(announcement.SlowSyncMs) * time.Millisecond
	p.address, p.metadata, p.zone = announcement.Address, announcement.Metadata, announcement.Zone
	p.hearsLocalNode, p.acceptsLeadership = announcement.HearsRecipient, announcement.AcceptsLeadership
	c.publishAddress(from, announcement.Address)
	order := announcement.CompareTopology(c.topology)
	if order < 0 && c.now >= p.nextTopologyPush {
		p.nextTopologyPush = c.now + retryInterval
		c.outbox.getEnvelope(from).Topology = c.topology
	}
	if order > 0 && c.topology.FindMember(from) == nil {
		// The sender gets no periodic announcement from here. This one makes it push its topology.
		c.outbox.getEnvelope(from).Announcement = &schema.Announcement{
			Address: c.configured.Address, Nonce: c.nonce,
			TopologyVersion: c.topology.Version, TopologyTerm: c.topology.Term, TopologyLineage: c.topology.Lineage,
		}
	}
	claims := announcement.Leaderships
	for _, g := range c.groups {
		if len(claims) > 0 && claims[0].Group == g.index {
			g.leadershipClaimed(from, claims[0])
			claims = claims[1:]
		} else if g.leader == from {
			g.setLeader(0, g.leaderTerm)
		}
	}
}

func (g *group) leadershipClaimed(claimant uint64, claim *schema.Leadership) {
	if !g.acceptLineage(claimant, claim.Replicas.GetLineage()) {
		return
	}
	g.learnClaimedReplicas(claim)
	g.reportLostReplicas(claimant, claim)
	if g.leadership == nil && claim.Term >= g.leaderTerm {
		g.setLeader(claimant, claim.Term)
	}
	if claim.IsIsolated && g.isFollowerOf(claimant) {
		g.replica.leaderIsolated()
	}
	if claimant == g.getPlacement()[0] {
		g.nextBalance = 0
	}
}

func (c *Core) publishAddress(id uint64, address string) {
	if c.config.OnAddress != nil && address != "" {
		c.config.OnAddress(NodeID(id), address)
	}
}
