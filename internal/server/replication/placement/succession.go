package placement

import (
	"cmp"
	"slices"
)

// successionPassCount is how often each group chooses its successors. Later passes correct the first groups' choices.
const successionPassCount = 4

// OrderSuccessors returns groups with the followers of each in the order in which they should replace its leader. The
// leaders then stay evenly spread if one node fails, or one domain: a region, or a zone of a cluster without regions.
func OrderSuccessors(nodes []Node, groups [][]uint64) [][]uint64 {
	p := successionPlanner{domains: map[uint64]string{}, ledCounts: map[uint64]int{}, takeoverCounts: map[takeover]int{}}
	for _, node := range nodes {
		p.domains[node.ID] = cmp.Or(node.Region, node.Zone)
	}
	ordered := slices.Clone(groups)
	for _, group := range ordered {
		p.ledCounts[group[0]]++
		p.countTakeovers(group, 1)
	}
	for range successionPassCount {
		for index, group := range ordered {
			p.countTakeovers(group, -1)
			ordered[index] = p.chooseOrder(group)
			p.countTakeovers(ordered[index], 1)
		}
	}
	return ordered
}

// takeover is a successor's gain of a group after the failure of failedNode or, if that is zero, of failedDomain.
type takeover struct {
	failedNode, successor uint64
	failedDomain          string
}

type successionPlanner struct {
	domains        map[uint64]string
	ledCounts      map[uint64]int
	takeoverCounts map[takeover]int
}

// listTakeovers returns who gets group if its leader fails alone, and with its domain.
func (p *successionPlanner) listTakeovers(group []uint64) (takeovers []takeover) {
	leader, domain := group[0], p.domains[group[0]]
	if len(group) > 1 {
		takeovers = append(takeovers, takeover{failedNode: leader, successor: group[1]})
	}
	if index := slices.IndexFunc(group, func(id uint64) bool { return p.domains[id] != domain }); index >= 0 {
		takeovers = append(takeovers, takeover{failedDomain: domain, successor: group[index]})
	}
	return takeovers
}

func (p *successionPlanner) countTakeovers(group []uint64, increment int) {
	for _, current := range p.listTakeovers(group) {
		p.takeoverCounts[current] += increment
	}
}

// chooseOrder returns group with the first two followers that would then lead the fewest groups.
func (p *successionPlanner) chooseOrder(group []uint64) []uint64 {
	computeCost := func(order []uint64) (cost int) {
		for _, current := range p.listTakeovers(order) {
			load := p.ledCounts[current.successor] + p.takeoverCounts[current]
			cost += load * load
		}
		return cost
	}
	best := group
	for first := 1; first < len(group); first++ {
		for second := 2; second < len(group); second++ {
			order := slices.Clone(group)
			order[1], order[first] = order[first], order[1]
			order[2], order[second] = order[second], order[2]
			if computeCost(order) < computeCost(best) {
				best = order
			}
		}
	}
	return best
}
