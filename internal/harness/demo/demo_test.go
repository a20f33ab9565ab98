package demo

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
)

func TestEveryFaultHitsTracedSession(t *testing.T) {
	workload := newWorkload()
	plan, err := workload.Expand()
	if err != nil {
		t.Fatal(err)
	}
	assignment := worker.Assignment{SessionPrefix: "s"}
	isTraced := func(session int) bool { return assignment.FormatSessionID(session) == tracedSessionID }
	for _, event := range plan.Scenario.Events {
		if !event.Kind.IsNodeEvent() && !slices.ContainsFunc(plan.ListSessions(event.Target), isTraced) {
			t.Errorf("%s at %s misses session %s", event.Kind, event.At, tracedSessionID)
		}
	}
}

func TestOverloadedRunPassesOnlyIfEveryCheckHolds(t *testing.T) {
	for defect, result := range map[string]*report.Report{
		"none":            {Invariants: []report.InvariantResult{{}}},
		"violation":       {Invariants: []report.InvariantResult{{ViolationCount: 1}}},
		"failed promise":  {Expectations: []metrics.ExpectationResult{{Basis: scenario.BasisPromise}}},
		"missing session": {Run: history.Run{SessionCount: 1}},
	} {
		result.GeneratorOverloaded = true
		acceptHarmlessOverload(result)
		require.Equal(t, defect == "none", result.Passed, defect)
		require.Equal(t, defect != "none", result.GeneratorOverloaded, defect)
	}
}
