package report

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// table is content that the text and HTML forms share.
type table struct {
	Title  string
	Header []string
	Rows   [][]string
	Notes  []string
}

func (r *Report) formatTitle() string {
	return fmt.Sprintf("%s: %d sessions for %v, scale %g, byte scale %g, seed %d, policy %s",
		r.Run.Scenario, r.Run.SessionCount, r.Run.Duration, r.Run.Scale, r.Run.ByteScale, r.Run.Seed, r.Run.Policy)
}

func (r *Report) formatVerdict() string {
	missedCount := 0
	for _, expectation := range r.Expectations {
		if !expectation.Passed {
			missedCount++
		}
	}
	switch {
	case r.GeneratorOverloaded:
		return fmt.Sprintf("INVALID: the generator was overloaded or paused (lag: p99 %.0f ms, longest %.0f ms)",
			r.SchedulingLagP99Ms, r.SchedulingLagMaxMs)
	case r.EvaluatedSessionCount != r.Run.SessionCount:
		return fmt.Sprintf("FAIL: %d of %d sessions were evaluated", r.EvaluatedSessionCount, r.Run.SessionCount)
	case !r.Passed:
		return "FAIL: an invariant, a promise or a floor does not hold"
	default:
		return fmt.Sprintf("PASS: every invariant, promise and floor holds; goals missed: %d", missedCount)
	}
}

func (r *Report) listFacts() []string {
	coverage := r.Coverage
	facts := []string{
		fmt.Sprintf("Checked: %d fresh frames, %d stalls, %d attempts, %d final replies, "+
			"%d transfers (%d files compared), %d user actions, %d final registry states",
			coverage.FreshFrameCount, coverage.StallCount, coverage.AttemptCount, coverage.ReplyCount,
			coverage.TransferCount,
			coverage.ComparedFileCount, coverage.ActionCount, coverage.RegistryStateCount),
		fmt.Sprintf("Peak admissions %.0f/s (budget %.6g/s), peak resumes %.0f/s, "+
			"standby coverage %.1f%% at the first fault",
			r.PeakAdmissionsPerSecond, r.Run.AdmissionPerSecond, r.PeakResumesPerSecond, 100*r.StandbyCoverage),
		fmt.Sprintf("Generator scheduling lag: p99 %.1f ms, max %.1f ms", r.SchedulingLagP99Ms, r.SchedulingLagMaxMs),
	}
	if r.AdmissionBacklogSeconds > 0 {
		facts = append(facts, fmt.Sprintf(
			"Admission budget used: %.1f%% in the %.1f s during which the queue was not empty",
			100*r.AdmissionBudgetShare, r.AdmissionBacklogSeconds))
	}
	for _, deviation := range r.Run.Deviations {
		facts = append(facts, "Deviation: "+deviation)
	}
	return facts
}

func (r *Report) listDetailTables() []table {
	return omitEmptyTables(
		r.buildPhaseTable(), r.buildWaitTable(), r.buildCohortTable(), r.buildExpectationTable(), r.buildInvariantTable(),
	)
}

func omitEmptyTables(tables ...table) []table {
	return slices.DeleteFunc(tables, func(current table) bool { return len(current.Rows) == 0 })
}

func (r *Report) buildInvariantTable() table {
	result := table{Title: "Invariants", Header: []string{"result", "id", "violations", "invariant"}}
	for _, invariant := range r.Invariants {
		verdict := "pass"
		if invariant.ViolationCount > 0 {
			verdict = "FAIL"
		}
		result.Rows = append(result.Rows, []string{
			verdict, strconv.Itoa(invariant.ID), strconv.Itoa(invariant.ViolationCount), invariant.Summary,
		})
	}
	return result
}

func (r *Report) buildExpectationTable() table {
	result := table{
		Title:  "Expectations",
		Header: []string{"result", "basis", "metric", "target", "window_s", "stat", "value", "bound", "samples"},
	}
	for _, expectation := range r.Expectations {
		result.Rows = append(result.Rows, []string{
			formatResult(expectation), string(expectation.Basis), formatMetric(expectation), expectation.Target,
			fmt.Sprintf("%g-%g", expectation.WindowSeconds[0], expectation.WindowSeconds[1]),
			expectation.Stat, formatValue(expectation), formatBounds(expectation), strconv.Itoa(expectation.SampleCount),
		})
	}
	return result
}

func formatResult(expectation metrics.ExpectationResult) string {
	switch {
	case expectation.Passed:
		return "pass"
	case expectation.Basis == scenario.BasisGoal:
		return "MISS"
	default:
		return "FAIL"
	}
}

func formatMetric(expectation metrics.ExpectationResult) string {
	if expectation.Link != "" {
		return fmt.Sprintf("%s(%s)", expectation.Metric, expectation.Link)
	}
	return string(expectation.Metric)
}

func formatValue(expectation metrics.ExpectationResult) string {
	if expectation.SampleCount == 0 {
		return "-"
	}
	return expectation.Value.String()
}

func formatBounds(expectation metrics.ExpectationResult) string {
	var bounds []string
	if expectation.Min != nil {
		bounds = append(bounds, fmt.Sprintf(">= %g", *expectation.Min))
	}
	if expectation.Max != nil {
		bounds = append(bounds, fmt.Sprintf("<= %g", *expectation.Max))
	}
	return strings.Join(bounds, ", ")
}

func formatSamples(samples []metrics.SessionSample) string {
	texts := make([]string, len(samples))
	for index, sample := range samples {
		texts[index] = fmt.Sprintf("%s (%v)", sample.Session, sample.Value)
	}
	return strings.Join(texts, ", ")
}

func (r *Report) buildCohortTable() table {
	result := table{
		Title:  "Excess freeze (s) of the sessions that stalled, and its guards, over the whole run",
		Header: []string{"cohort", "sessions", "stalled", "unrecovered", "p50", "p99", "max"},
	}
	var statistics []string
	for _, guard := range metrics.Guards {
		name := strings.TrimSuffix(string(guard.Metric), "_ratio")
		result.Header, statistics = append(result.Header, name), append(statistics, guard.Stat+" "+name)
	}
	result.Notes = []string{"guards: " + strings.Join(statistics, ", ")}
	for _, cohort := range r.Cohorts {
		row := []string{
			formatCohortName(cohort), strconv.Itoa(cohort.SessionCount), strconv.Itoa(cohort.StalledCount),
			strconv.Itoa(cohort.UnrecoveredCount),
			cohort.ExcessFreeze[50].String(), cohort.ExcessFreeze[99].String(), cohort.ExcessFreeze[100].String(),
		}
		for _, guard := range metrics.Guards {
			cell := "-"
			if value, found := cohort.Guards[guard.Metric]; found {
				cell = value.String()
			}
			row = append(row, cell)
		}
		result.Rows = append(result.Rows, row)
	}
	return result
}

func formatCohortName(cohort metrics.Cohort) string {
	dimension, _, _ := strings.Cut(cohort.Dimension, "_")
	return dimension + " " + cohort.Name
}
