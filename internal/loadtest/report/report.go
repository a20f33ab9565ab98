// Package report turns the sessions of a run into its verdict, as text, JSON and HTML.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/loadtest/analysis"
	"github.com/galewright/galewright/internal/loadtest/check"
	"github.com/galewright/galewright/internal/loadtest/history"
	"github.com/galewright/galewright/internal/loadtest/metrics"
	"github.com/galewright/galewright/internal/loadtest/scenario"
)

// maxExampleCount limits the violations that are kept of each invariant. All are counted.
const maxExampleCount = 20

// Results accumulates evaluated sessions. The zero value is empty. Workers send
// theirs to the coordinator as JSON. It is not safe for concurrent use.
type Results struct {
	Measurements []metrics.Measurement   `json:"measurements"`
	StatusCounts metrics.StatusCounts    `json:"status_counts"`
	Invariants   map[int]InvariantResult `json:"invariants"`
	Coverage     Coverage                `json:"coverage"`
}

// InvariantResult is the verdict on one invariant.
type InvariantResult struct {
	ID             int    `json:"id"`
	Summary        string `json:"summary"`
	ViolationCount int    `json:"violations"`
	// Examples has the earliest violations.
	Examples []check.Violation `json:"examples,omitempty"`
}

// Coverage counts what the invariants were checked on, so that a pass on no evidence is visible.
type Coverage struct {
	FreshFrameCount    int `json:"fresh_frames"`
	StallCount         int `json:"stalls"`
	AttemptCount       int `json:"attempts"`
	TransferCount      int `json:"transfers"`
	ComparedFileCount  int `json:"compared_files"`
	ActionCount        int `json:"user_actions"`
	RegistryStateCount int `json:"final_registry_states"`
}

// Report is the outcome of a run.
type Report struct {
	Run history.Run `json:"run"`
	// Passed is true if the generator was not overloaded, every session was evaluated,
	// and every invariant and every promise and floor expectation holds.
	Passed       bool                        `json:"passed"`
	Invariants   []InvariantResult           `json:"invariants"`
	Expectations []metrics.ExpectationResult `json:"expectations"`
	// StandbyCoverage is the share of direct sessions with a relay path when the first fault started.
	StandbyCoverage       float64  `json:"standby_coverage"`
	EvaluatedSessionCount int      `json:"evaluated_sessions"`
	Coverage              Coverage `json:"coverage"`
	history.Summary
	Cohorts []metrics.Cohort `json:"cohorts"`
}

// AddSession checks and measures one session, and keeps no reference to its records.
func (r *Results) AddSession(run *history.Run, recorded *history.Session) error {
	session, err := analysis.Analyze(run, recorded)
	if err != nil {
		return err
	}
	measurement, err := metrics.MeasureSession(session)
	if err != nil {
		return err
	}
	invariants := map[int]InvariantResult{}
	for _, violation := range check.FindViolations(session) {
		previous := invariants[violation.Invariant]
		invariants[violation.Invariant] = InvariantResult{ViolationCount: previous.ViolationCount + 1, Examples: append(previous.Examples, violation)}
	}
	r.Merge(&Results{[]metrics.Measurement{measurement}, metrics.CountStatuses(session), invariants, measureCoverage(session)})
	return nil
}

// Merge adds the results of other sessions of the same run.
func (r *Results) Merge(other *Results) {
	if r.StatusCounts == nil {
		r.StatusCounts = metrics.StatusCounts{}
	}
	if r.Invariants == nil {
		r.Invariants = map[int]InvariantResult{}
	}
	r.Measurements = append(r.Measurements, other.Measurements...)
	r.StatusCounts.Add(other.StatusCounts)
	r.Coverage.add(other.Coverage)
	for id, added := range other.Invariants {
		examples := slices.Concat(r.Invariants[id].Examples, added.Examples)
		slices.SortStableFunc(examples, func(a, b check.Violation) int {
			return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Session, b.Session))
		})
		r.Invariants[id] = InvariantResult{
			ViolationCount: r.Invariants[id].ViolationCount + added.ViolationCount,
			Examples:       examples[:min(len(examples), maxExampleCount)],
		}
	}
}

func measureCoverage(session *analysis.Session) Coverage {
	coverage := Coverage{
		FreshFrameCount: len(session.FreshFrames),
		StallCount:      len(session.Stalls),
		AttemptCount:    len(session.Attempts),
		TransferCount:   len(session.Files),
		ActionCount:     len(session.Actions),
	}
	for _, digest := range session.Digests {
		if digest.Received {
			coverage.ComparedFileCount++
		}
	}
	if session.Registry != nil {
		coverage.RegistryStateCount = 1
	}
	return coverage
}

func (c *Coverage) add(other Coverage) {
	c.FreshFrameCount += other.FreshFrameCount
	c.StallCount += other.StallCount
	c.AttemptCount += other.AttemptCount
	c.TransferCount += other.TransferCount
	c.ComparedFileCount += other.ComparedFileCount
	c.ActionCount += other.ActionCount
	c.RegistryStateCount += other.RegistryStateCount
}

// Build returns the report on the results of all sessions of a run.
func Build(run *history.Run, results *Results, summary *history.Summary) *Report {
	report := &Report{
		Run:                   *run,
		Passed:                len(results.Measurements) == run.SessionCount && !summary.GeneratorOverloaded,
		Expectations:          metrics.EvaluateExpectations(run.Expectations, results.Measurements),
		StandbyCoverage:       computeStandbyCoverage(results.Measurements),
		EvaluatedSessionCount: len(results.Measurements),
		Coverage:              results.Coverage,
		Summary:               *summary,
		Cohorts:               metrics.ListCohorts(results.Measurements),
	}
	report.Run.Expectations = nil // Each result repeats its definition.
	for _, invariant := range check.Invariants {
		result := results.Invariants[invariant.ID]
		result.ID, result.Summary = invariant.ID, invariant.Summary
		report.Invariants = append(report.Invariants, result)
		report.Passed = report.Passed && result.ViolationCount == 0
	}
	for _, expectation := range report.Expectations {
		report.Passed = report.Passed && (expectation.Passed || expectation.Basis == scenario.BasisGoal)
	}
	report.Series = nil
	for _, status := range slices.Sorted(maps.Keys(results.StatusCounts)) {
		report.Series = append(report.Series, history.Series{Chart: "Sessions by the expert's status", Name: strings.ToLower(status.String()), Values: results.StatusCounts[status]})
	}
	report.Series = append(report.Series, summary.Series...)
	return report
}

func computeStandbyCoverage(measurements []metrics.Measurement) float64 {
	var directCount, standbyCount float64
	for _, measurement := range measurements {
		if measurement.WasDirect {
			directCount++
		}
		if measurement.HadStandby {
			standbyCount++
		}
	}
	return standbyCount / max(1, directCount)
}

// WriteJSON writes the report in the form that ReadJSON reads.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// ReadJSON reads a report, for comparison with another.
func ReadJSON(input io.Reader) (*Report, error) {
	report := new(Report)
	if err := json.NewDecoder(input).Decode(report); err != nil {
		return nil, fmt.Errorf("report: invalid JSON report: %w", err)
	}
	if len(report.Invariants) == 0 {
		return nil, errors.New(`report: invalid JSON report: it has no "invariants"`)
	}
	return report, nil
}
