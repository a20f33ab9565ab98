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
		files = s.addFileLeg(media, shared)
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

func TestLegsOnOneBottleneckDivideItAsOneSessionDoes(t *testing.T) {
	for name, link := range map[string]properties{"600k": narrowLink, "geo": geoLink} {
		c := legsCase{buildUplink: useLink(link), startMedia: startMovingCamera}
		expected, actual := c.measure(newSimulation(t, 0), false), c.measure(newSimulation(t, 0), true)
		assert.InEpsilon(t, expected["video-kbps"], actual["video-kbps"], 0.1, name)
		assert.InEpsilon(t, expected["file-kbps"], actual["file-kbps"], 0.2, name)
	}
}

func TestVideoThatDoesNotMeasureTheUplinkDoesNotSlowTheFileOfAnotherLeg(t *testing.T) {
	for name, c := range map[string]legsCase{
		"a narrow link to the viewer": {buildUplink: useLink(leoLink), mediaRate: 600 * kbps, startMedia: startMovingCamera},
		"one frame a second":          {buildUplink: useLink(leoLink), startMedia: startSlowCamera},
	} {
		assert.Greater(t, c.measure(newSimulation(t, 0), true)["file-kbps"], 0.75*float64(leoLink.Rate/kbps), name)
	}
}
