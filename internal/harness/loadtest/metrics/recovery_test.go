package metrics_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
	"github.com/galewright/galewright/internal/wire"
)

// newOutage returns a session whose link is down from 10 s to 20 s, and whose picture returns at pictureAt.
func newOutage(pictureAt float64) *historytest.Builder {
	b := historytest.NewBuilder()
	b.SetConnections([2]float64{0, 10}, [2]float64{20, 100})
	b.DropFrames(10, pictureAt)
	b.AddStatus(11, expert, wire.Status_RECOVERING, 1)
	b.AddStatus(pictureAt+1, expert, wire.Status_HEALTHY, 2)
	return b
}

func summarizeRecoveries(t *testing.T, builders ...*historytest.Builder) *metrics.RecoverySummary {
	var measurements []metrics.Measurement
	for _, b := range builders {
		session, err := analysis.Analyze(b.Run, b.Session)
		require.NoError(t, err)
		measurement, err := metrics.MeasureSession(session)
		require.NoError(t, err)
		measurements = append(measurements, measurement)
	}
	return metrics.SummarizeRecoveries(measurements)
}

func TestRecoveryIsDividedIntoPhasesAndWaits(t *testing.T) {
	slow := newOutage(30)
	slow.AddSent(15, field, &wire.ClientMessage{Hello: &wire.Hello{}})
	slow.AddSent(21, field, &wire.ClientMessage{Hello: &wire.Hello{}})
	slow.AddReceived(22, field, &wire.ServerMessage{Welcome: &wire.Welcome{}})
	request := historytest.NewBeginRequest(1, wire.Outcome_RECOVERED, wire.Step_REJOIN)
	slow.AddRequest(21, expert, request)
	slow.AddReceived(25, expert, &wire.ServerMessage{Reply: &wire.Reply{RequestId: request.Id, Result: wire.Result_QUEUED}})
	slow.AddReceived(29, expert, &wire.ServerMessage{Reply: &wire.Reply{RequestId: request.Id, Result: wire.Result_APPLIED}})
	builders := []*historytest.Builder{slow, historytest.NewBuilder()}
	for range 9 {
		builders = append(builders, newOutage(20.5))
	}

	summary := summarizeRecoveries(t, builders...)
	require.Equal(t, map[metrics.Wait]metrics.Value{
		metrics.WaitSocket: 1.75, metrics.WaitRegistry: 3, metrics.WaitAdmission: 4, metrics.WaitPeers: 1,
	}, summary.TailWaits)
	require.Equal(t, map[metrics.Wait]metrics.Value{
		metrics.WaitSocket: 0, metrics.WaitRegistry: 0, metrics.WaitAdmission: 0, metrics.WaitPeers: 9 * 0.25,
	}, summary.BodyWaits)
	require.Equal(t, map[metrics.Phase]metrics.PhaseSummary{
		metrics.PhaseFloor:   {SampleCount: 10, P50: 0.25, P90: 0.25, P99: 0.25, Max: 0.25},
		metrics.PhaseFrame:   {SampleCount: 10, P50: 0.5, P90: 0.5, P99: 10, Max: 10},
		metrics.PhaseVideo:   {SampleCount: 10, P50: 0.5, P90: 0.5, P99: 10, Max: 10},
		metrics.PhaseHealthy: {SampleCount: 10, P50: 1.5, P90: 1.5, P99: 11, Max: 11},
		metrics.PhaseSocket:  {SampleCount: 1, P50: 2, P90: 2, P99: 2, Max: 2},
		metrics.PhaseRequest: {SampleCount: 1, P50: 8, P90: 8, P99: 8, Max: 8},
	}, summary.Phases)
}

func TestRunWithoutAStallHasNoRecoveries(t *testing.T) {
	require.Nil(t, summarizeRecoveries(t, historytest.NewBuilder()))
}
