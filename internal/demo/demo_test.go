package demo

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/loadtest/history"
	"github.com/galewright/galewright/internal/loadtest/report"
	"github.com/galewright/galewright/internal/loadtest/worker"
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

func TestOverloadedRunPassesOnlyWithoutViolations(t *testing.T) {
	for violationCount, expectsPass := range []bool{true, false} {
		result := &report.Report{
			Invariants: []report.InvariantResult{{ViolationCount: violationCount}},
			Summary:    history.Summary{GeneratorOverloaded: true},
		}
		acceptHarmlessOverload(result)
		require.Equal(t, expectsPass, result.Passed)
		require.Equal(t, !expectsPass, result.GeneratorOverloaded)
	}
}
