package metrics

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// Guards are the statistics reported beside excess freeze. Each exposes a way to
// shorten freezes at the user's expense.
var Guards = []scenario.Expectation{
	{Metric: scenario.VideoKbps, Stat: "p50", Percentile: 50},
	{Metric: scenario.Restarts, Stat: "mean"},
	{Metric: scenario.RelayedRatio, Stat: "mean"},
	{Metric: scenario.OverheadRatio, Stat: "p50", Percentile: 50},
	{Metric: scenario.JoinTime, Stat: "p99", Percentile: 99},
	{Metric: scenario.SaveGap, Stat: "p99", Percentile: 99},
	{Metric: scenario.ThumbnailTime, Stat: "mean"},
}

// Cohort summarizes, over the whole run, the sessions that share one label.
type Cohort struct {
	// Dimension is "set", "fault_class", "link_type", "transport" or, in an invalid run, "generator".
	Dimension        string `json:"dimension"`
	Name             string `json:"name"`
	SessionCount     int    `json:"session_count"`
	StalledCount     int    `json:"stalled_count"`
	UnrecoveredCount int    `json:"unrecovered_count"`
	// ExcessFreeze has the percentiles 0 to 100, in seconds, over the sessions that
	// stalled, so that unaffected sessions do not dilute it.
	ExcessFreeze [101]Value      `json:"excess_freeze_percentiles_s"`
	Worst        []SessionSample `json:"worst_sessions,omitempty"`
	// Guards has the statistic of each of the Guards that has samples.
	Guards map[scenario.Metric]Value `json:"guards"`
}

type dimension struct {
	name      string
	listNames func(*Measurement) []string
}

var dimensions = []dimension{
	{"set", func(*Measurement) []string { return []string{scenario.AllSet} }},
	{"set", func(m *Measurement) []string { return m.Sets }},
	{"fault_class", func(m *Measurement) []string { return []string{m.FaultClass} }},
	{"link_type", func(m *Measurement) []string { return []string{m.LinkType} }},
	{"transport", func(m *Measurement) []string { return []string{m.Transport} }},
}

// newGeneratorDimension shows whether the worst freezes of an invalid run are those of the workers that lagged.
func newGeneratorDimension(laggedSessions []string) dimension {
	sorted := slices.Sorted(slices.Values(laggedSessions))
	return dimension{"generator", func(m *Measurement) []string {
		// The ID of a viewer's leg is that of its call, with the viewer's number.
		id := strings.TrimSuffix(m.ID, fmt.Sprint(".", m.Viewer))
		if _, hasLagged := slices.BinarySearch(sorted, id); hasLagged {
			return []string{"lagged"}
		}
		return []string{"timely"}
	}}
}

// ListCohorts returns the cohort of all sessions, then the others by dimension and name.
func ListCohorts(measurements []Measurement, laggedSessions []string) []Cohort {
	var cohorts []Cohort
	dimensions := slices.Clip(dimensions)
	if len(laggedSessions) > 0 {
		dimensions = append(dimensions, newGeneratorDimension(laggedSessions))
	}
	for _, dimension := range dimensions {
		members := map[string][]*Measurement{}
		for index := range measurements {
			for _, name := range dimension.listNames(&measurements[index]) {
				members[name] = append(members[name], &measurements[index])
			}
		}
		delete(members, "")
		for _, name := range slices.Sorted(maps.Keys(members)) {
			cohorts = append(cohorts, summarizeCohort(dimension.name, name, members[name]))
		}
	}
	return cohorts
}

func summarizeCohort(dimension, name string, members []*Measurement) Cohort {
	cohort := Cohort{Dimension: dimension, Name: name, SessionCount: len(members), Guards: map[scenario.Metric]Value{}}
	var freezes []SessionSample
	for _, member := range members {
		if member.StallCount > 0 {
			freezes = append(freezes, SessionSample{member.ID, member.ExcessFreeze})
		}
		if member.Unrecovered {
			cohort.UnrecoveredCount++
		}
	}
	if cohort.StalledCount = len(freezes); len(freezes) > 0 {
		values := sortSamples(freezes)
		for percentile := range cohort.ExcessFreeze {
			cohort.ExcessFreeze[percentile] = values.getPercentile(float64(percentile))
		}
		cohort.Worst = listHighest(freezes)
	}
	for index, guard := range Guards {
		var samples []Value
		for _, member := range members {
			samples = append(samples, member.GuardSamples[index]...)
		}
		if len(samples) > 0 {
			cohort.Guards[guard.Metric] = newDistribution(samples).getStatistic(guard)
		}
	}
	return cohort
}
