package core

import (
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/replication/schema"
)

// Members returns the member list, sorted by ID. The result is never modified,
// and the caller must not modify it.
func (c *Core) Members() []Member {
	if c.members == nil {
		for _, m := range c.topology.Members {
			c.members = append(c.members, Member{NodeID(m.Id), m.Address, m.Zone, m.Metadata, m.Leaving})
		}
	}
	return c.members
}

// AddMember requests that member join the cluster or, if its ID exists, take the
// given zone and stop leaving. The request is best effort: repeat it until it
// reports that the change is committed. Replicas move afterwards.
func (c *Core) AddMember(member Member) (isCommitted bool, err error) {
	existing := c.topology.FindMember(uint64(member.ID))
	if existing == nil && c.countActiveMembers() < minResizableMemberCount && c.topology.Version > 0 {
		return false, fmt.Errorf("%w: a cluster of fewer than %d nodes cannot grow", ErrInvalidMembership, minResizableMemberCount)
	}
	if existing != nil && existing.Address != member.Address && c.isReachable(existing.Id) {
		return false, fmt.Errorf("%w: node ID %d is in use at %s", ErrInvalidMembership, member.ID, existing.Address)
	}
	edited := c.topology.CloneVT()
	if err := putMember(edited, member); err != nil || !c.hasTopologyLeader() {
		return false, err
	}
	if existing != nil && !existing.Leaving && existing.Address == member.Address && existing.Zone == member.Zone {
		return true, nil
	}
	c.submitTopology(edited)
	return false, nil
}

// RemoveMember requests that the replicas of node id, which may be down, move to
// other nodes. The request is best effort: repeat it until it reports that id
// holds no replica and is no longer a member.
func (c *Core) RemoveMember(id NodeID) (isRemoved bool, err error) {
	edited := c.topology.CloneVT()
	switch member := edited.FindMember(uint64(id)); {
	case !c.hasTopologyLeader() || member.GetLeaving():
	case member == nil:
		return true, nil
	case c.countActiveMembers() <= minResizableMemberCount:
		return false, fmt.Errorf("%w: at least %d nodes must remain; add the replacement first", ErrInvalidMembership, minResizableMemberCount)
	default:
		member.Leaving = true
		c.submitTopology(edited)
	}
	return false, nil
}

// hasTopologyLeader reports that the local topology is committed and as new as the leader's.
func (c *Core) hasTopologyLeader() bool {
	leader := c.getTopologyGroup().leader
	return leader != 0 && c.topology.Version >= max(1, c.getPeer(leader).topologyVersion)
}

func (c *Core) countActiveMembers() int {
	count := 0
	for _, member := range c.topology.Members {
		if !member.Leaving {
			count++
		}
	}
	return count
}

// putMember validates member and inserts it into topology, replacing one with the same ID.
func putMember(topology *schema.Topology, member Member) error {
	id := uint64(member.ID)
	topology.Members = slices.DeleteFunc(topology.Members, func(m *schema.Member) bool { return m.Id == id })
	switch {
	case member.ID == 0 || member.ID > MaxNodeID:
		return fmt.Errorf("%w: node ID is %d, expected 1 to %d", ErrInvalidMembership, id, MaxNodeID)
	case member.Address == "":
		return fmt.Errorf("%w: node %d has no address", ErrInvalidMembership, id)
	case max(len(member.Address), len(member.Zone), len(member.Metadata)) > MaxMetadataBytes:
		return fmt.Errorf("%w: the address, zone or metadata of node %d exceeds %d bytes", ErrInvalidMembership, id, MaxMetadataBytes)
	case len(topology.Members) >= MaxMemberCount:
		return fmt.Errorf("%w: a cluster has at most %d nodes", ErrInvalidMembership, MaxMemberCount)
	}
	topology.Members = append(topology.Members, &schema.Member{Id: id, Address: member.Address, Zone: member.Zone, Metadata: member.Metadata})
	return nil
}
