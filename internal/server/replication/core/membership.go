package core

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/server/replication/schema"
)

// ListMembers returns the member list, sorted by ID. The result is never modified,
// and the caller must not modify it.
func (c *Core) ListMembers() []Member {
	if c.members == nil {
		for _, m := range c.topology.Members {
			c.members = append(c.members, Member{NodeID(m.Id), m.Address, m.Zone, m.Metadata, m.Leaving, m.Region})
		}
	}
	return c.members
}

// changeHistoryLength is the number of change IDs that a topology keeps. A change
// whose ID was dropped before its node saw it is submitted again.
const changeHistoryLength = 32

// MembershipChange is a request to add or remove one member. It belongs to one [Core].
type MembershipChange struct {
	core *Core
	// id appears in the topology once the change is committed. The member list
	// alone proves nothing, because the local copy may be stale.
	id          uint64
	edit        func(*schema.Topology) error
	isCommitted bool
	// leaving is the member being removed, or zero.
	leaving uint64
}

// AddMember returns a change that adds member or, if its ID exists, updates its
// entry and cancels its removal. Replicas move after the change completes.
func (c *Core) AddMember(member Member) *MembershipChange {
	edit := func(topology *schema.Topology) error {
		existing := topology.FindMember(uint64(member.ID))
		if existing == nil && countActiveMembers(topology) < minResizableMemberCount {
			return fmt.Errorf(
				"%w: a cluster of fewer than %d nodes cannot grow", ErrInvalidMembership, minResizableMemberCount,
			)
		}
		if existing != nil && existing.Address != member.Address && c.isReachable(existing.Id) {
			return fmt.Errorf("%w: node ID %d is in use at %s", ErrInvalidMembership, member.ID, existing.Address)
		}
		if err := putMember(topology, member); err != nil || existing == nil {
			return err
		}
		added := topology.FindMember(existing.Id)
		added.Zone, added.Region = cmp.Or(added.Zone, existing.Zone), existing.Region
		if added.Metadata == nil {
			added.Metadata = existing.Metadata
		}
		return nil
	}
	return &MembershipChange{core: c, id: c.random.Uint64(), edit: edit}
}

// RemoveMember returns a change that moves all replicas off node id, which may be
// down. It completes when id holds no replica and is no longer a member.
func (c *Core) RemoveMember(id NodeID) *MembershipChange {
	edit := func(topology *schema.Topology) error {
		member := topology.FindMember(uint64(id))
		if member == nil {
			return nil
		}
		member.Leaving = true
		if countActiveMembers(topology) >= minResizableMemberCount {
			return nil
		}
		remedy := "add the replacement first"
		for _, other := range topology.Members {
			if other.Leaving && other != member {
				remedy = fmt.Sprintf("node %d is being removed too, and adding it again cancels that", other.Id)
			}
		}
		return fmt.Errorf("%w: at least %d nodes must remain; %s", ErrInvalidMembership, minResizableMemberCount, remedy)
	}
	return &MembershipChange{core: c, id: c.random.Uint64(), edit: edit, leaving: uint64(id)}
}

// Advance submits the change unless it is committed. Call it periodically until
// it reports completion or an error.
func (m *MembershipChange) Advance() (isComplete bool, err error) {
	current := m.core.topology
	m.isCommitted = m.isCommitted || slices.Contains(current.ChangeIds, m.id)
	if m.isCommitted {
		member := current.FindMember(m.leaving)
		if member != nil && !member.Leaving {
			return false, fmt.Errorf("%w: node %d was added again during its removal", ErrInvalidMembership, m.leaving)
		}
		return member == nil, nil
	}
	if current.Version == 0 || m.core.getTopologyGroup().leader == 0 {
		return false, nil
	}
	edited := current.CloneVT()
	if err := m.edit(edited); err != nil {
		return false, err
	}
	edited.ChangeIds = append(edited.ChangeIds[max(0, len(edited.ChangeIds)+1-changeHistoryLength):], m.id)
	m.core.submitTopology(edited)
	return false, nil
}

func countActiveMembers(topology *schema.Topology) int {
	count := 0
	for _, member := range topology.Members {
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
	case member.ID == 0 || member.ID > maxNodeID:
		return fmt.Errorf("%w: node ID is %d, expected 1 to %d", ErrInvalidMembership, id, maxNodeID)
	case member.Address == "":
		return fmt.Errorf("%w: node %d has no address", ErrInvalidMembership, id)
	case max(len(member.Address), len(member.Zone), len(member.Metadata)) > MaxMetadataBytes:
		return fmt.Errorf(
			"%w: the address, zone or metadata of node %d exceeds %d bytes", ErrInvalidMembership, id, MaxMetadataBytes,
		)
	case len(topology.Members) >= maxMemberCount:
		return fmt.Errorf("%w: a cluster has at most %d nodes", ErrInvalidMembership, maxMemberCount)
	}
	topology.Members = append(
		topology.Members, &schema.Member{Id: id, Address: member.Address, Zone: member.Zone, Metadata: member.Metadata},
	)
	return nil
}
