package rtspcamera

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const frameInterval = 40 * time.Millisecond

// cameraModel drives a captureClock in virtual time.
type cameraModel struct {
	captureClock
	// The first frame is captured at 0. wallTime and rtpTime are the camera's clocks, and delay is that of a queue.
	wallTime, rtpTime, delay time.Duration
	sendsReports             bool
	// hasAskedForSession is true once getUnexplainedLag has returned a lag.
	hasAskedForSession bool
}

// run passes frames for duration, and returns the age of the last. Each frame adds delayStep to the delay.
func (m *cameraModel) run(duration, delayStep time.Duration) (age time.Duration) {
	for range duration / frameInterval {
		m.wallTime, m.rtpTime, m.delay = m.wallTime+frameInterval, m.rtpTime+frameInterval, max(m.delay+delayStep, 0)
		// The timestamps wrap after 3 s.
		timestamp := uint32(int64((m.rtpTime - 3*time.Second) / time.Millisecond * rtpClockRate / 1000))
		if m.sendsReports && m.rtpTime%(5*time.Second) == frameInterval {
			m.addReport(uint64(m.wallTime.Seconds()*(1<<32)), timestamp)
		}
		now := time.Unix(1, 0).Add(m.wallTime + m.delay)
		age = now.Sub(m.convertTimestamp(now, timestamp))
		m.hasAskedForSession = m.hasAskedForSession || m.getUnexplainedLag() > 0
	}
	return age
}

func TestOnlyEvidenceOfAStoppedClockRemovesALag(t *testing.T) {
	const stallDuration = 2 * time.Second
	stopClock, queueFrames := func(m *cameraModel) { m.wallTime += stallDuration }, func(m *cameraModel) { m.delay += stallDuration }
	for name, test := range map[string]struct {
		sendsReports    bool
		event           func(*cameraModel)
		delayStep       time.Duration
		expectedAge     time.Duration
		expectedSession bool
	}{
		"stopped clock":                  {false, stopClock, 0, stallDuration, true},
		"stopped clock, reports":         {true, stopClock, 0, 0, false},
		"stopped clock, reports end":     {true, func(m *cameraModel) { stopClock(m); m.sendsReports = false }, 0, stallDuration, true},
		"stopped clock and queue":        {true, func(m *cameraModel) { stopClock(m); queueFrames(m) }, 0, stallDuration, false},
		"steady queue, reports":          {true, queueFrames, 0, stallDuration, false},
		"draining queue":                 {false, queueFrames, -2 * time.Millisecond, time.Second, false},
		"growing queue":                  {false, queueFrames, 2 * time.Millisecond, 3 * time.Second, false},
		"slow clock or growing queue":    {false, func(*cameraModel) {}, 2 * time.Millisecond, time.Second, false},
		"tolerable drift":                {false, func(*cameraModel) {}, frameInterval / 1000, 0, false},
		"stall that the timestamps show": {false, func(m *cameraModel) { stopClock(m); m.rtpTime += stallDuration }, 0, 0, false},
		"step back":                      {false, func(m *cameraModel) { m.rtpTime -= 3 * time.Second }, 0, 0, false},
		"step forward":                   {false, func(m *cameraModel) { m.rtpTime += time.Hour }, 0, 0, false},
	} {
		camera := cameraModel{sendsReports: test.sendsReports}
		require.Zero(t, camera.run(8*time.Second, 0), name)
		test.event(&camera)
		require.InDelta(t, test.expectedAge, camera.run(20*time.Second, test.delayStep), float64(30*time.Millisecond), name)
		require.Equal(t, test.expectedSession, camera.hasAskedForSession, name)
	}
}

func TestCameraWithATolerableDriftStaysFresh(t *testing.T) {
	var camera cameraModel
	require.Less(t, camera.run(time.Hour, frameInterval/1000), 10*time.Millisecond)
}

func TestDelayedFrameKeepsItsAge(t *testing.T) {
	var camera cameraModel
	camera.run(8*time.Second, 0)
	camera.delay += 4 * time.Second
	require.InDelta(t, 4*time.Second, camera.run(frameInterval, 0), float64(2*time.Millisecond))
}

func TestLagOfAQueueSurvivesStepsAndStallsOfTheClock(t *testing.T) {
	var camera cameraModel
	require.Greater(t, camera.run(40*time.Second, 2*time.Millisecond), 1900*time.Millisecond)
	for _, step := range []time.Duration{-3 * time.Second, time.Hour} {
		camera.rtpTime += step
		require.Greater(t, camera.run(time.Second, 0), 1900*time.Millisecond)
	}
	camera.wallTime += 2 * time.Second
	require.Greater(t, camera.run(20*time.Second, 0), 3900*time.Millisecond)
	require.False(t, camera.hasAskedForSession)
}

func TestRoundTripOfTheSessionCountsAsLag(t *testing.T) {
	camera := cameraModel{captureClock: captureClock{minLag: 2 * time.Second}}
	require.Equal(t, 2*time.Second, camera.run(10*time.Second, 0))
	require.False(t, camera.hasAskedForSession)
}
