package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// measureVideoBesideFile returns the kbit/s of a camera and of a file on link, in one session or in two legs.
func measureVideoBesideFile(s *simulation, link properties, hasTwoLegs bool) (videoRate, fileRate float64) {
	const duration = 40 * time.Second
	shared := s.newUplink(link)
	media := s.newSession(shared)
	media.startCamera()
	files := media
	if hasTwoLegs {
		files = s.newSession(shared)
		s.ScheduleEvery(20*ms, func() { files.field.plane.ShareUplink(media.field.getTime(), media.field.plane) })
	}
	s.RunFor(10 * time.Second)
	files.sendFile(files.field, 1<<30, 4)
	s.RunFor(10 * time.Second)
	start, initialSize := s.Now(), files.getReceivedSize()
	s.RunFor(duration)
	return media.camera.summarizeSince(start).kbps, computeRate(files.getReceivedSize()-initialSize, duration) / 1000
}

func TestFileOnAnotherLegLeavesTheVideoItsRate(t *testing.T) {
	for name, link := range map[string]properties{
		"300k": buildLink(300_000, 100*ms, 0), "600k": buildLink(600_000, 100*ms, 0), "cellular": cellularLink, "leo": leoLink,
	} {
		for seed := range uint64(3) {
			expectedVideoRate, expectedFileRate := measureVideoBesideFile(newSimulation(t, seed), link, false)
			videoRate, fileRate := measureVideoBesideFile(newSimulation(t, seed), link, true)
			t.Logf("%s: video %.0f and file %.0f kbit/s, in one session %.0f and %.0f", name, videoRate, fileRate, expectedVideoRate, expectedFileRate)
			assert.GreaterOrEqual(t, videoRate, 0.8*expectedVideoRate, "%s, seed %d", name, seed)
			assert.GreaterOrEqual(t, fileRate, 0.8*expectedFileRate, "%s, seed %d", name, seed)
		}
	}
}
