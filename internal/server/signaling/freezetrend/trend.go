// Package freezetrend sums the freezes of a period by minute, and by region, relay, site, source and session.
package freezetrend

import (
	"maps"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// MaxMinuteCount is the length of the longest period.
	MaxMinuteCount = 60
	// MaxGroupCount is the number of groups that a merged summary lists in each dimension and minute.
	MaxGroupCount = 50
	// MaxShardGroupCount is the number of groups that a shard's summary lists in each dimension.
	MaxShardGroupCount = 2048
	// WorstSessionCount sessions are listed for their total, and as many for their longest freeze.
	WorstSessionCount = 10
)

// Session is the freezes of one session. Region and Site are "" if it has none.
type Session struct {
	ID, Region, Site string
	Records          []*wire.Freeze
	// Open is the freeze in progress, or nil.
	Open *wire.Freeze
	// HasDeletedRecords is true if records before Records have exceeded the session's limit.
	HasDeletedRecords bool
}

// Sum accumulates the freezes that overlap a period, each with its whole duration.
type Sum struct {
	period                *nodewire.FreezePeriod
	dimensions            map[nodewire.FreezeDimension]groupSet
	regionsByMinute       map[int64]groupSet
	truncatedSessionCount uint64
	hasOmittedGroups      bool
}

// NewSum returns an empty sum.
func NewSum(period *nodewire.FreezePeriod) *Sum {
	return &Sum{period: period, dimensions: map[nodewire.FreezeDimension]groupSet{}, regionsByMinute: map[int64]groupSet{}}
}

func loadSet[Key comparable](sets map[Key]groupSet, key Key) groupSet {
	if sets[key] == nil {
		sets[key] = groupSet{}
	}
	return sets[key]
}

// sourceNames holds the API's name of each source, and none for NO_FREEZE_SOURCE.
var sourceNames = func() map[wire.FreezeSource]string {
	names := map[wire.FreezeSource]string{}
	for value, name := range wire.FreezeSource_name {
		names[wire.FreezeSource(value)] = strings.ToLower(name)
	}
	delete(names, wire.FreezeSource_NO_FREEZE_SOURCE)
	return names
}()

// AddSession must be called at most once for each session.
func (s *Sum) AddSession(session Session) {
	total, mayLackRecords := new(nodewire.FreezeGroup), session.HasDeletedRecords
	for _, record := range session.Records {
		mayLackRecords = mayLackRecords && record.GetWallStartMs() > s.period.GetStartMs()
		if record.GetWallStartMs()+int64(record.DurationMs) > s.period.GetStartMs() {
			s.addFreeze(&session, record, total)
		}
	}
	if session.Open != nil {
		s.addFreeze(&session, session.Open, total)
	}
	if total.Count == 0 {
		return
	}
	if mayLackRecords {
		s.truncatedSessionCount++
	}
	loadSet(s.dimensions, nodewire.FreezeDimension_BY_REGION).addFreezes(session.Region, total)
	loadSet(s.dimensions, nodewire.FreezeDimension_BY_SITE).addFreezes(session.Site, total)
	loadSet(s.dimensions, nodewire.FreezeDimension_BY_SESSION).addFreezes(session.ID, total)
	loadSet(s.dimensions, nodewire.FreezeDimension_TOTAL).addFreezes("", total)
	for dimension, set := range s.dimensions {
		if len(set) >= 2*MaxShardGroupCount || dimension == nodewire.FreezeDimension_BY_SESSION && len(set) >= 8*WorstSessionCount {
			s.trimDimension(dimension, MaxShardGroupCount)
		}
	}
}

func (s *Sum) addFreeze(session *Session, freeze *wire.Freeze, total *nodewire.FreezeGroup) {
	added := nodewire.FreezeGroup{Count: 1, TotalMs: uint64(freeze.DurationMs), LongestMs: freeze.DurationMs, LongestSessionId: session.ID}
	if freeze == session.Open {
		added.OpenCount = 1
	}
	if freeze.IsApproximate {
		added.ApproximateCount = 1
	}
	addFigures(total, &added)
	loadSet(s.dimensions, nodewire.FreezeDimension_BY_RELAY).addFreezes(freeze.RouteBefore.GetRelayId(), &added)
	loadSet(s.dimensions, nodewire.FreezeDimension_BY_SOURCE).addFreezes(sourceNames[freeze.Source], &added)
	if minute, isFound := s.period.FindMinute(freeze.GetWallStartMs()); isFound {
		loadSet(s.regionsByMinute, minute).addFreezes(session.Region, &added)
	}
}

// trimDimension loses nothing of the worst sessions, because no later part adds to a session.
func (s *Sum) trimDimension(dimension nodewire.FreezeDimension, groupCount int) {
	if dimension == nodewire.FreezeDimension_BY_SESSION {
		s.dimensions[dimension].keepWorst(WorstSessionCount, compareTotals, compareLongest)
	} else if s.dimensions[dimension].keepWorst(groupCount, compareTotals) {
		s.hasOmittedGroups = true
	}
}

// BuildSummary returns the summary of one shard.
func (s *Sum) BuildSummary() *nodewire.FreezeSummary { return s.buildSummary(MaxShardGroupCount) }

func (s *Sum) buildSummary(groupCount int) *nodewire.FreezeSummary {
	summary := &nodewire.FreezeSummary{TruncatedSessionCount: s.truncatedSessionCount}
	for _, dimension := range slices.Sorted(maps.Keys(s.dimensions)) {
		s.trimDimension(dimension, groupCount)
		summary.Groups = append(summary.Groups, s.dimensions[dimension].listGroups(dimension)...)
	}
	for _, minute := range slices.Sorted(maps.Keys(s.regionsByMinute)) {
		regions := s.regionsByMinute[minute]
		s.hasOmittedGroups = regions.keepWorst(MaxGroupCount, compareTotals) || s.hasOmittedGroups
		summary.Minutes = append(summary.Minutes,
			&nodewire.FreezeMinute{Minute: minute, Regions: regions.listGroups(nodewire.FreezeDimension_BY_REGION)})
	}
	summary.HasOmittedGroups = s.hasOmittedGroups
	return summary
}

// MergeSummaries returns the sum of the shards' summaries. Minutes are in order, and each dimension's groups worst first.
func MergeSummaries(parts []*nodewire.FreezeSummary) *nodewire.FreezeSummary {
	sum := NewSum(nil)
	for _, part := range parts {
		for _, group := range part.Groups {
			loadSet(sum.dimensions, group.Dimension).addFreezes(group.Name, group)
		}
		for _, minute := range part.Minutes {
			for _, region := range minute.Regions {
				loadSet(sum.regionsByMinute, minute.Minute).addFreezes(region.Name, region)
			}
		}
	}
	merged := sum.buildSummary(MaxGroupCount)
	// What the merge itself omits changes no listed sum.
	merged.HasOmittedGroups = slices.ContainsFunc(parts, (*nodewire.FreezeSummary).GetHasOmittedGroups)
	for _, part := range parts {
		merged.TruncatedSessionCount += part.TruncatedSessionCount
		merged.CompleteSinceMs = max(merged.CompleteSinceMs, part.CompleteSinceMs)
		merged.Sessions = append(merged.Sessions, part.Sessions...)
	}
	return merged
}
