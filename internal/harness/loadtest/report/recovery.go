package report

import (
	"strconv"

	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
)

func (r *Report) buildPhaseTable() table {
	result := table{
		Title:  "Phases (s) of each session's longest recovery, from when the network could carry video",
		Header: []string{"phase", "samples", "p50", "p90", "p99", "max"},
	}
	if r.Recoveries == nil {
		return result
	}
	for _, phase := range metrics.Phases {
		if summary, found := r.Recoveries.Phases[phase]; found {
			result.Rows = append(result.Rows, []string{
				string(phase), strconv.Itoa(summary.SampleCount),
				summary.P50.String(), summary.P90.String(), summary.P99.String(), summary.Max.String(),
			})
		}
	}
	return result
}

func (r *Report) buildWaitTable() table {
	result := table{
		Title:  "Total time (s) of those recoveries beyond the floor, by what the session was waiting for",
		Header: []string{"wait", "fastest 90%", "slowest 10%"},
	}
	if r.Recoveries == nil {
		return result
	}
	for _, wait := range metrics.Waits {
		result.Rows = append(result.Rows,
			[]string{string(wait), r.Recoveries.BodyWaits[wait].String(), r.Recoveries.TailWaits[wait].String()})
	}
	return result
}
