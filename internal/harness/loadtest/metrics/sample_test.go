package metrics_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/harness/loadtest/metrics"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

const (
	field  = historytest.Field
	expert = historytest.Expert
)

func requireSamples(t *testing.T, b *historytest.Builder, metric scenario.Metric, start, end float64,
	expected ...float64) {
	t.Helper()
	session, err := analysis.Analyze(b.Run, b.Session)
	require.NoError(t, err)
	window := scenario.Interval{Start: historytest.ConvertSeconds(start), End: historytest.ConvertSeconds(end)}
	samples, err := metrics.SampleMetric(session, scenario.Expectation{Metric: metric, Window: window, Link: "backup"})
	require.NoError(t, err)
	require.Len(t, samples, len(expected))
	for index, sample := range samples {
		require.InDelta(t, expected[index], float64(sample), 1e-6)
	}
}

func TestSteadySession(t *testing.T) {
	b := historytest.NewBuilder()
	for metric, expected := range map[scenario.Metric][]float64{
		scenario.ExcessFreeze: {0}, scenario.Stall: {0}, scenario.FreshRatio: {1}, scenario.FrameDelay: {50},
		scenario.VideoKbps:    {1000},
		scenario.HealthyRatio: {1}, scenario.DegradedRatio: {0}, scenario.Restarts: {0}, scenario.AdmissionRequests: {0},
		scenario.JoinTime: nil, scenario.RelayedRatio: nil, scenario.SavedKbps: nil, scenario.SaveGap: nil,
		scenario.GoodputRatio: nil, scenario.Completed: nil, scenario.Failed: nil,
	} {
		t.Run(string(metric), func(t *testing.T) { requireSamples(t, b, metric, 0, 100, expected...) })
	}
	_, err := metrics.SampleMetric(nil, scenario.Expectation{Metric: "jitter_ms"})
	require.ErrorContains(t, err, `unknown metric "jitter_ms"`)
}

func TestStallNeedsOneSecond(t *testing.T) {
	b := historytest.NewBuilder()
	b.DropFrames(10, 10.9)
	b.DropFrames(20, 21)
	requireSamples(t, b, scenario.Stall, 0, 100, 1)
	requireSamples(t, b, scenario.FreshRatio, 0, 100, 0.983)
}

func TestGapsCountAbove300Milliseconds(t *testing.T) {
	b := historytest.NewBuilder()
	b.DropFrames(10, 10.3)
	b.DropFrames(20, 20.4)
	b.DropFrames(30, 32)
	requireSamples(t, b, scenario.GapTime, 0, 100, 2.4)
	requireSamples(t, b, scenario.GapTime, 0, 31, 1.4)
	requireSamples(t, b, scenario.LongestGap, 0, 15, 300)
	requireSamples(t, b, scenario.LongestGap, 0, 100, 2000)
}

func TestLinkBytesCountOnlyTheNamedLink(t *testing.T) {
	b := historytest.NewBuilder()
	b.Counters = []history.CounterSample{
		{Counters: history.Counters{FieldLinkBytes: []int64{500, 50}}},
		{At: 10 * time.Second, Counters: history.Counters{FieldLinkBytes: []int64{9000, 250}}},
	}
	requireSamples(t, b, scenario.LinkBytes, 0, 5)
	b.FieldLinks = []string{"primary", "backup"}
	requireSamples(t, b, scenario.LinkBytes, 0, 5, 100)
}

func TestExcessFreezeSubtractsFloorFromEachUsableInterval(t *testing.T) {
	b := historytest.NewBuilder()
	b.SetConnections([2]float64{0, 10.1}, [2]float64{12, 12.5}, [2]float64{12.5, 13}, [2]float64{15, 100})
	b.DropFrames(10, 17)
	requireSamples(t, b, scenario.ExcessFreeze, 10, 11, 0.75+1.75)
	requireSamples(t, b, scenario.ExcessFreeze, 11, 100, 0)
	requireSamples(t, b, scenario.Stall, 11, 100, 6)
}

func TestPeerFaultsAreNotUsableTime(t *testing.T) {
	b := historytest.NewBuilder()
	b.DropFrames(10, 20)
	b.AddEvent(10, field, history.Stopped, 0)
	b.StartInstance(13, wire.Role_FIELD)
	b.AddEvent(13, expert, history.Suspended, 0)
	b.AddEvent(16, expert, history.Resumed, 0)
	b.AddEvent(16, expert, history.MediaFailed, 0)
	b.AddEvent(19, expert, history.MediaRestored, 0)
	requireSamples(t, b, scenario.ExcessFreeze, 0, 100, 0.75)
}

func TestLowFrameRateDoesNotEndStall(t *testing.T) {
	b := historytest.NewBuilder()
	b.DropFrames(10, 12)
	for start := 13.0; start < 20; start += 0.5 {
		b.DropFrames(start, start+0.5)
	}
	// The frame at 19.5 s is the first with 5 more in each of the next 2 seconds.
	requireSamples(t, b, scenario.Stall, 0, 100, 9.5)
}

func TestStallEndsIfVideoFlowsUntilNextOutage(t *testing.T) {
	b := historytest.NewBuilder()
	b.SetConnections([2]float64{0, 12.5}, [2]float64{20, 100})
	b.DropFrames(10, 12)
	b.DropFrames(12.5, 21)
	requireSamples(t, b, scenario.ExcessFreeze, 0, 11, 1.75)
	requireSamples(t, b, scenario.ExcessFreeze, 11, 100, 0.75)
}

func TestPauseEndsStall(t *testing.T) {
	b := historytest.NewBuilder()
	b.DropFrames(10, 50.5)
	b.AddAction(13, expert, scenario.PauseVideo, 0)
	b.AddAction(50, expert, scenario.ResumeVideo, 0)
	requireSamples(t, b, scenario.Stall, 0, 100, 3)
	requireSamples(t, b, scenario.VideoKbps, 20, 60, 950)
	requireSamples(t, b, scenario.VideoKbps, 20, 30)
}

func TestOpenStallIsInfiniteAfter15Seconds(t *testing.T) {
	b := historytest.NewBuilder()
	b.DropFrames(85, 101)
	requireSamples(t, b, scenario.ExcessFreeze, 0, 100, 14.75)
	b.DropFrames(84, 101)
	requireSamples(t, b, scenario.ExcessFreeze, 0, 100, math.Inf(1))
}

func TestLateAndRepeatedFramesAreNotFresh(t *testing.T) {
	b := historytest.NewBuilder()
	b.Decodes = []history.DecodedFrame{{1000, 2050, 1000, 1}, {1000, 2050, 2000, 1}, {1100, 2151, 4000, 1}}
	requireSamples(t, b, scenario.VideoKbps, 2.05, 3.05, 8)
	requireSamples(t, b, scenario.FrameDelay, 0, 100, 1001)
}

func TestJoinTime(t *testing.T) {
	b := historytest.NewBuilder()
	requireSamples(t, b, scenario.JoinTime, -5, 100, 0.5)
	b.Decodes = nil
	requireSamples(t, b, scenario.JoinTime, -5, 100, math.Inf(1))
}

func TestStatusRatiosFollowNewestExpertInstance(t *testing.T) {
	b := historytest.NewBuilder()
	b.AddStatus(60, b.StartInstance(50, wire.Role_EXPERT), wire.Status_DEGRADED, 1)
	requireSamples(t, b, scenario.HealthyRatio, 0, 100, 0.5)
	requireSamples(t, b, scenario.DegradedRatio, 50, 100, 0.8)
}

func TestRestartsAndAdmissionRequests(t *testing.T) {
	b := historytest.NewBuilder()
	for index, step := range []wire.Step{
		wire.Step_WAIT, wire.Step_PATH_RESTART, wire.Step_RELAY_FALLBACK, wire.Step_REJOIN,
	} {
		epoch := uint64(index + 2)
		request := historytest.NewBeginRequest(epoch-1, wire.Outcome_OPEN, step)
		b.AddRequest(float64(10*epoch-1), field, request)
		b.AddExchange(float64(10*epoch), field, request, wire.Result_APPLIED,
			historytest.NewGrant(epoch, step, wire.Outcome_OPEN))
	}
	requireSamples(t, b, scenario.Restarts, -5, 100, 3)
	requireSamples(t, b, scenario.Restarts, 35, 45, 1)
	requireSamples(t, b, scenario.AdmissionRequests, 0, 100, 4)
}

func TestTransferAndByteMetrics(t *testing.T) {
	b := historytest.NewBuilder()
	b.SetConnections([2]float64{0, 14}, [2]float64{17, 100})
	b.AddOffer(10, 2)
	b.AddProgress(13, field, history.Progress{SavedBytes: wire.ChunkSize})
	b.AddProgress(20, field, history.Progress{
		SavedBytes: 2 * wire.ChunkSize, State: wire.TransferState_TRANSFER_COMPLETED,
	})
	b.Counters = []history.CounterSample{{},
		{At: 100 * time.Second, ExpertFileBytes: 2 * wire.ChunkSize, Counters: history.Counters{
			FieldSent: 20e6, ExpertReceived: 16e6, ExpertRelayed: 4e6, GoodputBytes: 3 * wire.ChunkSize,
		}}}

	requireSamples(t, b, scenario.SavedKbps, 0, 100, 2*wire.ChunkSize*8/1000.0/10)
	requireSamples(t, b, scenario.SaveGap, 0, 100, 4)
	requireSamples(t, b, scenario.GoodputRatio, 0, 100, 1.5)
	requireSamples(t, b, scenario.Completed, 0, 100, 1)
	requireSamples(t, b, scenario.Failed, 0, 100, 0)
	requireSamples(t, b, scenario.Completed, 11, 100)
	requireSamples(t, b, scenario.RelayedRatio, 0, 50, 0.25)
	requireSamples(t, b, scenario.OverheadRatio, 0, 50, 10e6/(500*historytest.FrameBytes+wire.ChunkSize))

	b.AddAction(13, expert, scenario.PauseTransfer, historytest.Transfer)
	b.AddAction(18, expert, scenario.ResumeTransfer, historytest.Transfer)
	b.Offers[0].NominalSize *= 10
	requireSamples(t, b, scenario.SaveGap, 0, 100, 3)
	requireSamples(t, b, scenario.SavedKbps, 0, 100, 20*wire.ChunkSize*8/1000.0/5)
}

func TestCancellationCountsAsFailure(t *testing.T) {
	b := historytest.NewBuilder()
	b.AddOffer(10, 2)
	b.AddProgress(20, field, history.Progress{State: wire.TransferState_TRANSFER_CANCELLED})
	requireSamples(t, b, scenario.Failed, 0, 100, 1)
}
