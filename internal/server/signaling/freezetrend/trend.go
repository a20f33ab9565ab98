// Package freezetrend sums recent freezes by minute and by region, relay, site and source.
// Its memory, and the cost of a summary, do not depend on the number of sessions or freezes.
package freezetrend

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

const (
	// MaxMinuteCount is the length of a Trend.
	MaxMinuteCount = 60
	// MaxGroupCount is the number of groups that a minute keeps for sure, and that a summary lists, in each dimension.
	MaxGroupCount = 50
)

// Freeze is one recorded freeze. Names holds its group in each dimension, or "" where it has none.
type Freeze struct {
	SessionID  string
	StartedAt  time.Time
	DurationMs uint32
	Names      map[nodewire.FreezeDimension]string
}

// groupSet holds the groups of one dimension by name.
type groupSet map[string]*nodewire.FreezeGroup

func (s groupSet) addGroup(added *nodewire.FreezeGroup) {
	group := s[added.Name]
	if group == nil {
		s[added.Name] = added.CloneVT()
		return
	}
	group.Count, group.TotalMs = group.Count+added.Count, group.TotalMs+added.TotalMs
	if added.LongestMs > group.LongestMs {
		group.LongestMs, group.LongestSessionId = added.LongestMs, added.LongestSessionId
	}
}

// listWorst returns the groups with the most frozen time, worst first.
func (s groupSet) listWorst() []*nodewire.FreezeGroup {
	sorted := slices.SortedFunc(maps.Values(s), func(a, b *nodewire.FreezeGroup) int {
		return cmp.Or(cmp.Compare(b.TotalMs, a.TotalMs), cmp.Compare(a.Name, b.Name))
	})
	return sorted[:min(len(sorted), MaxGroupCount)]
}

type dimensionSets map[nodewire.FreezeDimension]groupSet

func (d dimensionSets) addGroups(groups ...*nodewire.FreezeGroup) {
	for _, group := range groups {
		if d[group.Dimension] == nil {
			d[group.Dimension] = groupSet{}
		}
		d[group.Dimension].addGroup(group)
	}
}

// Trend holds the freezes that one node has recorded. The zero value is usable, and safe for concurrent use.
type Trend struct {
	// mutex protects minutes, whose keys are Unix times divided by 60.
	mutex   sync.Mutex
	minutes map[int64]dimensionSets
}

func getMinute(instant time.Time) int64 { return instant.Unix() / 60 }

// AddFreeze counts freeze in the minute of its start, or in the nearest one that the Trend has.
func (t *Trend) AddFreeze(now time.Time, freeze Freeze) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	first, last := getMinute(now)-MaxMinuteCount+1, getMinute(now)
	minute := min(max(getMinute(freeze.StartedAt), first), last)
	if t.minutes == nil {
		t.minutes = map[int64]dimensionSets{}
	}
	if t.minutes[minute] == nil {
		maps.DeleteFunc(t.minutes, func(kept int64, _ dimensionSets) bool { return kept < first || kept > last })
		t.minutes[minute] = dimensionSets{}
	}
	sets := t.minutes[minute]
	for dimension, name := range freeze.Names {
		sets.addGroups(&nodewire.FreezeGroup{
			Dimension: dimension, Name: name, Count: 1,
			TotalMs: uint64(freeze.DurationMs), LongestMs: freeze.DurationMs, LongestSessionId: freeze.SessionID,
		})
		if full := sets[dimension]; len(full) >= 4*MaxGroupCount {
			delete(sets, dimension)
			sets.addGroups(full.listWorst()...)
		}
	}
}

// Summarize returns the freezes that started in the minuteCount minutes up to now.
func (t *Trend) Summarize(now time.Time, minuteCount int) *nodewire.FreezeSummary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var parts []*nodewire.FreezeSummary
	for minute, sets := range t.minutes {
		if age := getMinute(now) - minute; age >= 0 && age < int64(minuteCount) {
			regions := &nodewire.FreezeMinute{Minute: minute, Regions: sets[nodewire.FreezeDimension_BY_REGION].listWorst()}
			part := &nodewire.FreezeSummary{Minutes: []*nodewire.FreezeMinute{regions}}
			for _, set := range sets {
				part.Groups = slices.AppendSeq(part.Groups, maps.Values(set))
			}
			parts = append(parts, part)
		}
	}
	return MergeSummaries(parts)
}

// MergeSummaries returns the sum of parts, which may be nil. Minutes are in order, and each dimension's groups worst first.
func MergeSummaries(parts []*nodewire.FreezeSummary) *nodewire.FreezeSummary {
	sets, minutes := dimensionSets{}, map[int64]dimensionSets{}
	for _, part := range parts {
		sets.addGroups(part.GetGroups()...)
		for _, added := range part.GetMinutes() {
			if minutes[added.Minute] == nil {
				minutes[added.Minute] = dimensionSets{}
			}
			minutes[added.Minute].addGroups(added.Regions...)
		}
	}
	merged := new(nodewire.FreezeSummary)
	for _, dimension := range slices.Sorted(maps.Keys(sets)) {
		merged.Groups = append(merged.Groups, sets[dimension].listWorst()...)
	}
	for _, minute := range slices.Sorted(maps.Keys(minutes)) {
		regions := minutes[minute][nodewire.FreezeDimension_BY_REGION].listWorst()
		merged.Minutes = append(merged.Minutes, &nodewire.FreezeMinute{Minute: minute, Regions: regions})
	}
	return merged
}
