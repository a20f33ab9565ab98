package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/wire"
)

var (
	cellularRoute  = recovery.Route{PathKind: wire.PathKind_DIRECT, FieldUplink: "wwan0", ExpertUplink: "eth0"}
	satelliteRoute = recovery.Route{PathKind: wire.PathKind_RELAY, FieldUplink: "sat0", ExpertUplink: "eth0"}
)

// meterFixture drives a FreezeMeter from a real health.Monitor, in steps of 100 ms.
type meterFixture struct {
	recovery.FreezeMeter
	monitor  health.Monitor
	now      time.Duration
	hasVideo bool
	route    recovery.Route
	// videoFault, if set, explains video stalls.
	videoFault wire.Reason
}

func newMeterFixture() *meterFixture {
	return &meterFixture{now: start, hasVideo: true, route: cellularRoute}
}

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
		f.Observe(observed, f.route, recovery.HearsNode)
	}
}

// addGap leaves gap between two pieces of evidence, and a second of evidence after it.
func (f *meterFixture) addGap(gap time.Duration) {
	f.advanceTime(gap-100*time.Millisecond, false)
	f.advanceTime(time.Second, true)
}

func (f *meterFixture) listDurationsMs() (durations []uint32) {
	for _, freeze := range f.GetUnreported(nil) {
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
	}}, f.GetUnreported(nil))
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
	f.Finish(f.now)
	f.Finish(f.now + time.Minute)
	require.Equal(t, []uint32{7000}, f.listDurationsMs())
	require.True(t, f.GetUnreported(nil)[0].Unfinished)
}

func TestQueueKeepsLongestFreezesUntilTheyAreApplied(t *testing.T) {
	f := newMeterFixture()
	f.advanceTime(time.Second, true)
	f.addGap(time.Minute)
	for range 2 * wire.MaxFreezeCount {
		f.addGap(time.Second)
	}
	report := &wire.RecordFreezes{Freezes: f.GetUnreported(nil)}
	require.Nil(t, f.GetUnreported(report))
	f.HandleReply(report, wire.Result_STALE)
	require.Len(t, f.listDurationsMs(), wire.MaxFreezeCount)
	require.EqualValues(t, 60_000, f.listDurationsMs()[0])

	f.addGap(2 * time.Second)
	require.NotNil(t, f.GetUnreported(report))
	f.HandleReply(report, wire.Result_APPLIED)
	require.Equal(t, []uint32{2000}, f.listDurationsMs())
}

func TestNextInstanceReportsStoredFreezesOnItsOwnClock(t *testing.T) {
	const now = 5 * time.Hour
	// The last two are wall clocks that were set back by a day, and forward by years.
	for ageMs, expectedAgeMs := range map[int64]int64{7_200_000: 7_200_000, -86_400_000: 0, 1 << 40: 0} {
		f := newMeterFixture()
		f.advanceTime(time.Second, true)
		f.addGap(3 * time.Second)
		require.Empty(t, f.SelectStored(f.now, nil, false))
		stored := f.SelectStored(f.now+2*time.Second, nil, false)
		require.Len(t, stored, 1)

		queue := recovery.NewFreezeQueue(now, 2, stored, now.Milliseconds()-ageMs-stored[0].GetEndedAtMs())
		f.FreezeMeter = recovery.NewFreezeMeter(now, queue, false)
		f.now = now
		f.advanceTime(time.Second, true)
		f.addGap(2 * time.Second)
		require.Equal(t, []uint32{3000, 2000}, f.listDurationsMs())
		freezes := f.GetUnreported(nil)
		require.Equal(t, now.Milliseconds()-expectedAgeMs, freezes[0].GetEndedAtMs())
		require.Less(t, freezes[0].Sequence, freezes[1].Sequence)
	}
}

func TestOnlyFreezeAcrossRestartIsDroppedWhenAnEarlierRegistryRefusesIt(t *testing.T) {
	f := newMeterFixture()
	f.FreezeMeter = recovery.NewFreezeMeter(f.now, recovery.FreezeQueue{}, true)
	f.addGap(3 * time.Second)
	f.addGap(2 * time.Second)
	require.Equal(t, []uint32{3000, 2000}, f.listDurationsMs())
	f.HandleReply(&wire.RecordFreezes{Freezes: f.GetUnreported(nil)}, wire.Result_INVALID)
	require.Equal(t, []uint32{2000}, f.listDurationsMs())
}
