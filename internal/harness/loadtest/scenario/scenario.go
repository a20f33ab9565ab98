// Package scenario parses load test scenarios (docs/scenarios.md) and expands
// them into a [Plan]: the concrete sites, sessions and timed faults of one run.
//
// Every instant is a duration since time 0 of the run.
package scenario

import (
	"slices"
	"time"
)

// Scenario is a parsed and validated scenario file, before scaling.
type Scenario struct {
	Name string
	// Seed seeds every random draw. A caller may replace it before [Scenario.Expand].
	Seed     int64
	Duration time.Duration
	Cluster  Cluster
	Regions  Regions
	Region   Distribution
	Video    Video
	Speech   Speech
	Links    map[string]Link
	// The slices below are in file order.
	Groups       []Group
	Sets         []Set
	Events       []Event
	Expectations []Expectation
}

// Cluster gives the node counts and limits of the cluster under test.
type Cluster struct {
	SignalingCount     int
	RelayCount         int
	AdmissionPerSecond float64
	// RelayMbps is the egress limit of each relay.
	RelayMbps float64
	// SFUCount is 0 without group calls. SFULegCount is the limit of each SFU.
	SFUCount, SFULegCount int
}

// Video describes the stream of every field peer.
type Video struct {
	FPS           float64
	MinKbps       float64
	MaxKbps       float64
	KeyframeRatio float64
}

// Group is a population of sessions with the same links.
type Group struct {
	Name string
	// SessionCount is the count at scale factor 1.
	SessionCount int
	SiteSize     Distribution
	FieldLinks   []string
	// ExpertLinks holds the equally likely links of an expert. ExpertCount is nil unless the sessions are group calls.
	ExpertLinks    []string
	ExpertCount    Distribution
	RelayOnlyShare float64
	RecordedShare  float64
	// Region is nil if the scenario's applies. ExpertRegion is nil if the experts are in the site's region.
	Region, ExpertRegion Distribution
	// JoinAtSeconds is nil if the sessions are initial.
	JoinAtSeconds Distribution
	FileShare     float64
	// FileSizeBytes is nil if the group has no files key.
	FileSizeBytes Distribution
}

// AllSet is the name of the predefined set of all sites.
const AllSet = "all"

// Set selects sites from groups and earlier sets.
type Set struct {
	Name   string
	From   []string
	Except []string
	// Regions and RelayOnly are nil if the filter is absent.
	Regions   []int
	RelayOnly *bool
	Slice     [2]float64
}

// Interval is a range of time that includes Start and excludes End.
type Interval struct{ Start, End time.Duration }

// Contains reports whether instant is in the interval.
func (i Interval) Contains(instant time.Duration) bool { return i.Start <= instant && instant < i.End }

// ListTraces returns the sorted names of the trace files that links and events use.
func (s *Scenario) ListTraces() []string {
	var names []string
	for _, link := range s.Links {
		names = append(names, link.Capacity[Up].Trace, link.Capacity[Down].Trace)
	}
	for _, event := range s.Events {
		var link Link
		event.linkValues.apply(&link)
		names = append(names, link.Capacity[Up].Trace, link.Capacity[Down].Trace)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}
