package report

import (
	"fmt"
	"strconv"
)

// printedExampleCount is how many violations of each invariant the text and HTML forms show.
const printedExampleCount = 5

// listSummaryTables returns what a reader needs first, after the verdict.
func (r *Report) listSummaryTables() []table {
	return omitEmptyTables(r.buildFailureTable(), r.buildPercentileTable())
}

func (r *Report) buildFailureTable() table {
	result := table{Title: "What failed", Header: []string{"result", "check", "value", "bound", "worst sessions"}}
	if r.exceedsBudget() {
		result.Rows = append(result.Rows, []string{
			"FAIL", "admissions in one second", fmt.Sprint(r.PeakAdmissionsPerSecond), fmt.Sprint("<= ", r.Run.AdmissionPerSecond), "",
		})
	}
	for _, invariant := range r.Invariants {
		if invariant.ViolationCount == 0 {
			continue
		}
		result.Rows = append(result.Rows, []string{
			"FAIL", fmt.Sprint("violations of invariant ", invariant.ID), strconv.Itoa(invariant.ViolationCount), "0",
			"see below",
		})
		for _, violation := range invariant.Examples[:min(len(invariant.Examples), printedExampleCount)] {
			result.Notes = append(result.Notes, violation.String())
		}
	}
	for _, verdict := range []string{"FAIL", "MISS"} {
		for _, expectation := range r.Expectations {
			if formatResult(expectation) != verdict {
				continue
			}
			name := fmt.Sprintf("%s %s of %s, %g-%g s", expectation.Stat, formatMetric(expectation), expectation.Target,
				expectation.WindowSeconds[0], expectation.WindowSeconds[1])
			result.Rows = append(result.Rows, []string{
				verdict, name, formatValue(expectation), formatBounds(expectation), formatSamples(expectation.Worst),
			})
		}
	}
	return result
}

// buildPercentileTable describes the first cohort, which has all sessions.
func (r *Report) buildPercentileTable() table {
	if len(r.Cohorts) == 0 {
		return table{}
	}
	all := r.Cohorts[0]
	row := []string{strconv.Itoa(all.SessionCount), strconv.Itoa(all.StalledCount), strconv.Itoa(all.UnrecoveredCount)}
	for _, percentile := range []int{50, 90, 95, 99, 100} {
		row = append(row, all.ExcessFreeze[percentile].String())
	}
	result := table{
		Title:  "Excess freeze (s) of the sessions that stalled",
		Header: []string{"sessions", "stalled", "unrecovered", "p50", "p90", "p95", "p99", "max"},
		Rows:   [][]string{row},
	}
	if len(all.Worst) > 0 {
		result.Notes = []string{"worst sessions: " + formatSamples(all.Worst) + "; --timeline ID shows one"}
	}
	return result
}

var termTable = table{Title: "Terms", Header: []string{"term", "meaning"}, Rows: [][]string{
	{"fresh frame", "A new frame that is decoded within 1 s plus half the round trip of its capture"},
	{"stall", "At least 1 s without a fresh frame. It lasts until half the frame rate holds for 2 s"},
	{"excess freeze", "Stall time during which the network could carry video, less a round trip, a frame and a keyframe"},
	{"unrecovered", "Still in a stall at the end of the run"},
	{"cohort", "The sessions that share a set, a fault class, a link type or a transport"},
	{"guard", "A metric that would expose shorter freezes at the user's expense, such as a lower bitrate"},
	{"invariant", "A rule for every session of every scenario. One violation fails the run"},
	{"promise, floor", "Expectations that the product guarantees, or that physics requires. A miss fails the run"},
	{"goal", "A performance target. A miss is only reported"},
	{"admission", "A join, rejoin or relay allocation, which the cluster grants at a limited rate"},
	{"standby", "A relay path that a direct session keeps ready"},
	{"scheduling lag", "How late the generator ran its own timers. Too much makes the run invalid"},
}}
