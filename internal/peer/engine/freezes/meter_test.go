package freezes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/clusterclock"
	"github.com/galewright/galewright/internal/peer/engine/freezes"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/wire"
)

const (
	start = time.Hour
	// clusterOriginMs is the cluster's Unix time at which the fixture's clock read 0.
	clusterOriginMs = 1_800_000_000_000
)

var (
	cellularRoute  = freezes.Route{PathKind: wire.PathKind_DIRECT, FieldUplink: "wwan0", ExpertUplink: "eth0"}
	satelliteRoute = freezes.Route{PathKind: wire.PathKind_RELAY, FieldUplink: "sat0", ExpertUplink: "eth0"}
)

// meterFixture drives a Meter from a real health.Monitor, in steps of 100 ms.
type meterFixture struct {
	*freezes.Meter
	monitor  health.Monitor
	now      time.Duration
	hasVideo bool
	route    freezes.Route
	// videoFault, if set, explains video stalls.
	videoFault wire.Reason
	// state is the expert's store, and writeCount the number of its changes.
	state      *wire.PeerState
	writeCount int
	generation uint64
}

func newMeterFixture() *meterFixture {
	f := &meterFixture{now: start, hasVideo: true, route: cellularRoute, state: new(wire.PeerState)}
	f.startInstance(0)
	return f
}

// startInstance replaces the meter with that of an instance whose device's clock is wallErrorMs ahead.
func (f *meterFixture) startInstance(wallErrorMs int64) {
	f.state.Established = f.generation > 0
	f.generation++
	clock := clusterclock.New(f.now, clusterOriginMs+wallErrorMs, f.state, func() time.Duration { return 0 })
	f.Meter, f.monitor = freezes.NewMeter(f.now, clock, f.generation-1, f.state), health.Monitor{}
	f.HandleMessage(f.now, newPong(f.now), nil)
}

func newPong(now time.Duration) *wire.ServerMessage {
	return &wire.ServerMessage{Pong: uint64(now), PongTimeMs: clusterOriginMs + now.Milliseconds(), PongClockOffsetMs: new(int64(0))}
}

func (f *meterFixture) describeCall() freezes.Call {
	return freezes.Call{Now: f.now, AnsweredAt: f.now, NodeHeardAt: f.now, Generation: f.generation, ViewerGeneration: f.generation}
}

func (f *meterFixture) buildRequest(outstanding *wire.RecordFreezes) *wire.RecordFreezes {
	return f.BuildRequest(f.describeCall(), outstanding)
}

func (f *meterFixture) answerRequest(request *wire.RecordFreezes, result wire.Result) {
	f.HandleMessage(f.now, &wire.ServerMessage{Reply: &wire.Reply{Result: result}}, request)
}

// listFreezes returns the finished waits of the next request, in the form that a registry before format 5 takes.
func (f *meterFixture) listFreezes() []*wire.Freeze { return f.buildRequest(nil).GetFreezes() }

func (f *meterFixture) advanceTime(duration time.Duration, hasEvidence bool) {
	for end := f.now + duration; f.now < end; {
		f.now += 100 * time.Millisecond
		f.monitor.SetExpected(f.now, f.hasVideo, false)
		if hasEvidence {
			f.monitor.RecordHeartbeatAnswer(f.now, 1)
		}
		if hasEvidence && f.hasVideo {
			f.monitor.RecordFreshFrame(health.FrameEvidence{Path: 1, At: f.now, Timeout: health.VideoTimeout})
			f.HandlePicture(f.now, health.VideoTimeout, f.route, nil)
		}
		observed := recovery.Observation{
			Now: f.now, Verdict: f.monitor.GetVerdict(f.now), EvidencePath: f.monitor.GetEvidencePath(0),
			IsVideoOff: !f.hasVideo,
		}
		if observed.Stall == wire.Reason_VIDEO_STALLED && f.videoFault != 0 {
			observed.Stall = f.videoFault
		}
		f.Observe(observed, f.route, freezes.SignalingReachable)
		if f.UpdateState(f.describeCall(), f.state) {
			f.writeCount++
		}
	}
}

// addGap leaves gap between two pieces of evidence, and a second of evidence after it.
func (f *meterFixture) addGap(gap time.Duration) {
	f.advanceTime(gap-100*time.Millisecond, false)
	f.advanceTime(time.Second, true)
}

func (f *meterFixture) listDurationsMs() (durations []uint32) {
	for _, freeze := range f.listFreezes() {
		durations = append(durations, freeze.DurationMs)
	}
	return durations
}

func TestFreezeIsGapOfOneSecondAfterFirstFrame(t *testing.T) {
	f := newMeterFixture()
	for _, gapMs := range []time.Duration{5000, 900, 1000, 10_300, 78_000} {
		f.addGap(gapMs * time.Millisecond)
	}
	require.Equal(t, []uint32{1000, 10_300, 78_000}, f.listDurationsMs())
}

func TestFreezeHasLongestCauseAndBothRoutes(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Second, true)
	f.advanceTime(1500*time.Millisecond, false)
	f.videoFault = wire.Reason_CAPTURE_STALLED
	f.advanceTime(3*time.Second, false)
	f.videoFault = wire.Reason_VIDEO_LATE
	f.advanceTime(400*time.Millisecond, false)
	f.advanceTime(300*time.Millisecond, true)
	f.route = satelliteRoute
	f.advanceTime(time.Second, true)
	require.Equal(t, []*wire.Freeze{{
		StartedAtMs: (start + time.Second).Milliseconds(), DurationMs: 5000, Cause: wire.Reason_CAPTURE_STALLED,
		Sequence: 1, Source: wire.FreezeSource_FIELD_CAMERA, EndedBy: wire.FreezeEnd_DEVICE_RESUMED,
		RouteBefore: &wire.FreezeRoute{PathKind: wire.PathKind_DIRECT, FieldUplink: "wwan0", ExpertUplink: "eth0"},
		RouteAfter:  &wire.FreezeRoute{PathKind: wire.PathKind_RELAY, FieldUplink: "sat0", ExpertUplink: "eth0"},
	}}, f.listFreezes())
}

func TestPauseIsNoFreezeButOutageWithoutVideoIs(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Second, true)
	f.hasVideo = false
	f.advanceTime(time.Minute, true)
	f.addGap(21 * time.Second)
	f.hasVideo = true
	f.addGap(1200 * time.Millisecond)
	require.Equal(t, []uint32{21_000}, f.listDurationsMs())
}

func TestPauseDuringOutageDoesNotSplitFreeze(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Second, true)
	for _, f.hasVideo = range []bool{true, false, true} {
		f.advanceTime(5*time.Second, false)
	}
	f.addGap(time.Second)
	require.Equal(t, []uint32{16_000}, f.listDurationsMs())
}

func TestLeavingReportsOpenFreezeOnce(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Second, true)
	f.advanceTime(7*time.Second, false)
	f.Advance(freezes.Call{Now: f.now, IsLeaving: true})
	f.Advance(freezes.Call{Now: f.now + time.Minute, HasEnded: true})
	require.Equal(t, []uint32{7000}, f.listDurationsMs())
	require.True(t, f.listFreezes()[0].Unfinished)
}

func TestStallThatPrecedesAPauseIsNoFreezeOfUnderASecond(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Second, true)
	f.advanceTime(5*time.Second, false)
	// One picture arrives before the news of a pause, and an answered heartbeat only after it.
	f.HandlePicture(f.now, health.VideoTimeout, f.route, nil)
	f.hasVideo = false
	f.addGap(300 * time.Millisecond)
	require.Equal(t, []uint32{5000}, f.listDurationsMs())
}

func TestQueueLosesNoFrozenTime(t *testing.T) {
	for freezeCount, isExact := range map[int]bool{1000: true, 1100: false} {
		f := newMeterFixture()
		f.advanceTime(time.Second, true)
		for range freezeCount {
			f.addGap(time.Second)
		}
		var reported []*wire.Freeze
		for request := f.buildRequest(nil); request != nil; request = f.buildRequest(nil) {
			require.LessOrEqual(t, len(request.Freezes), wire.MaxFreezeCount)
			require.Nil(t, f.buildRequest(request))
			f.answerRequest(request, wire.Result_STALE)
			require.Equal(t, request, f.buildRequest(nil))
			f.answerRequest(request, wire.Result_APPLIED)
			reported = append(reported, request.Freezes...)
		}
		totalMs := 0
		for _, freeze := range reported {
			totalMs += int(freeze.DurationMs)
			require.Equal(t, freeze.DurationMs > 1000, freeze.IsApproximate)
		}
		require.Equal(t, freezeCount*1000, totalMs)
		require.Equal(t, isExact, len(reported) == freezeCount)
	}
}

func TestWorkingCallWritesNothing(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Minute, true)
	require.Equal(t, 1, f.writeCount, "only the registration is stored")
}
