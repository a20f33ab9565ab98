// Package placement assigns the replicas and leaders of Raft groups to nodes.
package placement

import (
	"cmp"
	"slices"
)

// ReplicaCount is the size of a group. With five replicas, one can restart while another is down.
const ReplicaCount = 5

// Node is a candidate for replicas.
type Node struct {
	ID           uint64
	Region, Zone string
}

// getZoneKey tells apart the equally named zones of two regions.
func (n Node) getZoneKey() [2]string { return [2]string{n.Region, n.Zone} }

// Rebalance returns an assignment of each group to min(ReplicaCount, len(nodes))
// nodes that stays close to current. The first node of a group is its leader. An
// even spread over regions, and then over zones, takes precedence over an even load. nodes must not be empty.
func Rebalance(nodes []Node, current [][]uint64) [][]uint64 {
	p := planner{nodes: nodes, nodesByID: map[uint64]Node{}, replicaCounts: map[uint64]int{}}
	for _, node := range nodes {
		p.nodesByID[node.ID] = node
	}
	groups := make([][]uint64, len(current))
	for index, group := range current {
		for _, id := range group {
			if _, exists := p.nodesByID[id]; exists {
				groups[index] = append(groups[index], id)
				p.replicaCounts[id]++
			}
		}
	}
	for index := range groups {
		for len(groups[index]) < min(ReplicaCount, len(nodes)) {
			groups[index] = append(groups[index], p.assignNode(index, groups[index], 0))
		}
	}
	for changed := true; changed; {
		changed = p.moveReplicas(groups)
	}
	for changed := true; changed; {
		changed = slices.ContainsFunc(nodes, func(node Node) bool { return shedLeadership(groups, node.ID) })
	}
	return groups
}

type planner struct {
	nodes         []Node
	nodesByID     map[uint64]Node
	replicaCounts map[uint64]int
}

// assignNode charges one replica to the best node outside others. Ties go to
// incumbent, if nonzero, and then rotate with groupIndex.
func (p *planner) assignNode(groupIndex int, others []uint64, incumbent uint64) uint64 {
	regionCounts, zoneCounts := map[string]int{}, map[[2]string]int{}
	for _, id := range others {
		regionCounts[p.nodesByID[id].Region]++
		zoneCounts[p.nodesByID[id].getZoneKey()]++
	}
	best := incumbent
	for offset := range p.nodes {
		node := p.nodes[(groupIndex+offset)%len(p.nodes)]
		order := cmp.Or(
			regionCounts[node.Region]-regionCounts[p.nodesByID[best].Region],
			zoneCounts[node.getZoneKey()]-zoneCounts[p.nodesByID[best].getZoneKey()],
			p.replicaCounts[node.ID]-p.replicaCounts[best],
		)
		if !slices.Contains(others, node.ID) && (best == 0 || order < 0) {
			best = node.ID
		}
	}
	p.replicaCounts[best]++
	return best
}

// moveReplicas moves each replica for which a strictly better node exists, leaders last.
func (p *planner) moveReplicas(groups [][]uint64) (changed bool) {
	for groupIndex, group := range groups {
		for index, id := range slices.Backward(group) {
			p.replicaCounts[id]--
			group[index] = p.assignNode(groupIndex, slices.Concat(group[:index], group[index+1:]), id)
			changed = changed || group[index] != id
		}
	}
	return changed
}

// shedLeadership searches breadth-first for a chain of transfers from source to
// a node that leads at least two groups fewer, and applies it.
func shedLeadership(groups [][]uint64, source uint64) bool {
	ledGroups := map[uint64][][]uint64{}
	for _, group := range groups {
		ledGroups[group[0]] = append(ledGroups[group[0]], group)
	}
	receivedGroup := map[uint64][]uint64{source: nil}
	for queue := []uint64{source}; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		if len(ledGroups[node])+2 <= len(ledGroups[source]) {
			for node != source {
				group := receivedGroup[node]
				index, previousLeader := slices.Index(group, node), group[0]
				group[0], group[index] = node, previousLeader
				node = previousLeader
			}
			return true
		}
		for _, group := range ledGroups[node] {
			for _, follower := range group[1:] {
				if _, visited := receivedGroup[follower]; !visited {
					receivedGroup[follower] = group
					queue = append(queue, follower)
				}
			}
		}
	}
	return false
}
