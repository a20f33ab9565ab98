package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSharedSatelliteUplinkKeepsEveryVideoFreshAndEveryFileMoving(t *testing.T) {
	const duration = time.Minute
	s := newSimulation(t, 1)
	shared := s.newUplink(geoLink)
	var sessions []*session
	for _, startSession := range []func(...*uplink) *session{s.newSession, s.newSession, s.startUpload, s.startUpload} {
		started := startSession(shared)
		started.startCamera()
		sessions = append(sessions, started)
		s.RunFor(s.DrawDuration(2 * time.Second))
	}
	s.RunFor(10 * time.Second)
	getSavedSize := func() int { return sessions[2].expert.savedSize + sessions[3].expert.savedSize }
	start, initialSize, longestFileGap := s.Now(), getSavedSize(), time.Duration(0)
	s.ScheduleEvery(20*ms, func() { longestFileGap = max(longestFileGap, sessions[3].field.getStallDuration()) })
	s.RunFor(duration)

	for index, session := range sessions {
		assert.GreaterOrEqual(t, session.camera.summarizeSince(start).freshPercent, 90.0, "session %d", index)
	}
	assert.GreaterOrEqual(t, computeRate((getSavedSize()-initialSize)/2, duration), 50_000.0)
	assert.LessOrEqual(t, longestFileGap, time.Second)
}

func TestRandomLossDoesNotHideQueueOverflow(t *testing.T) {
	result := measureBulk(buildLink(5*mbps, 100*ms, 0.3), injectNothing)(newSimulation(t, 1))
	assert.Contains(t, result, "%dropped")
	assert.LessOrEqual(t, result["%dropped"], 10.0)
}
