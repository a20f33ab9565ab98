package dataplane_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/wire"
)

var traceDirectory = flag.String("traces", "", "directory of Mahimahi traces (*.up, *.down, *.bw) for BenchmarkTraces")

// metrics maps a unit to its value in one run.
type metrics map[string]float64

// runSeeds runs scenario in virtual time with the seeds 1 to N of -benchtime Nx, and reports the means.
func runSeeds(b *testing.B, name string, scenario func(*simulation) metrics) {
	b.Run(name, func(b *testing.B) {
		sums, seed := metrics{}, uint64(0)
		for b.Loop() {
			seed++
			for unit, value := range scenario(newSimulation(b, seed)) {
				sums[unit] += value
			}
		}
		b.ReportMetric(0, "ns/op")
		for unit, sum := range sums {
			b.ReportMetric(sum/float64(seed), unit)
		}
	})
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func computeRate(size int, duration time.Duration) float64 {
	return float64(size) * 8 / duration.Seconds()
}

// startUpload returns a session that sends a file of the maximum size.
func (s *simulation) startUpload(shared route) *session {
	session := s.newSession(shared)
	session.sendFile(session.field, wire.MaxFileSize, scaledChunkSize/4)
	return session
}

// measureSavedPercent returns the saved goodput over duration as a percentage of capacity.
func (s *session) measureSavedPercent(duration time.Duration, capacity wire.Bitrate) float64 {
	before := s.expert.savedSize
	s.advanceTime(duration)
	return 100 * computeRate(s.expert.savedSize-before, duration) / float64(capacity)
}

func (s *session) getReceivedSize() int {
	return int(s.expert.plane.GetStatistics(s.expert.getTime()).ReceivedBytes)
}

// sampleQueue records the queueing delay of link from now on.
func (s *simulation) sampleQueue(link *link) *[]time.Duration {
	var delays []time.Duration
	s.scheduleEvery(23*time.Millisecond, func() { delays = append(delays, link.getQueueDelay()) })
	return &delays
}

func (l *link) getOverflowPercent() float64 {
	return 100 * float64(l.overflowCount) / float64(l.packetCount)
}

func measureBulk(s *simulation, config linkConfig) metrics {
	session := s.startUpload(s.newRoute(config))
	s.advanceTime(8 * time.Second)
	queue := s.sampleQueue(session.getRoute().up)
	return metrics{
		"%saved":       session.measureSavedPercent(30*time.Second, config.capacity),
		"%overflow":    session.getRoute().up.getOverflowPercent(),
		"queue-p95-ms": convertToMilliseconds(percentile.Compute(*queue, 95)),
		"timers/s":     float64(session.field.timerCount) / s.now.Seconds(),
		"feedback/s":   float64(session.expert.feedbackCount) / s.now.Seconds(),
	}
}

func BenchmarkBulk(b *testing.B) {
	for _, row := range []struct {
		name string
		link linkConfig
	}{
		{"20M-60ms-1%", buildLink(20*mbps, 60*time.Millisecond, 0.01)},
		{"10M-600ms-1%", buildLink(10*mbps, 600*time.Millisecond, 0.01)},
		{"5M-100ms-5%", buildLink(5*mbps, 100*time.Millisecond, 0.05)},
		{"5M-100ms-30%", buildLink(5*mbps, 100*time.Millisecond, 0.3)},
		{"200k-100ms-1%", linkConfig{capacity: 200 * kbps, queueSize: 250_000, delay: 50 * time.Millisecond, lossRatio: 0.01}},
		{"10M-queue10ms", linkConfig{capacity: 10 * mbps, queueSize: 12_500, delay: 30 * time.Millisecond}},
		{"5M-jitter50ms", linkConfig{capacity: 5 * mbps, queueSize: 500_000, delay: 30 * time.Millisecond, jitter: 50 * time.Millisecond}},
		{"5M-jitter100ms", linkConfig{capacity: 5 * mbps, queueSize: 500_000, delay: 30 * time.Millisecond, jitter: 100 * time.Millisecond}},
		{"5M-reorder20%", linkConfig{capacity: 5 * mbps, queueSize: 500_000, delay: 30 * time.Millisecond, reorderRatio: 0.2, reorderDelay: 50 * time.Millisecond}},
		{"cellular", cellularLink},
	} {
		runSeeds(b, row.name, func(s *simulation) metrics { return measureBulk(s, row.link) })
	}
}

func BenchmarkTraces(b *testing.B) {
	if *traceDirectory == "" {
		b.Skip("-traces is not set")
	}
	paths, err := filepath.Glob(filepath.Join(*traceDirectory, "*"))
	if err != nil {
		b.Fatal(err)
	}
	for _, path := range paths {
		name := filepath.Base(path)
		if !slices.Contains([]string{".up", ".down", ".bw"}, filepath.Ext(name)) {
			continue
		}
		library, err := trace.Load(*traceDirectory, []string{name})
		if err != nil {
			b.Fatal(err)
		}
		runSeeds(b, name, func(s *simulation) metrics { return measureTrace(s, library[name]) })
	}
}

// measureTrace replays one period on three separate links: for a file, for video, and for both.
func measureTrace(s *simulation, capacities *trace.Trace) metrics {
	config, period := cellularLink, capacities.GetPeriod()
	config.trace = capacities
	upload := s.startUpload(s.newRoute(config))
	alone, beside := s.newSession(s.newRoute(config)).startCamera(), s.startUpload(s.newRoute(config)).startCamera()
	capacity := computeRate(int(capacities.CountBefore(period))*trace.OpportunityBytes, period)
	return metrics{
		"%saved":           upload.measureSavedPercent(period, wire.Bitrate(capacity)),
		"video-kbps":       computeRate(alone.freshSize, period) / 1000,
		"%fresh":           alone.getFreshPercent(),
		"%fresh-with-file": beside.getFreshPercent(),
	}
}

func (v *videoTotals) getFreshPercent() float64 {
	return 100 * float64(v.freshCount) / float64(v.capturedCount)
}

// measureSite runs sessionCount video sessions on one uplink, of which uploadCount also send a file.
func measureSite(s *simulation, config linkConfig, sessionCount, uploadCount int) metrics {
	const duration = 60 * time.Second
	shared := s.newRoute(config)
	var cameras []*camera
	for index := range sessionCount {
		start := s.newSession
		if index >= sessionCount-uploadCount {
			start = s.startUpload
		}
		cameras = append(cameras, start(shared).startCamera())
		s.advanceTime(s.drawDuration(2 * time.Second))
	}
	s.advanceTime(10 * time.Second)
	for _, camera := range cameras {
		camera.videoTotals, camera.session.expert.savedSize, shared.up.sentSize = videoTotals{}, 0, 0
	}
	result, videoSize, savedSize := metrics{"%fresh-min": 100}, 0, 0
	s.scheduleEvery(20*time.Millisecond, func() {
		result["file-gap-ms"] = max(result["file-gap-ms"], convertToMilliseconds(cameras[sessionCount-1].session.field.getStallDuration()))
	})
	s.advanceTime(duration)
	for _, camera := range cameras {
		result["%fresh-min"] = min(result["%fresh-min"], camera.getFreshPercent())
		result["frame-p95-ms"] = max(result["frame-p95-ms"], convertToMilliseconds(percentile.Compute(camera.delays, 95)))
		videoSize, savedSize = videoSize+camera.freshSize, savedSize+camera.session.expert.savedSize
	}
	result["video-kbps"] = computeRate(videoSize/sessionCount, duration) / 1000
	result["saved-kbps"] = computeRate(savedSize/max(uploadCount, 1), duration) / 1000
	result["overhead"] = float64(shared.up.sentSize) / float64(videoSize+savedSize)
	return result
}

func BenchmarkSite(b *testing.B) {
	narrow, jittery, lossy := cellularLink, cellularLink, cellularLink
	narrow.capacity, jittery.jitter, lossy.lossRatio = 1*mbps, 80*time.Millisecond, 0.3
	runSeeds(b, "loss30%-1video-1file", func(s *simulation) metrics { return measureSite(s, lossy, 1, 1) })
	runSeeds(b, "1M-1video-0file", func(s *simulation) metrics { return measureSite(s, narrow, 1, 0) })
	runSeeds(b, "1M-4video-0file", func(s *simulation) metrics { return measureSite(s, narrow, 4, 0) })
	runSeeds(b, "jitter80ms-1video-1file", func(s *simulation) metrics { return measureSite(s, jittery, 1, 1) })
	for _, row := range []struct {
		name string
		link linkConfig
	}{{"cellular", cellularLink}, {"leo", leoLink}, {"geo", geoLink}} {
		for _, counts := range [][2]int{{1, 0}, {1, 1}, {2, 1}, {4, 0}, {4, 1}, {4, 4}} {
			runSeeds(b, fmt.Sprintf("%s-%dvideo-%dfile", row.name, counts[0], counts[1]), func(s *simulation) metrics {
				return measureSite(s, row.link, counts[0], counts[1])
			})
		}
	}
}

// measureFairness starts eight uploads two seconds apart on one uplink.
func measureFairness(s *simulation, config linkConfig) metrics {
	const sessionCount, duration = 8, 40 * time.Second
	shared := s.newRoute(config)
	var sessions []*session
	for range sessionCount {
		sessions = append(sessions, s.startUpload(shared))
		s.advanceTime(2 * time.Second)
	}
	s.advanceTime(10 * time.Second)
	for _, session := range sessions {
		session.expert.savedSize = 0
	}
	queue := s.sampleQueue(shared.up)
	s.advanceTime(duration)
	var sum, squareSum float64
	for _, session := range sessions {
		rate := computeRate(session.expert.savedSize, duration)
		sum, squareSum = sum+rate, squareSum+rate*rate
	}
	return metrics{
		"jain": sum * sum / (sessionCount * squareSum), "%saved": 100 * sum / float64(config.capacity),
		"queue-p5-ms":  convertToMilliseconds(percentile.Compute(*queue, 5)),
		"queue-p95-ms": convertToMilliseconds(percentile.Compute(*queue, 95)),
	}
}

func BenchmarkFairness(b *testing.B) {
	runSeeds(b, "cellular", func(s *simulation) metrics { return measureFairness(s, cellularLink) })
	runSeeds(b, "geo", func(s *simulation) metrics { return measureFairness(s, geoLink) })
	runSeeds(b, "20M-60ms", func(s *simulation) metrics {
		return measureFairness(s, linkConfig{capacity: 20 * mbps, queueSize: 2_500_000, delay: 30 * time.Millisecond})
	})
}

// startRenoFlow models a bulk TCP Reno sender on a link without random loss. It returns the count of delivered bytes.
func (s *simulation) startRenoFlow(shared route) *int {
	const packetSize = 1460
	var deliveredSize, sentCount, resolvedCount, recoveryEnd int
	window := 10.0
	var fillWindow func()
	acknowledge := func(number int) {
		if number > resolvedCount && number >= recoveryEnd {
			window, recoveryEnd = max(window/2, 4), sentCount
		} else if recoveryEnd == 0 {
			window++
		}
		window, resolvedCount, deliveredSize = window+1/window, number+1, deliveredSize+packetSize
		fillWindow()
	}
	fillWindow = func() {
		for ; sentCount-resolvedCount < int(window); sentCount++ {
			number := sentCount
			shared.up.sendPacket(packetSize, func() { shared.down.sendPacket(0, func() { acknowledge(number) }) })
		}
	}
	fillWindow()
	return &deliveredSize
}

func BenchmarkCompetingFlow(b *testing.B) {
	const capacity, duration = 10 * mbps, 60 * time.Second
	for _, queueMilliseconds := range []int{30, 100, 500} {
		runSeeds(b, fmt.Sprintf("queue%dms", queueMilliseconds), func(s *simulation) metrics {
			shared := s.newRoute(linkConfig{capacity: capacity, queueSize: int(capacity) / 8000 * queueMilliseconds, delay: 30 * time.Millisecond})
			session := s.startUpload(shared)
			s.advanceTime(5 * time.Second)
			deliveredSize := s.startRenoFlow(shared)
			savedPercent := session.measureSavedPercent(duration, capacity)
			return metrics{"%saved": savedPercent, "%reno": 100 * computeRate(*deliveredSize, duration) / float64(capacity)}
		})
	}
}

// measureMove moves video and a file from 5 to 0.5 Mbit/s, and finds the busiest second on the new path.
func measureMove(s *simulation, roundTrip time.Duration) metrics {
	const capacity = 500 * kbps
	session := s.startUpload(s.newRoute(buildLink(5*mbps, roundTrip, 0.01)))
	session.startCamera()
	s.advanceTime(15 * time.Second)
	relay := s.newRoute(linkConfig{capacity: capacity, queueSize: 250_000, delay: roundTrip / 2, lossRatio: 0.01})
	session.switchRoute(relay)
	totals, peakSize := make([]int, 10), 0
	for range 200 {
		s.advanceTime(100 * time.Millisecond)
		peakSize = max(peakSize, relay.up.sentSize-totals[len(totals)-10])
		totals = append(totals, relay.up.sentSize)
	}
	return metrics{
		"peak/capacity": computeRate(peakSize, time.Second) / float64(capacity),
		"mean/capacity": computeRate(relay.up.sentSize, 20*time.Second) / float64(capacity),
	}
}

// measureRise returns the time until file data arrives at 80% of a capacity that has risen tenfold.
func measureRise(s *simulation) metrics {
	const step = 250 * time.Millisecond
	shared := s.newRoute(linkConfig{capacity: 1 * mbps, queueSize: 250_000, delay: 30 * time.Millisecond, lossRatio: 0.01})
	session := s.startUpload(shared)
	s.advanceTime(15*time.Second + s.drawDuration(3*time.Second))
	shared.up.capacity *= 10
	start := s.now
	for rate := 0.0; rate < 0.8*float64(shared.up.capacity) && s.now-start < time.Minute; {
		before := session.getReceivedSize()
		s.advanceTime(step)
		rate = computeRate(session.getReceivedSize()-before, step)
	}
	return metrics{"seconds": (s.now - start).Seconds()}
}

// measureBlackouts returns the longest time from the end of a blackout to new file data.
// Every second blackout has an epoch change.
func measureBlackouts(s *simulation, config linkConfig, blackoutCount int) metrics {
	session := s.startUpload(s.newRoute(config))
	var longest time.Duration
	var percentSum float64
	s.advanceTime(8 * time.Second)
	for index := range blackoutCount {
		session.getRoute().setDown(true)
		s.advanceTime(2 * time.Second)
		if index%2 == 0 {
			session.advanceEpoch()
		}
		s.advanceTime(s.drawDuration(8 * time.Second))
		session.getRoute().setDown(false)
		start, before := s.now, session.getReceivedSize()
		s.advanceUntil(time.Minute, func() bool { return session.getReceivedSize() > before })
		longest = max(longest, s.now-start)
		percentSum += session.measureSavedPercent(8*time.Second, config.capacity)
	}
	return metrics{"max-seconds": longest.Seconds(), "%saved-in-8s": percentSum / float64(blackoutCount)}
}

// measureDelayStep returns the saved goodput after the route's own delay has risen by 150 ms.
func measureDelayStep(s *simulation) metrics {
	session := s.startUpload(s.newRoute(cellularLink))
	s.advanceTime(10 * time.Second)
	session.getRoute().up.delay += 150 * time.Millisecond
	return metrics{"%saved": session.measureSavedPercent(20*time.Second, cellularLink.capacity)}
}

// measureStarvation models an overloaded CPU, which suspends the whole process or only its
// packet processing. Each is suspended about a seventh of the time, for up to 240 ms at once.
func measureStarvation(s *simulation) metrics {
	config := linkConfig{capacity: 100 * mbps, queueSize: 500_000, delay: time.Millisecond}
	session := s.startUpload(s.newRoute(config))
	drawSuspension := func() time.Duration { return s.drawDuration(s.drawDuration(s.drawDuration(240 * time.Millisecond))) }
	s.scheduleEvery(170*time.Millisecond, func() { s.now += drawSuspension() })
	s.scheduleEvery(210*time.Millisecond, func() {
		up := session.getRoute().up
		up.freeAt = max(up.freeAt, s.now) + drawSuspension()
	})
	s.advanceTime(5 * time.Second)
	return metrics{"%saved": session.measureSavedPercent(30*time.Second, config.capacity)}
}

// measureRecovery ends a blackout of a site with four sessions, two of which send a file.
// It returns the worst session's time to a fresh frame and its fresh share of the next 4 s.
func measureRecovery(s *simulation, config linkConfig, recoverSession func(*session)) metrics {
	shared := s.newRoute(config)
	var cameras []*camera
	for range 2 {
		cameras = append(cameras, s.newSession(shared).startCamera(), s.startUpload(shared).startCamera())
	}
	s.advanceTime(20 * time.Second)
	shared.setDown(true)
	s.advanceTime(3*time.Second + s.drawDuration(7*time.Second))
	shared.setDown(false)
	start := s.now
	for _, camera := range cameras {
		camera.videoTotals = videoTotals{}
		recoverSession(camera.session)
	}
	s.advanceUntil(time.Minute, func() bool { return !slices.ContainsFunc(cameras, func(c *camera) bool { return c.freshCount == 0 }) })
	result := metrics{"fresh-seconds": (s.now - start).Seconds(), "%fresh-min": 100}
	for _, camera := range cameras {
		camera.videoTotals = videoTotals{}
	}
	s.advanceTime(4 * time.Second)
	for _, camera := range cameras {
		result["%fresh-min"] = min(result["%fresh-min"], camera.getFreshPercent())
		result["frame-max-ms"] = max(result["frame-max-ms"], convertToMilliseconds(percentile.Compute(camera.delays, 100)))
	}
	return result
}

func BenchmarkRecovery(b *testing.B) {
	runSeeds(b, "cellular-same-path", func(s *simulation) metrics { return measureRecovery(s, cellularLink, (*session).advanceEpoch) })
	runSeeds(b, "cellular-new-path", func(s *simulation) metrics { return measureRecovery(s, cellularLink, (*session).restartPath) })
	runSeeds(b, "geo-same-path", func(s *simulation) metrics { return measureRecovery(s, geoLink, (*session).advanceEpoch) })
	runSeeds(b, "geo-new-path", func(s *simulation) metrics { return measureRecovery(s, geoLink, (*session).restartPath) })
}

func BenchmarkChange(b *testing.B) {
	runSeeds(b, "move-60ms", func(s *simulation) metrics { return measureMove(s, 60*time.Millisecond) })
	runSeeds(b, "move-600ms", func(s *simulation) metrics { return measureMove(s, 600*time.Millisecond) })
	runSeeds(b, "starvation", measureStarvation)
	runSeeds(b, "rise", measureRise)
	runSeeds(b, "delay-step", measureDelayStep)
	runSeeds(b, "blackout-cellular", func(s *simulation) metrics { return measureBlackouts(s, cellularLink, 100) })
	runSeeds(b, "blackout-geo", func(s *simulation) metrics { return measureBlackouts(s, geoLink, 100) })
}

// measureFullRelay moves 50 sessions within 2 s onto a relay that the video of 50
// others fills to 80%. Their grants are those of a full relay, and one session in four sends a file.
// The sessions use accessLinks in turn.
func measureFullRelay(s *simulation, relayLink linkConfig, accessLinks ...linkConfig) metrics {
	const duration = time.Minute
	relay := s.newRoute(relayLink)
	addSessions := func(startRate, maxRate wire.Bitrate) (cameras []*camera) {
		for index := range 50 {
			start := s.newSession
			if index%4 == 0 {
				start = s.startUpload
			}
			access := s.newRoute(accessLinks[index%len(accessLinks)])
			access.up.next = relay.up
			session := start(access)
			session.startRate, session.maxRate = startRate, maxRate
			session.restartPath()
			cameras = append(cameras, session.startCamera())
			s.advanceTime(40 * time.Millisecond)
		}
		return cameras
	}
	residents := addSessions(1*mbps, 10*mbps)
	s.advanceTime(10 * time.Second)
	for _, camera := range residents {
		camera.videoTotals, relay.up.packetCount, relay.up.overflowCount = videoTotals{}, 0, 0
	}
	addSessions(400*kbps, 1400*kbps)
	s.advanceTime(duration - 2*time.Second)
	result := metrics{"%overflow": relay.up.getOverflowPercent(), "%fresh-min": 100}
	for _, camera := range residents {
		result["%fresh-min"] = min(result["%fresh-min"], camera.getFreshPercent())
		result["stalls"] += float64(camera.stallCount)
		result["video-kbps"] += computeRate(camera.freshSize/len(residents), duration) / 1000
	}
	return result
}

func BenchmarkRelay(b *testing.B) {
	fullRelay := linkConfig{capacity: 100 * mbps, queueSize: 625_000}
	idleRelay := linkConfig{capacity: 1000 * mbps, queueSize: 6_250_000}
	mixedLinks := []linkConfig{cellularLink, leoLink, cellularLink, geoLink, cellularLink, leoLink, cellularLink}
	runSeeds(b, "100M-leo", func(s *simulation) metrics { return measureFullRelay(s, fullRelay, leoLink) })
	runSeeds(b, "100M-mixed", func(s *simulation) metrics { return measureFullRelay(s, fullRelay, mixedLinks...) })
	runSeeds(b, "1000M-mixed", func(s *simulation) metrics { return measureFullRelay(s, idleRelay, mixedLinks...) })
}

// measureSmallFiles sends files of 50 kB at 10 Mbit/s and a round trip of 600 ms.
func measureSmallFiles(s *simulation, fileCount int) metrics {
	const capacity, size = 10 * mbps, 50_000
	session := s.newSession(s.newRoute(buildLink(capacity, 600*time.Millisecond, 0.01)))
	for range fileCount {
		session.sendFile(session.field, size, scaledChunkSize)
	}
	for id := range wire.TransferID(fileCount) {
		session.waitForIdenticalFile(session.field, id+1, time.Hour)
	}
	return metrics{"%saved": 100 * computeRate(fileCount*size, s.now) / float64(capacity)}
}

func BenchmarkSmallFiles(b *testing.B) {
	runSeeds(b, "1000", func(s *simulation) metrics { return measureSmallFiles(s, 1000) })
}
