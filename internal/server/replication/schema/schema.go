// Package schema defines the wire and disk formats of the replication layer.
package schema

import (
	"cmp"
	"slices"
)

// Compare orders positions by term, then index. A nil position is the lowest.
func (p *Position) Compare(other *Position) int {
	return cmp.Or(cmp.Compare(p.GetTerm(), other.GetTerm()), cmp.Compare(p.GetIndex(), other.GetIndex()))
}

// Includes reports whether node must keep a replica under this configuration.
func (r *ReplicaSet) Includes(node uint64) bool {
	return slices.Contains(r.GetVoters(), node) || slices.Contains(r.GetLearners(), node) ||
		slices.Contains(r.GetPreviousVoters(), node)
}

// Precedes reports whether r is older than other. A nil configuration is the oldest.
func (r *ReplicaSet) Precedes(other *ReplicaSet) bool {
	return r.GetPosition().Compare(other.GetPosition()) < 0
}

// Supersedes orders committed configurations by lineage and then by position. A nil configuration is the oldest.
func (r *ReplicaSet) Supersedes(other *ReplicaSet) bool {
	return cmp.Or(cmp.Compare(r.GetLineage(), other.GetLineage()), r.GetPosition().Compare(other.GetPosition())) > 0
}

// Compare orders topologies by lineage, term and version, since a lost history may have reached a later term or version.
func (t *Topology) Compare(other *Topology) int {
	return cmp.Or(cmp.Compare(t.Lineage, other.Lineage), cmp.Compare(t.Term, other.Term), cmp.Compare(t.Version, other.Version))
}

// CompareTopology is [Topology.Compare] of the sender's topology with other.
func (a *Announcement) CompareTopology(other *Topology) int {
	return (&Topology{Lineage: a.TopologyLineage, Term: a.TopologyTerm, Version: a.TopologyVersion}).Compare(other)
}

// FindMember returns the member with the given ID, or nil.
func (t *Topology) FindMember(id uint64) *Member {
	index := slices.IndexFunc(t.Members, func(member *Member) bool { return member.Id == id })
	if index < 0 {
		return nil
	}
	return t.Members[index]
}

// Iterate yields each node and its generation. g may be nil.
func (g *Generations) Iterate(yield func(node, generation uint64) bool) {
	for index := range min(len(g.GetNodes()), len(g.GetValues())) {
		if !yield(g.Nodes[index], g.Values[index]) {
			return
		}
	}
}

// FindGeneration returns that of node, or 0.
func (g *Generations) FindGeneration(node uint64) uint64 {
	for id, generation := range g.Iterate {
		if id == node {
			return generation
		}
	}
	return 0
}

// Encode serializes a message of this package, which cannot fail.
func Encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}
