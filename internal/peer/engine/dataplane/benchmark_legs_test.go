package dataplane_test

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/wire"
)

// legsCase is a device with media and a file on one uplink.
type legsCase struct {
	buildUplink func(*simulation) *uplink
	// mediaRate and fileRate, unless 0, are those of a further link that only the media or the file crosses.
	mediaRate, fileRate wire.Bitrate
	startMedia          func(*session)
}

var narrowLink = properties{Rate: 600 * kbps, QueueBytes: 60_000, Delay: 30 * ms, Loss: 0.01}

func useLink(link properties) func(*simulation) *uplink {
	return func(s *simulation) *uplink { return s.newUplink(link) }
}

func startMovingCamera(s *session) { s.startCamera().varyFrameSizes() }

// startSlowCamera sends one small frame a second.
func startSlowCamera(s *session) {
	s.camera = &camera{session: s, byteDivisor: 100, getSize: func(int) int { return 2000 }}
	s.ScheduleEvery(time.Second, s.camera.captureFrame)
}

// addNextLink returns a copy of shared whose packets then cross a link of rate, unless that is 0.
func (s *simulation) addNextLink(shared uplink, rate wire.Bitrate) *uplink {
	if rate != 0 {
		shared.next = linkmodel.NewLink(s.Scheduler, buildLink(rate, 20*ms, 0))
	}
	return &shared
}

// addFileLeg returns a second session of the device that has media.
func (s *simulation) addFileLeg(media *session, shared *uplink) *session {
	files := s.newSession(shared)
	files.field.clockOffset = media.field.clockOffset
	s.ScheduleEvery(5*ms, func() {
		files.field.plane.ShareUplink(media.field.getTime(), media.field.plane)
		files.field.pollPlane()
	})
	return files
}

func (c legsCase) measure(s *simulation, hasTwoLegs bool) metrics {
	const duration = 90 * time.Second
	shared := c.buildUplink(s)
	s.allowsThumbnail = true
	media := s.newSession(s.addNextLink(*shared, c.mediaRate))
	media.startHeartbeats()
	c.startMedia(media)
	files := media
	if hasTwoLegs {
		files = s.addFileLeg(media, s.addNextLink(*shared, c.fileRate))
	}
	s.RunFor(10 * time.Second)
	files.sendFile(files.field, 1<<30, 4)
	start, initialSize := s.Now(), files.getReceivedSize()
	s.RunFor(duration)
	result := metrics{"file-kbps": computeRate(files.getReceivedSize()-initialSize, duration) / 1000}
	if media.camera == nil {
		result["%speech"] = media.getTimelySpeechPercent(start)
		return result
	}
	video := media.camera.summarizeSince(start)
	result["video-kbps"], result["%fresh"], result["delay-ms"] = video.kbps, video.freshPercent, float64(video.delay.Milliseconds())
	result["gap-s"], result["stall-s"] = video.gapTime.Seconds(), video.stallTime.Seconds()
	return result
}

// BenchmarkFileBesideLeg compares a file on another leg of the device with one in the session of the media.
func BenchmarkFileBesideLeg(b *testing.B) {
	startStillCamera := func(s *session) { s.startCamera().getSize = func(int) int { return 200 } }
	legsCases := map[string]legsCase{
		"narrow-viewer": {buildUplink: useLink(leoLink), mediaRate: 600 * kbps, startMedia: startMovingCamera},
		"2M-viewer":     {buildUplink: useLink(leoLink), mediaRate: 2 * mbps, startMedia: startMovingCamera},
		"narrow-sfu":    {buildUplink: useLink(leoLink), fileRate: 600 * kbps, startMedia: startMovingCamera},
		"slow-leo":      {buildUplink: useLink(leoLink), startMedia: startSlowCamera},
		"slow-600k":     {buildUplink: useLink(narrowLink), startMedia: startSlowCamera},
		"still-leo":     {buildUplink: useLink(leoLink), startMedia: startStillCamera},
		"still-600k":    {buildUplink: useLink(narrowLink), startMedia: startStillCamera},
		"speech-leo":    {buildUplink: useLink(leoLink), startMedia: (*session).startMicrophones},
		"speech-600k":   {buildUplink: useLink(narrowLink), startMedia: (*session).startMicrophones},
	}
	for name, link := range map[string]properties{
		"300k": buildLink(300*kbps, 100*ms, 0), "600k": narrowLink, "2M": {Rate: 2 * mbps, QueueBytes: 200_000, Delay: 30 * ms, Loss: 0.01},
		"cellular": cellularLink, "leo": leoLink, "geo": geoLink,
	} {
		legsCases[name] = legsCase{buildUplink: useLink(link), startMedia: startMovingCamera}
	}
	for name := range recordedLinks {
		if *traceDirectory != "" {
			legsCases[name] = legsCase{buildUplink: loadLink(b, name), startMedia: startMovingCamera}
		}
	}
	cases := map[string]measurement{}
	for name, c := range legsCases {
		cases[name+"/session"] = func(s *simulation) metrics { return c.measure(s, false) }
		cases[name+"/legs"] = func(s *simulation) metrics { return c.measure(s, true) }
	}
	runCases(b, cases)
}
