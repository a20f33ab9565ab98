package core

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/server/replication/placement"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// loadTopology uses the stored topology, or else derives version 0 from Options.Members.
func (c *Core) loadTopology() error {
	initial := &schema.Topology{Placements: make([]*schema.Placement, c.config.ShardCount+1)}
	for _, member := range c.config.Members {
		if initial.FindMember(uint64(member.ID)) != nil {
			return fmt.Errorf("%w: node ID %d occurs twice", ErrInvalidMembership, member.ID)
		}
		if err := putMember(initial, member); err != nil {
			return err
		}
	}
	if c.configured = initial.FindMember(c.id); c.configured == nil {
		return fmt.Errorf("%w: the members do not include the local node ID %d", ErrInvalidMembership, c.id)
	}
	c.topology = c.config.Disk.GetTopology()
	if c.topology == nil {
		updatePlacements(initial)
		digest := sha256.Sum256(schema.Encode(&schema.Topology{Placements: initial.Placements}))
		c.topology, c.bootstrapDigest = initial, digest[:]
	}
	// Configured addresses come last, so that a whole cluster can restart on new ones.
	for _, member := range slices.Concat(c.topology.Members, initial.Members) {
		c.publishAddress(member.Id, member.Address)
	}
	return nil
}

func updatePlacements(topology *schema.Topology) {
	slices.SortFunc(topology.Members, func(a, b *schema.Member) int { return cmp.Compare(a.Id, b.Id) })
	for index, assigned := range placement.Rebalance(listPlacementNodes(topology), listPlacements(topology)) {
		topology.Placements[index] = &schema.Placement{Nodes: assigned}
	}
}

func listPlacements(topology *schema.Topology) [][]uint64 {
	placements := make([][]uint64, len(topology.Placements))
	for index, assigned := range topology.Placements {
		placements[index] = assigned.GetNodes()
	}
	return placements
}

// adoptTopology switches to a committed topology if it is newer.
func (c *Core) adoptTopology(topology *schema.Topology) {
	isEmpty := func(assigned *schema.Placement) bool { return len(assigned.Nodes) == 0 }
	if topology.Compare(c.topology) <= 0 || len(topology.Placements) != len(c.groups) ||
		slices.ContainsFunc(topology.Placements, isEmpty) {
		return
	}
	previous := c.topology.CloneVT()
	c.topology = topology
	c.config.Disk.SetTopology(topology)
	if previous.Term, previous.Lineage = topology.Term, topology.Lineage; previous.EqualVT(topology) {
		return
	}
	for _, member := range topology.Members {
		if !c.isHeard(member.Id) {
			c.publishAddress(member.Id, member.Address)
		}
	}
	c.bootstrapDigest, c.members, c.successions = nil, nil, nil
	c.topologyAdoptedAt, c.affiliation = c.now, c.buildAffiliation()
	c.announcementDue = true
	c.config.Logger.Info("topology changed", "version", topology.Version, "member_count", len(topology.Members))
}

func (c *Core) getTopologyGroup() *group { return c.groups[c.config.ShardCount] }

// submitTopology sends an edited copy of the current topology to the topology
// leader, best effort. It takes effect only if no other edit came first.
func (c *Core) submitTopology(edited *schema.Topology) {
	edited.Version++
	updatePlacements(edited)
	if leader := c.getTopologyGroup().leader; leader == c.id {
		c.proposeTopology(edited)
	} else if leader != 0 {
		c.outbox.getEnvelope(leader).ProposedTopology = edited
	}
}

func (c *Core) proposeTopology(topology *schema.Topology) {
	c.confirmTopology()
	l := c.getTopologyGroup().leadership
	if l != nil && topology.Version == c.topology.Version+1 && topology.Term == c.topology.Term &&
		topology.Lineage == l.group.replica.replicas.Lineage {
		if err := l.enqueueProposal(proposal{command: schema.Encode(topology)}); err != nil {
			c.config.Logger.Warn("topology change dropped", "error", err)
		}
	}
}

// maintainTopology runs on the topology leader. It commits the first topology,
// records the address, metadata and location that each node announces, and deletes leaving
// members that hold no replica.
func (c *Core) maintainTopology() {
	c.confirmTopology()
	// A committed topology forbids bootstrapping, so it waits until all groups exist.
	if c.getTopologyGroup().leadership == nil ||
		slices.ContainsFunc(c.groups, func(g *group) bool { return g.committedReplicas == nil }) {
		return
	}
	edited := c.topology.CloneVT()
	edited.Members = slices.DeleteFunc(edited.Members, func(member *schema.Member) bool {
		mayHoldReplica := func(g *group) bool { return g.leader == 0 || g.committedReplicas.Includes(member.Id) }
		return member.Leaving && !slices.ContainsFunc(c.groups, mayHoldReplica)
	})
	for _, member := range edited.Members {
		if member.Id == c.id {
			member.Address, member.Metadata, member.Region = c.configured.Address, c.configured.Metadata, c.config.Region
		} else if p := c.getPeer(member.Id); c.isReachable(member.Id) {
			member.Address, member.Metadata, member.Region = p.address, p.metadata, p.distance.region
		}
	}
	c.applyAnnouncedZones(edited)
	if edited.Version == 0 {
		edited.Incarnation = c.drawIncarnation()
	}
	if edited.Version == 0 || !edited.EqualVT(c.topology) {
		c.submitTopology(edited)
	}
}

// applyAnnouncedZones keeps the zone of a node that announces none, since it may have been added with one. The first
// zones apply once most members have one, or else the first node to be given one would get a replica of every shard.
func (c *Core) applyAnnouncedZones(topology *schema.Topology) {
	zones := map[*schema.Member]string{}
	for _, member := range topology.Members {
		zone := member.Zone
		if member.Id == c.id {
			zone = cmp.Or(c.configured.Zone, zone)
		} else if c.isReachable(member.Id) {
			zone = cmp.Or(c.getPeer(member.Id).zone, zone)
		}
		if zone != "" {
			zones[member] = zone
		}
	}
	if 2*len(zones) > len(topology.Members) {
		for member, zone := range zones {
			member.Zone = zone
		}
	}
}

// topologyMachine is the state machine of the topology group. A command is a whole
// topology, so replicas need not run the same placement algorithm.
type topologyMachine struct {
	core    *Core
	version uint64
	encoded []byte
}

// Apply accepts the topology in command if it has the next version. From format 4, it may skip versions that the log has lost.
func (m *topologyMachine) Apply(command []byte) any {
	topology := &schema.Topology{}
	if topology.UnmarshalVT(command) == nil && (topology.Version == m.version+1 || topology.Term != 0 && topology.Version > m.version) {
		return m.Restore(command)
	}
	return nil
}

func (m *topologyMachine) Snapshot() ([]byte, error) { return m.encoded, nil }

func (m *topologyMachine) Restore(snapshot []byte) error {
	topology := &schema.Topology{}
	if err := topology.UnmarshalVT(snapshot); err != nil {
		return err
	}
	m.version, m.encoded = topology.Version, bytes.Clone(snapshot)
	m.core.adoptTopology(topology)
	return nil
}
