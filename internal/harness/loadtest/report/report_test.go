package report_test

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// newFrozenSession returns a session that freezes for good at 1 s, says so, and
// therefore misses only its one expectation.
func newFrozenSession(basis scenario.Basis) *historytest.Builder {
	b := historytest.NewBuilder()
	b.ID, b.Labels = "frozen", history.Labels{Sets: []string{"hit"}, FaultClass: "link_down", LinkType: "<geo>"}
	b.DropFrames(1, 101)
	b.AddStatus(2, historytest.Field, wire.Status_DEGRADED, 1)
	b.AddStatus(2, historytest.Expert, wire.Status_DEGRADED, 1)
	b.Run.Expectations = []scenario.Expectation{
		{Metric: scenario.ExcessFreeze, Target: "hit", Window: scenario.Interval{End: b.Run.Duration}, Stat: "min",
			Max: new(2.0), Basis: basis},
	}
	return b
}

func encodeHistory(t testing.TB, b *historytest.Builder) *bytes.Buffer {
	var file bytes.Buffer
	require.NoError(t, history.WriteRun(&file, b.Run))
	require.NoError(t, history.WriteSession(&file, b.Session))
	require.NoError(t, history.WriteSummary(&file, &history.Summary{}))
	return &file
}

func evaluateSession(t *testing.T, b *historytest.Builder) *report.Report {
	result, err := report.EvaluateHistory(encodeHistory(t, b))
	require.NoError(t, err)
	return result
}

func captureOutput(t *testing.T, write func(io.Writer) error) string {
	var output strings.Builder
	require.NoError(t, write(&output))
	return output.String()
}

func TestOnlyMissedGoalsPass(t *testing.T) {
	for basis, expected := range map[scenario.Basis]bool{
		scenario.BasisGoal: true, scenario.BasisPromise: false, scenario.BasisFloor: false,
	} {
		result := evaluateSession(t, newFrozenSession(basis))
		require.Equal(t, expected, result.Passed, basis)
		require.Equal(t, expected, strings.Contains(captureOutput(t, result.WriteText), "\nPASS"), basis)
	}
}

func TestViolationFailsRunAndAppearsInTimeline(t *testing.T) {
	b := historytest.NewBuilder()
	b.DropFrames(10, 15)
	result := evaluateSession(t, b)
	require.False(t, result.Passed)
	require.Equal(t, 2, result.Invariants[4].ViolationCount)
	require.Contains(t, captureOutput(t, result.WriteText), "invariant 5, session s0, 12.002 s")

	timeline := captureOutput(t, func(output io.Writer) error {
		return report.WriteHistoryTimeline(output, encodeHistory(t, b), "s0")
	})
	require.Regexp(t, `(?s)begin rejoin.*epoch 1 rejoin recovered.*stall starts.*`+
		`VIOLATION of invariant 5.*excess freeze 4.750 s`, timeline)
	require.ErrorContains(t, report.WriteHistoryTimeline(io.Discard, encodeHistory(t, b), "s1"), `no session "s1"`)
}

func TestReportLeadsWithVerdictFailuresAndPercentiles(t *testing.T) {
	b := newFrozenSession(scenario.BasisPromise)
	b.Run.Faults = []history.Fault{{Name: "link_down on hit", Start: 20 * time.Second, End: 30 * time.Second}}
	result := evaluateSession(t, b)
	const order = `(?s)FAIL: an invariant.*What failed.*min excess_freeze_s of hit.*p95.*worst sessions: frozen.*Terms`
	require.Regexp(t, order, captureOutput(t, result.WriteText))
	page := captureOutput(t, func(output io.Writer) error { return result.WriteHTML(output) })
	require.Regexp(t, order, page)
	require.Contains(t, page, `x="100" y="-200" width="50" height="200"><title>link_down on hit`)
}

func TestMissingSessionFailsRun(t *testing.T) {
	require.False(t, report.Build(historytest.NewBuilder().Run, &report.Results{}, &history.Summary{}).Passed)
}

func TestRunWithOverloadedGeneratorDoesNotPass(t *testing.T) {
	b := historytest.NewBuilder()
	var results report.Results
	require.NoError(t, results.AddSession(b.Run, b.Session))
	require.True(t, report.Build(b.Run, &results, &history.Summary{}).Passed)

	overloaded := report.Build(b.Run, &results, &history.Summary{GeneratorOverloaded: true})
	require.Contains(t, captureOutput(t, overloaded.WriteJSON), `"passed": false`)
	require.Contains(t, captureOutput(t, overloaded.WriteText), "\nINVALID")
}

func TestInvalidRunSeparatesTheSessionsOfWorkersThatLagged(t *testing.T) {
	b := historytest.NewBuilder()
	var results report.Results
	for _, b.ID = range []string{"s1", "s2", "s10"} {
		require.NoError(t, results.AddSession(b.Run, b.Session))
	}
	summary := &history.Summary{GeneratorOverloaded: true, LaggedSessions: []string{"s2", "s10"}}
	require.Regexp(t, `generator lagged +2 .*\n +generator timely +1 `, captureOutput(t, report.Build(b.Run, &results, summary).WriteText))
	require.NotContains(t, captureOutput(t, report.Build(b.Run, &results, &history.Summary{}).WriteText), "generator timely")
}

func TestRunAboveTheAdmissionBudgetFails(t *testing.T) {
	b := historytest.NewBuilder()
	b.Run.AdmissionPerSecond = 4
	var results report.Results
	require.NoError(t, results.AddSession(b.Run, b.Session))
	require.True(t, report.Build(b.Run, &results, &history.Summary{PeakAdmissionsPerSecond: 4}).Passed)

	exceeded := report.Build(b.Run, &results, &history.Summary{PeakAdmissionsPerSecond: 5})
	require.False(t, exceeded.Passed)
	require.Regexp(t, `FAIL +admissions in one second +5 +<= 4`, captureOutput(t, exceeded.WriteText))
}

func TestJSONContract(t *testing.T) {
	result := evaluateSession(t, newFrozenSession(scenario.BasisGoal))
	encoded := captureOutput(t, result.WriteJSON)
	var content struct{ Invariants, Expectations []map[string]any }
	require.NoError(t, json.Unmarshal([]byte(encoded), &content))
	require.Len(t, content.Invariants, 7)
	require.Subset(t, content.Invariants[6], map[string]any{"id": 7.0, "violations": 0.0})
	require.Subset(t, content.Expectations[0],
		map[string]any{
			"metric": "excess_freeze_s", "target": "hit", "stat": "min", "basis": "goal", "value": nil, "passed": false,
		})

	decoded, err := report.ReadJSON(strings.NewReader(encoded))
	require.NoError(t, err)
	require.Equal(t, result, decoded)
	_, err = report.ReadJSON(strings.NewReader("{}"))
	require.Error(t, err)
}

func TestResultsFromWorkersEqualResultsFromOneProcess(t *testing.T) {
	frozen, unreported := newFrozenSession(scenario.BasisGoal), historytest.NewBuilder()
	unreported.DropFrames(10, 15)
	grant := historytest.NewGrant(1, wire.Step_REJOIN, wire.Outcome_RECOVERED)
	grant.Version, grant.Paths = grant.Version+1, append(grant.Paths, &wire.Path{Id: 2, Kind: wire.PathKind_RELAY})
	unreported.AddReceived(1, historytest.Expert, &wire.ServerMessage{Update: &wire.Update{Grant: grant}})
	run := frozen.Run
	run.SessionCount, run.FirstFaultAt = 2, 10*time.Second

	var direct, merged report.Results
	for _, session := range []*history.Session{frozen.Session, unreported.Session} {
		var sent, received report.Results
		require.NoError(t, direct.AddSession(run, session))
		require.NoError(t, sent.AddSession(run, session))
		encoded, err := json.Marshal(sent)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &received))
		merged.Merge(&received)
	}
	result := report.Build(run, &merged, &history.Summary{})
	require.Equal(t, report.Build(run, &direct, &history.Summary{}), result)
	all := result.Cohorts[0]
	require.Equal(t, []int{2, 2, 1}, []int{all.SessionCount, all.StalledCount, all.UnrecoveredCount})
	require.Equal(t, "frozen", all.Worst[0].Session)
	require.Equal(t, 1, result.Expectations[0].SampleCount)
	require.Equal(t, 0.5, result.StandbyCoverage)
	require.Equal(t, []float64{2, 2, 1}, result.Series[0].Values[:3])
}

func TestHTMLIsSelfContainedAndEscaped(t *testing.T) {
	result, other := evaluateSession(t, newFrozenSession(scenario.BasisGoal)),
		evaluateSession(t, newFrozenSession(scenario.BasisGoal))
	other.Run.Policy = "rejoin"
	page := captureOutput(t, func(output io.Writer) error { return result.WriteHTML(output, other) })
	require.Contains(t, page, "&lt;geo&gt;")
	require.Contains(t, page, "rejoin (n = 1, p99 inf)")
	require.NotRegexp(t, `<geo>|src=|href=|NaN|ZgotmplZ`, page)
}

func FuzzEvaluateHistory(f *testing.F) {
	b := newFrozenSession(scenario.BasisGoal)
	b.CapturesMs = b.CapturesMs[:20]
	b.AddOffer(1, 2)
	b.AddAction(2, historytest.Field, scenario.PauseTransfer, historytest.Transfer)
	b.AddStoreOperation(2, historytest.Expert,
		history.StoreOperation{Kind: history.FileSynced, Durable: [][2]uint32{{0, 1}}})
	b.AddTraffic(1, 3, historytest.Field, history.Flow{Sent: true, Kind: history.Segments, Epoch: 1})
	b.Registry = &history.RegistryState{
		State: &wire.Update{Grant: historytest.NewGrant(1, wire.Step_REJOIN, wire.Outcome_RECOVERED)},
	}
	f.Add(encodeHistory(f, b).Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		if result, err := report.EvaluateHistory(bytes.NewReader(input)); err == nil {
			require.NoError(t, result.WriteText(io.Discard))
			require.NoError(t, result.WriteJSON(io.Discard))
			require.NoError(t, result.WriteHTML(io.Discard))
		}
	})
}
