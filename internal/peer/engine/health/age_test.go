package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/health"
)

func TestOffsetDoesNotAbsorbStandingQueue(t *testing.T) {
	var meter health.DelayMeter
	meter.RoundTripMeasured(start+30*ms, 0, 60*ms, 60*ms)
	const queue = 2 * time.Second
	for remote := time.Second; remote < time.Hour; remote += time.Second {
		meter.RoundTripMeasured(start+remote+30*ms+queue, remote, 60*ms+queue, 60*ms)
	}
	require.Equal(t, 60*ms+queue, meter.MeasureDelay(start+time.Hour+30*ms+queue, time.Hour))
}

func TestOffsetDoesNotAbsorbQueueOfFirstKeyframe(t *testing.T) {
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

func TestOffsetFollowsSuspendedRemoteClock(t *testing.T) {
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
	meter.RoundTripMeasured(start, 0, 600*ms, 600*ms)
	require.True(t, meter.IsFresh(start+300*ms, 0))
}

func TestFrameIsFreshOverTwoSatelliteHopsOnceDistanceIsConfirmed(t *testing.T) {
	var path probedPath
	path.measureRoundTrip(600*ms, 600*ms)
	require.False(t, path.isFresh(900*ms))
	path.repeatRoundTrip(600*ms, 600*ms)
	require.True(t, path.isFresh(900*ms))
}

func TestInitialQueueStillCountsOnReturnToFasterPath(t *testing.T) {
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

func TestOffsetDoesNotAbsorbQueueThatChangesDirection(t *testing.T) {
	var path probedPath
	path.measureRoundTrip(30*ms, 2000*ms)
	for forwardDelay := 1900 * ms; forwardDelay > time.Second; forwardDelay -= 30 * ms {
		path.measureRoundTrip(forwardDelay, 30*ms)
		require.False(t, path.isFresh(forwardDelay), "forwardDelay %v", forwardDelay)
	}
}

func TestOffsetDoesNotAbsorbQueueAtRouteChange(t *testing.T) {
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

func TestOffsetFollowsClockStopShorterThanRoundTrip(t *testing.T) {
	var path probedPath
	path.repeatRoundTrip(600*ms, 600*ms)
	const stopDuration = time.Second
	path.measureRoundTrip(630*ms+stopDuration, 600*ms-stopDuration)
	const countedPropagationDelay = 200 * ms
	require.Equal(t, countedPropagationDelay+30*ms, path.meter.MeasureDelay(start+path.remoteTime+630*ms+stopDuration, path.remoteTime))
}

func TestOffsetFollowsClockDriftInsideQueue(t *testing.T) {
	var meter health.DelayMeter
	meter.RoundTripMeasured(start, 0, 600*ms, 600*ms)
	for remote := time.Second; remote < 2*time.Hour; remote += time.Second {
		now := start + remote + remote/10000 + 200*ms
		meter.RoundTripMeasured(now, remote, 800*ms, 600*ms)
		require.True(t, meter.IsFresh(now, remote))
	}
}

// repeatRoundTrip measures the same delays for 3 s, which confirms them as distance.
func (p *probedPath) repeatRoundTrip(forwardDelay, returnDelay time.Duration) {
	for range 30 {
		p.measureRoundTrip(forwardDelay, returnDelay)
	}
}

func TestPathOpenedInsideQueueDoesNotHideIt(t *testing.T) {
	var path probedPath
	path.measureRoundTrip(70*ms, 70*ms)
	path.changeRoute()
	path.repeatRoundTrip(1200*ms, 70*ms)
	require.False(t, path.isFresh(1200*ms))
}

func TestChangingInitialQueueIsNotDistance(t *testing.T) {
	for _, test := range []struct{ queue, change time.Duration }{{1500 * ms, -10 * ms}, {1010 * ms, 10 * ms}} {
		var path probedPath
		for delay := test.queue; delay > time.Second && delay <= 1500*ms; delay += test.change {
			path.measureRoundTrip(delay, 30*ms)
			require.False(t, path.isFresh(delay), "%+v, delay %v", test, delay)
		}
	}
}

func TestOffsetFollowsClockDriftOverTwoSatelliteHops(t *testing.T) {
	for _, driftDivisor := range []time.Duration{-2000, 2000} {
		var meter health.DelayMeter
		for remote := time.Second; remote < 2*time.Hour; remote += time.Second {
			now := start + remote + remote/driftDivisor + 600*ms
			meter.RoundTripMeasured(now, remote, 1200*ms, 1200*ms)
			if remote >= 4*time.Second {
				require.True(t, meter.IsFresh(now+300*ms, remote))
			}
			require.False(t, meter.IsFresh(now+400*ms, remote))
		}
	}
}

func TestInitialQueueThatReturnsToItsLengthIsNotDistance(t *testing.T) {
	var path probedPath
	path.measureRoundTrip(1400*ms, 30*ms)
	path.repeatRoundTrip(3000*ms, 30*ms)
	for range 10 {
		path.measureRoundTrip(1400*ms, 30*ms)
		require.False(t, path.isFresh(1400*ms))
	}
}

func TestWallClocksTellFullQueueFromDistance(t *testing.T) {
	for _, test := range []struct {
		forwardDelay, returnDelay, wallClockError time.Duration
		expectedFresh                             bool
	}{
		{1300 * ms, 40 * ms, 0, false},
		{1300 * ms, 40 * ms, 200 * ms, false},
		{941 * ms, 40 * ms, 150 * ms, false},
		{941 * ms, 40 * ms, -150 * ms, false},
		{650 * ms, 650 * ms, 0, true},
		{650 * ms, 650 * ms, -250 * ms, true},
		{650 * ms, 650 * ms, time.Second, true},
		{650 * ms, 650 * ms, -time.Hour, true},
	} {
		var path probedPath
		path.measureRoundTrip(test.forwardDelay, test.returnDelay)
		path.compareWallClocks(test.wallClockError)
		path.repeatRoundTrip(test.forwardDelay, test.returnDelay)
		require.Equal(t, test.expectedFresh, path.isFresh(test.forwardDelay+100*ms), "%+v", test)
	}
}

// compareWallClocks reports wall clocks that overstate each forward delay by clockError.
func (p *probedPath) compareWallClocks(clockError time.Duration) {
	p.meter.WallClocksCompared(start, 0, clockError)
}

func TestFrameIsFreshAfterWallClockIsCorrected(t *testing.T) {
	var path probedPath
	path.compareWallClocks(600 * ms)
	path.repeatRoundTrip(600*ms, 600*ms)
	require.False(t, path.isFresh(700*ms))
	path.compareWallClocks(0)
	require.True(t, path.isFresh(700*ms))
}

func TestDistanceIsConfirmedDespiteJitter(t *testing.T) {
	var path probedPath
	path.compareWallClocks(0)
	path.measureRoundTrip(500*ms, 500*ms)
	path.repeatRoundTrip(850*ms, 850*ms)
	require.True(t, path.isFresh(900*ms))
}

func TestQueueThatReplacesLongRouteIsNotDistance(t *testing.T) {
	var path probedPath
	path.compareWallClocks(0)
	path.repeatRoundTrip(600*ms, 600*ms)
	path.repeatRoundTrip(1170*ms, 30*ms)
	require.False(t, path.isFresh(1170*ms))
}

func TestQueueOnNewPathIsNotAbsorbedAsDrift(t *testing.T) {
	var path probedPath
	path.compareWallClocks(0)
	path.repeatRoundTrip(30*ms, 30*ms)
	path.changeRoute()
	for path.remoteTime < time.Hour {
		path.repeatRoundTrip(1200*ms, 30*ms)
		require.False(t, path.isFresh(1200*ms))
	}
}
