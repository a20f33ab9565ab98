// Package history defines the record of a load test or simulation, a recorder for
// it, and its JSON Lines file. It judges nothing; packages check and metrics do.
//
// A history is one Run, one Session per session, and one Summary. A Session can be
// evaluated with only the Run, so workers evaluate their sessions independently.
// Every instant is on the generator's clock and counts from time 0 of the run.
package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
)

// LadderPolicy is the name of the product's own recovery policy.
const LadderPolicy = "ladder"

// Run holds what is known before a run starts.
type Run struct {
	Scenario  string  `json:"scenario"`
	Seed      int64   `json:"seed"`
	Scale     float64 `json:"scale"`
	ByteScale float64 `json:"byte_scale"`
	Policy    string  `json:"policy"`
	// Deviations lists every other difference from the scenario file.
	Deviations         []string      `json:"deviations,omitempty"`
	SessionCount       int           `json:"session_count"`
	Duration           time.Duration `json:"duration_ns"`
	FPS                float64       `json:"fps"`
	AdmissionPerSecond float64       `json:"admission_per_s"`
	// FirstFaultAt is the start of the first event, or 0 if there is none.
	FirstFaultAt time.Duration          `json:"first_fault_ns"`
	Expectations []scenario.Expectation `json:"expectations,omitempty"`
	Faults       []Fault                `json:"faults,omitempty"`
}

// Fault is one event of the scenario, from the start of its first occurrence to the end
// of its last. For an effect that never ends, End is the start of the last occurrence.
type Fault struct {
	Name  string        `json:"name"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// listFaults returns the events of plan that occur, in order of their start.
func listFaults(plan *scenario.Plan) (faults []Fault) {
	indexes := map[*scenario.Event]int{}
	for _, occurrence := range plan.Occurrences {
		event := occurrence.Event
		if _, found := indexes[event]; !found {
			indexes[event] = len(faults)
			name := strings.Join(strings.Fields(
				fmt.Sprintln(formatEvent(event)+":", event.Target, event.Side, event.LinkName, event.Role)), " ")
			faults = append(faults, Fault{Name: name, Start: occurrence.Start})
		}
		fault := &faults[indexes[event]]
		if fault.End = max(fault.End, occurrence.Start); occurrence.End != clock.Never {
			fault.End = max(fault.End, min(occurrence.End, plan.Scenario.Duration))
		}
	}
	return faults
}

// NewRun describes a plan that runs the product's own policy at full bytes.
func NewRun(plan *scenario.Plan) *Run {
	run := &Run{
		Scenario:           plan.Scenario.Name,
		Seed:               plan.Scenario.Seed,
		Scale:              plan.Scale,
		ByteScale:          1,
		Policy:             LadderPolicy,
		SessionCount:       len(plan.Sessions),
		Duration:           plan.Scenario.Duration,
		FPS:                plan.Scenario.Video.FPS,
		AdmissionPerSecond: plan.Cluster.AdmissionPerSecond,
		Expectations:       plan.Scenario.Expectations,
		Faults:             listFaults(plan),
	}
	if len(plan.Occurrences) > 0 {
		run.FirstFaultAt = plan.Occurrences[0].Start
	}
	return run
}

// Summary holds the measurements of the cluster and of the generator itself.
type Summary struct {
	// PeakAdmissionsPerSecond is the most grants in any one-second window, the initial joins included.
	PeakAdmissionsPerSecond float64 `json:"peak_admissions_per_s"`
	PeakResumesPerSecond    float64 `json:"peak_resumes_per_s"`
	// AdmissionBudgetShare is the share of the budget spent in the AdmissionBacklogSeconds during which sessions waited.
	AdmissionBudgetShare    float64 `json:"admission_budget_share"`
	AdmissionBacklogSeconds float64 `json:"admission_backlog_s"`
	// The scheduling lag is how late the generator's own timers ran.
	SchedulingLagP99Ms float64 `json:"scheduling_lag_p99_ms"`
	SchedulingLagMaxMs float64 `json:"scheduling_lag_max_ms"`
	// GeneratorOverloaded invalidates the run.
	GeneratorOverloaded bool `json:"generator_overloaded"`
	// LaggedSessions has the IDs of the sessions on the workers that made it invalid.
	LaggedSessions []string `json:"lagged_sessions,omitempty"`
	Series         []Series `json:"series,omitempty"`
}

// Series is one value for each second from time 0, such as the admission queue depth.
type Series struct {
	// Chart is the title, with the unit, of the plot that shows the series.
	Chart  string    `json:"chart"`
	Name   string    `json:"name"`
	Values []float64 `json:"values"`
}

// Labels selects a session for expectations and breakdowns.
type Labels struct {
	// Sets names the groups and sets that contain the session, without "all".
	Sets []string `json:"sets,omitempty"`
	// FaultClass lists the kinds of the link and peer events on the session.
	FaultClass string `json:"fault_class,omitempty"`
	LinkType   string `json:"link_type,omitempty"`
	Transport  string `json:"transport,omitempty"`
	// FieldLinks has the names that LinkType joins.
	FieldLinks []string `json:"field_links,omitempty"`
}

// ListLabels returns the labels of a plan's sessions, by index, without Transport.
func ListLabels(plan *scenario.Plan) []Labels {
	labels := make([]Labels, len(plan.Sessions))
	for index := range labels {
		group := plan.GetSite(index).Group
		labels[index] = Labels{
			Sets:       []string{group.Name},
			FaultClass: classifyFaults(plan, index, scenario.Expert),
			LinkType:   strings.Join(group.FieldLinks, "+"),
			FieldLinks: group.FieldLinks,
		}
	}
	for _, set := range plan.Scenario.Sets {
		for _, index := range plan.ListSessions(set.Name) {
			labels[index].Sets = append(labels[index].Sets, set.Name)
		}
	}
	return labels
}

var pathSuffixes = map[scenario.Path]string{
	scenario.PathDirect: "(direct)", scenario.PathRelay: "(relay)", scenario.PathControl: "(control)",
}

func formatEvent(event *scenario.Event) string {
	blocked := event.Blocked[scenario.Up] | event.Blocked[scenario.Down]
	return cmp.Or(string(event.Action), string(event.Kind)) + pathSuffixes[blocked]
}

func classifyFaults(plan *scenario.Plan, session int, expert scenario.Side) string {
	var occurrences []*scenario.Occurrence
	for _, side := range []scenario.Side{scenario.Field, expert} {
		occurrences = append(occurrences, plan.ListPeerOccurrences(session, side)...)
		for _, link := range plan.ListLinks(session, side) {
			occurrences = append(occurrences, plan.ListLinkOccurrences(link)...)
		}
	}
	var names []string
	for _, occurrence := range occurrences {
		names = append(names, formatEvent(occurrence.Event))
	}
	slices.Sort(names)
	return cmp.Or(strings.Join(slices.Compact(names), "+"), "none")
}
