// Package report turns the sessions of a run into its verdict, as text, JSON and HTML.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/harness/loadtest/check"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// Report is the outcome of a run.
type Report struct {
	Run history.Run `json:"run"`
	// Passed is true if the generator was not overloaded and [Report.PassesChecks] is true.
	Passed       bool                        `json:"passed"`
	Invariants   []InvariantResult           `json:"invariants"`
	Expectations []metrics.ExpectationResult `json:"expectations"`
	// StandbyCoverage is the share of direct sessions with a relay path when the first fault started.
	StandbyCoverage       float64  `json:"standby_coverage"`
	EvaluatedSessionCount int      `json:"evaluated_sessions"`
	Coverage              Coverage `json:"coverage"`
	history.Summary
	Cohorts []metrics.Cohort `json:"cohorts"`
	// Recoveries is nil if no session has stalled while the network could carry video.
	Recoveries *metrics.RecoverySummary `json:"recoveries,omitempty"`
}

// Build returns the report on the results of all sessions of a run.
func Build(run *history.Run, results *Results, summary *history.Summary) *Report {
	report := &Report{
		Run:                   *run,
		Expectations:          metrics.EvaluateExpectations(run.Expectations, results.Measurements),
		StandbyCoverage:       computeStandbyCoverage(results.Measurements),
		EvaluatedSessionCount: results.countSessions(),
		Coverage:              results.Coverage,
		Summary:               *summary,
		Cohorts:               metrics.ListCohorts(results.Measurements, summary.LaggedSessions),
		Recoveries:            metrics.SummarizeRecoveries(results.Measurements),
	}
	report.Run.Expectations = nil // Each result repeats its definition.
	for _, invariant := range check.Invariants {
		result := results.Invariants[invariant.ID]
		result.ID, result.Summary = invariant.ID, invariant.Summary
		report.Invariants = append(report.Invariants, result)
	}
	report.Passed = report.PassesChecks() && !summary.GeneratorOverloaded
	report.Series = nil
	for _, status := range slices.Sorted(maps.Keys(results.StatusCounts)) {
		report.Series = append(report.Series, history.Series{
			Chart: "Sessions by the expert's status", Name: strings.ToLower(status.String()),
			Values: results.StatusCounts[status],
		})
	}
	report.Series = append(report.Series, summary.Series...)
	return report
}

// PassesChecks reports whether every session was evaluated, and the admission budget, every invariant
// and every promise and floor expectation holds.
func (r *Report) PassesChecks() bool {
	passes := r.EvaluatedSessionCount == r.Run.SessionCount && !r.exceedsBudget()
	for _, invariant := range r.Invariants {
		passes = passes && invariant.ViolationCount == 0
	}
	for _, expectation := range r.Expectations {
		passes = passes && (expectation.Passed || expectation.Basis == scenario.BasisGoal)
	}
	return passes
}

// exceedsBudget judges the grants of all leaders and relays together. It allows for 50 ms of error between their logs' clocks.
func (r *Report) exceedsBudget() bool {
	const tolerance = 1.05
	return r.Run.AdmissionPerSecond > 0 && r.PeakAdmissionsPerSecond > max(r.Run.AdmissionPerSecond, 1)*tolerance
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
