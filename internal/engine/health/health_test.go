package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/engine/health"
	"github.com/galewright/galewright/internal/wire"
)

const (
	start = time.Hour
	ms    = time.Millisecond
)

func TestAcknowledgementsDoNotClearVideoStall(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, true)
	monitor.FreshFrameDecoded(start+time.Second, true, 0)
	require.True(t, monitor.GetVerdict(start+1500*ms).Sustained)

	now := start + 2*time.Second
	monitor.FileProgressed(now)
	monitor.HeartbeatAcknowledged(now)
	verdict := monitor.GetVerdict(now)
	require.Equal(t, wire.Reason_VIDEO_STALLED, verdict.Stall)
	require.Equal(t, start+time.Second, verdict.EvidenceAt)
	require.False(t, verdict.Sustained)
}

func TestFramesDoNotClearFileStall(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, true)
	now := start + 2*time.Second
	monitor.FreshFrameDecoded(now, true, 0)
	require.Equal(t, wire.Reason_FILE_STALLED, monitor.GetVerdict(now).Stall)
}

func TestPausingVideoOfflineKeepsSessionStalled(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, false)
	monitor.HeartbeatAcknowledged(start)
	now := start + 5*time.Second
	monitor.SetExpected(now, false, false)
	require.Equal(t, wire.Reason_HEARTBEAT_STALLED, monitor.GetVerdict(now).Stall)
	monitor.HeartbeatAcknowledged(now)
	require.True(t, monitor.GetVerdict(now).Sustained)
}

func TestSlideshowIsNotSustained(t *testing.T) {
	cadence, now := health.NewCadence(15), start
	decodeFrames := func(count int, gap time.Duration) bool {
		for range count {
			now += gap
			cadence.FreshFrameDecoded(now)
		}
		return cadence.IsSustained()
	}
	require.False(t, decodeFrames(30, 300*ms))
	require.True(t, decodeFrames(9, 66*ms))
	require.True(t, decodeFrames(1, 900*ms), "one repaired loss is not a slideshow")
	require.False(t, decodeFrames(5, 900*ms))
	require.True(t, decodeFrames(9, 66*ms))
	require.False(t, decodeFrames(1, time.Second), "one frame after a stall")
}

func TestBaselineDoesNotAbsorbStandingQueue(t *testing.T) {
	var meter health.DelayMeter
	meter.RoundTripMeasured(start+30*ms, 0, 60*ms, 60*ms)
	const queue = 2 * time.Second
	for remote := time.Second; remote < time.Hour; remote += time.Second {
		meter.RoundTripMeasured(start+remote+30*ms+queue, remote, 60*ms+queue, 60*ms)
	}
	require.Equal(t, queue, meter.MeasureDelay(start+time.Hour+30*ms+queue, time.Hour))
}

func TestBaselineDoesNotAbsorbQueueOfFirstKeyframe(t *testing.T) {
	var meter health.DelayMeter
	meter.MeasureDelay(start+30*ms, 0)
	const queue = 1100 * ms
	for remote := 100 * ms; remote < time.Second; remote += 100 * ms {
		meter.RoundTripMeasured(start+remote+30*ms+queue, remote, 60*ms+queue, 60*ms+queue)
		require.False(t, meter.IsFresh(start+remote+30*ms+queue, remote))
	}
	meter.RoundTripMeasured(start+2650*ms, 2000*ms, 1300*ms, 1300*ms)
	require.True(t, meter.IsFresh(start+2650*ms, 2000*ms), "a longer route")
}

func TestOneFramePerSecondIsSustained(t *testing.T) {
	cadence, monitor := health.NewCadence(1), health.Monitor{FrameGapAllowance: health.GetFrameGapAllowance(1)}
	monitor.SetExpected(start, true, false)
	for now := start; now < start+5*time.Second; now += 1050 * ms {
		cadence.FreshFrameDecoded(now)
		monitor.FreshFrameDecoded(now, cadence.IsSustained(), 0)
		require.Equal(t, now > start, monitor.GetVerdict(now+1050*ms).Sustained)
		require.False(t, monitor.GetVerdict(now+1400*ms).Sustained)
	}
}

func TestBaselineFollowsSuspendedRemoteClock(t *testing.T) {
	var meter health.DelayMeter
	meter.RoundTripMeasured(start, 0, 60*ms, 60*ms)
	now := start + 10*time.Minute
	meter.RoundTripMeasured(now, time.Second, 70*ms, 60*ms)
	require.Equal(t, 10*ms, meter.MeasureDelay(now, time.Second))
}

func TestFrameIsStaleAfterJoinInsideStandingQueue(t *testing.T) {
	for _, test := range []struct{ roundTrip, queue time.Duration }{{600 * ms, 650 * ms}, {80 * ms, 450 * ms}, {80 * ms, 2000 * ms}} {
		var meter health.DelayMeter
		oneWay, measured := test.roundTrip/2, test.roundTrip+test.queue
		meter.RoundTripMeasured(start+oneWay+test.queue, 0, measured, measured)
		require.False(t, meter.IsFresh(start+oneWay+max(1001*ms, test.queue), 0), "%+v", test)
	}
}

func TestFrameIsFreshOnlyOnceRoundTripIsKnown(t *testing.T) {
	var meter health.DelayMeter
	require.False(t, meter.IsFresh(start, 0))
	meter.RoundTripMeasured(start, 0, 1200*ms, 1200*ms)
	require.True(t, meter.IsFresh(start+300*ms, 0), "a satellite hop at each peer")
}

func TestQueueInBaselineStillCountsOnReturnToFasterPath(t *testing.T) {
	var meter health.DelayMeter
	const queue = 1500 * ms
	meter.RoundTripMeasured(start+queue, 0, 60*ms+queue, 60*ms+queue)
	meter.RoundTripMeasured(start+time.Second+queue, time.Second, 60*ms+queue, 60*ms)
	require.False(t, meter.IsFresh(start+time.Second+queue, time.Second))
}

// probedPath feeds a DelayMeter with one probe every 100 ms.
type probedPath struct {
	meter                    health.DelayMeter
	remoteTime, minRoundTrip time.Duration
}

func (p *probedPath) measureRoundTrip(forwardDelay, returnDelay time.Duration) {
	roundTrip := forwardDelay + returnDelay
	if p.minRoundTrip == 0 || roundTrip < p.minRoundTrip {
		p.minRoundTrip = roundTrip
	}
	p.remoteTime += 100 * ms
	p.meter.RoundTripMeasured(start+p.remoteTime+forwardDelay, p.remoteTime, roundTrip, p.minRoundTrip)
}

func (p *probedPath) changeRoute() { p.minRoundTrip = 0 }

func (p *probedPath) isFresh(frameAge time.Duration) bool {
	return p.meter.IsFresh(start+p.remoteTime+frameAge, p.remoteTime)
}

func TestBaselineDoesNotAbsorbQueueThatChangesDirection(t *testing.T) {
	var path probedPath
	path.measureRoundTrip(30*ms, 2000*ms)
	for forwardDelay := 1900 * ms; forwardDelay > time.Second; forwardDelay -= 30 * ms {
		path.measureRoundTrip(forwardDelay, 30*ms)
		require.False(t, path.isFresh(forwardDelay), "forwardDelay %v", forwardDelay)
	}
}

func TestBaselineDoesNotAbsorbQueueAtRouteChange(t *testing.T) {
	var path probedPath
	path.measureRoundTrip(10*ms, 10*ms)
	path.changeRoute()
	path.measureRoundTrip(700*ms, 150*ms)
	require.False(t, path.isFresh(1100*ms))
	path.measureRoundTrip(1100*ms, 10*ms)
	require.False(t, path.isFresh(1100*ms))
}

func TestFrameIsFreshAfterFailoverToSatellite(t *testing.T) {
	var path probedPath
	path.measureRoundTrip(40*ms, 40*ms)
	path.changeRoute()
	path.measureRoundTrip(320*ms, 320*ms)
	require.True(t, path.isFresh(820*ms))
}

func TestBaselineFollowsClockStopShorterThanRoundTrip(t *testing.T) {
	var meter health.DelayMeter
	meter.RoundTripMeasured(start, 0, 1200*ms, 1200*ms)
	meter.RoundTripMeasured(start+2*time.Second, time.Second, 1230*ms, 1200*ms)
	require.Equal(t, 30*ms, meter.MeasureDelay(start+2*time.Second, time.Second))
}

func TestBaselineFollowsClockDriftInsideQueue(t *testing.T) {
	var meter health.DelayMeter
	meter.RoundTripMeasured(start, 0, 600*ms, 600*ms)
	for remote := time.Second; remote < 2*time.Hour; remote += time.Second {
		now := start + remote + remote/10000 + 200*ms
		meter.RoundTripMeasured(now, remote, 800*ms, 600*ms)
		require.True(t, meter.IsFresh(now, remote))
	}
}
