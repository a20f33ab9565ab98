package metrics

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// Measurement is the few hundred bytes that a report needs of one session.
type Measurement struct {
	ID string `json:"id"`
	// Viewer is the number of an expert in a group call, and otherwise 0.
	Viewer int `json:"viewer,omitempty"`
	history.Labels
	// Samples has the session's samples for each of the run's expectations.
	Samples [][]Value `json:"samples,omitempty"`
	// ExcessFreeze and GuardSamples, which is in the order of Guards, cover the whole run.
	ExcessFreeze Value     `json:"excess_freeze_s"`
	GuardSamples [][]Value `json:"guard_samples,omitempty"`
	StallCount   int       `json:"stall_count"`
	// Unrecovered is true if the run ended during a stall.
	Unrecovered bool `json:"unrecovered,omitempty"`
	// Recovery is nil for a session without one.
	Recovery *Recovery `json:"recovery,omitempty"`
	// WasDirect is true if a direct path was active when the first fault started,
	// and HadStandby if the session then also had a relay path.
	WasDirect  bool `json:"was_direct,omitempty"`
	HadStandby bool `json:"had_standby,omitempty"`
}

// MeasureSession takes all samples of one session.
func MeasureSession(session *analysis.Session) (Measurement, error) {
	wholeRun := window{Session: session, Interval: scenario.Interval{End: session.Run.Duration}}
	measurement := Measurement{
		ID:           session.ID,
		Viewer:       session.Participant,
		Labels:       session.Labels,
		Samples:      make([][]Value, len(session.Run.Expectations)),
		ExcessFreeze: wholeRun.sampleExcessFreeze()[0],
		Recovery:     measureRecovery(session),
		StallCount:   len(session.Stalls),
		Unrecovered:  slices.ContainsFunc(session.Stalls, func(stall analysis.Stall) bool { return stall.Open }),
	}
	for index, expectation := range session.Run.Expectations {
		if expectation.Target != scenario.AllSet && !slices.Contains(session.Sets, expectation.Target) {
			continue
		}
		var err error
		if measurement.Samples[index], err = SampleMetric(session, expectation); err != nil {
			return Measurement{}, err
		}
	}
	for _, guard := range Guards {
		within := wholeRun
		if guard.Metric == scenario.JoinTime {
			within.Start = -clock.Never // Initial sessions join before time 0.
		}
		measurement.GuardSamples = append(measurement.GuardSamples, samplers[guard.Metric](within))
	}
	grant := findGrant(session, session.Run.FirstFaultAt)
	measurement.WasDirect = grant.FindPath(wire.PathID(grant.GetActivePath())).GetKind() == wire.PathKind_DIRECT
	measurement.HadStandby = measurement.WasDirect &&
		slices.ContainsFunc(grant.GetPaths(), func(path *wire.Path) bool { return path.GetKind() == wire.PathKind_RELAY })
	return measurement, nil
}

// findGrant returns the newest grant that a peer had received at instant, or nil.
func findGrant(session *analysis.Session, instant time.Duration) *wire.Grant {
	var newest *wire.Grant
	for _, update := range session.Updates {
		if update.At <= instant && update.Grant.GetVersion() > newest.GetVersion() {
			newest = update.Grant
		}
	}
	return newest
}

// StatusCounts has, for each status, how many experts showed it at each whole second.
type StatusCounts map[wire.Status][]float64

// CountStatuses returns the counts of one session.
func CountStatuses(session *analysis.Session) StatusCounts {
	counts := StatusCounts{}
	for status := wire.Status_CONNECTING; status <= wire.Status_ENDED; status++ {
		times := findExpertStatusTimes(session, status).Clip(0, session.Run.Duration)
		if len(times) == 0 {
			continue
		}
		counts[status] = make([]float64, (session.Run.Duration+time.Second-1)/time.Second)
		for second := range counts[status] {
			if times.Contains(time.Duration(second) * time.Second) {
				counts[status][second] = 1
			}
		}
	}
	return counts
}

// Add adds the counts of other sessions of the same run.
func (c StatusCounts) Add(other StatusCounts) {
	for status, counts := range other {
		if c[status] == nil {
			c[status] = make([]float64, len(counts))
		}
		for second, count := range counts {
			c[status][second] += count
		}
	}
}
