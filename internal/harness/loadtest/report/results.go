package report

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/check"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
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
	ReplyCount         int `json:"final_replies"`
	TransferCount      int `json:"transfers"`
	ComparedFileCount  int `json:"compared_files"`
	ActionCount        int `json:"user_actions"`
	RegistryStateCount int `json:"final_registry_states"`
}

// AddSession checks and measures one session, and keeps no reference to its records.
func (r *Results) AddSession(run *history.Run, recorded *history.Session) error {
	legs, err := analysis.AnalyzeLegs(run, recorded)
	if err != nil {
		return err
	}
	for _, leg := range legs {
		if err := r.addLeg(leg); err != nil {
			return err
		}
	}
	return nil
}

func (r *Results) addLeg(session *analysis.Session) error {
	invariants := map[int]InvariantResult{}
	for _, violation := range check.FindViolations(session) {
		previous := invariants[violation.Invariant]
		invariants[violation.Invariant] = InvariantResult{
			ViolationCount: previous.ViolationCount + 1, Examples: append(previous.Examples, violation),
		}
	}
	results := &Results{Invariants: invariants, Coverage: measureCoverage(session)}
	if session.IsViewer() {
		measurement, err := metrics.MeasureSession(session)
		if err != nil {
			return err
		}
		results.Measurements, results.StatusCounts = []metrics.Measurement{measurement}, metrics.CountStatuses(session)
	}
	r.Merge(results)
	return nil
}

// countSessions counts a group call once.
func (r *Results) countSessions() (count int) {
	for _, measurement := range r.Measurements {
		if measurement.Viewer <= 1 {
			count++
		}
	}
	return count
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
	for _, message := range session.Signaling {
		if message.Received.GetReply().GetResult().IsFinal() {
			coverage.ReplyCount++
		}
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
	c.ReplyCount += other.ReplyCount
	c.TransferCount += other.TransferCount
	c.ComparedFileCount += other.ComparedFileCount
	c.ActionCount += other.ActionCount
	c.RegistryStateCount += other.RegistryStateCount
}
