package freezetrend

import (
	"cmp"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// groupSet holds the groups of one dimension by name.
type groupSet map[string]*nodewire.FreezeGroup

// addFreezes adds the figures of added to the group name.
func (s groupSet) addFreezes(name string, added *nodewire.FreezeGroup) {
	if s[name] == nil {
		s[name] = &nodewire.FreezeGroup{Name: name}
	}
	addFigures(s[name], added)
}

func addFigures(group, added *nodewire.FreezeGroup) {
	group.Count, group.TotalMs = group.Count+added.Count, group.TotalMs+added.TotalMs
	group.OpenCount, group.ApproximateCount = group.OpenCount+added.OpenCount, group.ApproximateCount+added.ApproximateCount
	// The IDs decide a tie, so that the result does not depend on the order of the sessions.
	if cmp.Or(cmp.Compare(added.LongestMs, group.LongestMs), cmp.Compare(added.LongestSessionId, group.LongestSessionId)) > 0 {
		group.LongestMs, group.LongestSessionId = added.LongestMs, added.LongestSessionId
	}
}

func compareTotals(a, b *nodewire.FreezeGroup) int {
	return cmp.Or(cmp.Compare(b.TotalMs, a.TotalMs), cmp.Compare(a.Name, b.Name))
}

func compareLongest(a, b *nodewire.FreezeGroup) int {
	return cmp.Or(cmp.Compare(b.LongestMs, a.LongestMs), compareTotals(a, b))
}

// keepWorst deletes each group that is not among the first count in any of orders, and reports whether there was one.
func (s groupSet) keepWorst(count int, orders ...func(a, b *nodewire.FreezeGroup) int) (hasDeleted bool) {
	if len(s) <= count {
		return false
	}
	groups := slices.Collect(maps.Values(s))
	clear(s)
	for _, compare := range orders {
		slices.SortFunc(groups, compare)
		for _, group := range groups[:count] {
			s[group.Name] = group
		}
	}
	return len(s) < len(groups)
}

func (s groupSet) listGroups(dimension nodewire.FreezeDimension) []*nodewire.FreezeGroup {
	groups := slices.SortedFunc(maps.Values(s), compareTotals)
	for _, group := range groups {
		group.Dimension = dimension
	}
	return groups
}
