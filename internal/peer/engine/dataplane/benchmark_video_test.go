package dataplane_test

import (
	"strings"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/wire"
)

// startCall starts a session with video. One in four, by index, also uploads a file.
func (s *simulation) startCall(index int, uplinks ...*uplink) *session {
	start := s.newSession
	if (uint64(index)+s.seed)%4 == 0 {
		start = s.startUpload
	}
	session := start(uplinks...)
	session.startCamera()
	return session
}

func (s *simulation) startSite(sessionCount int, uplinks ...*uplink) (sessions []*session) {
	for index := range sessionCount {
		sessions = append(sessions, s.startCall(index, uplinks...))
		s.RunFor(s.DrawDuration(4 * time.Second / time.Duration(sessionCount)))
	}
	return sessions
}

// measureCalls returns the means of sessions while run advances the time.
func (s *simulation) measureCalls(sessions []*session, run func()) metrics {
	start, sentSize, usefulSize, fileSize := s.Now(), 0, 0, 0
	for _, session := range sessions {
		sentSize -= session.field.sentSize
		fileSize -= session.getReceivedSize()
	}
	run()
	result, count := metrics{}, float64(len(sessions))
	for _, session := range sessions {
		video := session.camera.summarizeSince(start)
		sentSize += session.field.sentSize
		fileSize += session.getReceivedSize()
		usefulSize += video.size
		result["kbps"] += video.kbps / count
		result["%fresh"] += video.freshPercent / count
		result["delay-ms"] += float64(video.delay/ms) / count
		result["stall-s"] += video.stallTime.Seconds() / count
		result["gaps-s"] += video.gapTime.Seconds() / count
		result["gap-p90"] = max(result["gap-p90"], video.longestGap.Seconds())
	}
	result["overhead"] = float64(sentSize) / float64(usefulSize+fileSize)
	result["file-kbps"] = computeRate(fileSize, s.Now()-start) / 1000 / (count / 4)
	return result
}

// measureFault applies fault to the first uplink of a site for 30 s.
func measureFault(sessionCount int, fault func(*simulation, *uplink), links ...properties) measurement {
	return func(s *simulation) metrics {
		var uplinks []*uplink
		for _, link := range links {
			uplinks = append(uplinks, s.newUplink(link))
		}
		sessions := s.startSite(sessionCount, uplinks...)
		s.RunFor(15 * time.Second)
		return s.measureCalls(sessions, func() {
			s.RunFor(200 * ms)
			fault(s, uplinks[0])
			s.RunFor(30 * time.Second)
		})
	}
}

func injectNothing(*simulation, *uplink) {}

func injectBlock(classes linkmodel.Class) func(*simulation, *uplink) {
	return func(_ *simulation, u *uplink) { u.setBlocked(classes) }
}

func injectRate(rate wire.Bitrate) func(*simulation, *uplink) {
	return func(_ *simulation, u *uplink) { u.setRate(rate) }
}

func injectChange(change func(*properties)) func(*simulation, *uplink) {
	return func(_ *simulation, u *uplink) { u.changeBoth(change) }
}

func injectLoss(ratio, burst float64) func(*simulation, *uplink) {
	return injectChange(func(p *properties) { p.Loss, p.LossBurst = ratio, burst })
}

func injectFlapping(s *simulation, u *uplink) {
	u.setBlocked(linkmodel.AllClasses)
	s.Schedule(2*time.Second, func() { u.setBlocked(0) })
	s.Schedule(5*time.Second, func() { injectFlapping(s, u) })
}

func BenchmarkOneUplink(b *testing.B) {
	cases := map[string]measurement{}
	for name, link := range map[string]properties{"cellular": cellularLink, "geo": geoLink} {
		cases[name+"/steady"] = measureFault(1, injectNothing, link)
		cases[name+"/site-of-4"] = measureFault(4, injectNothing, link)
		cases[name+"/direct-lost"] = measureFault(1, injectBlock(directTraffic), link)
		cases[name+"/mtu-1100"] = measureFault(1, injectChange(func(p *properties) { p.MTU = 1100 }), link)
		cases[name+"/loss-5"] = measureFault(1, injectLoss(0.05, 3), link)
		cases[name+"/loss-9.5"] = measureFault(1, injectLoss(0.095, 5), link)
		cases[name+"/500kbps"] = measureFault(1, injectRate(500*kbps), link)
	}
	cases["cellular/rtt-4s"] = measureFault(
		1,
		injectChange(func(p *properties) { p.Delay = 2 * time.Second }),
		cellularLink,
	)
	cases["cellular/100kbps"] = measureFault(1, injectRate(100*kbps), cellularLink)
	cases["cellular/jitter-80"] = measureFault(
		1,
		injectChange(func(p *properties) { p.Jitter = 80 * ms }),
		cellularLink,
	)
	cases["full-site/deep"] = measureFault(
		12,
		injectNothing,
		properties{Rate: 5760 * kbps, QueueBytes: 375_000, Delay: 40 * ms},
	)
	cases["full-site/shallow"] = measureFault(
		12,
		injectNothing,
		properties{Rate: 5760 * kbps, QueueBytes: 50_000, Delay: 40 * ms},
	)
	cases["full-site/policer"] = measureFault(
		4,
		injectNothing,
		properties{Rate: 4 * mbps, QueueBytes: 8000, Delay: 40 * ms},
	)
	runCases(b, cases)
}

func BenchmarkTwoUplinks(b *testing.B) {
	shipLEO, shipGEO := leoLink, geoLink
	shipLEO.Rate, shipGEO.QueueBytes = 16*mbps, 800_000
	runCases(b, map[string]measurement{
		"steady":    measureFault(1, injectNothing, leoLink, cellularLink),
		"silent":    measureFault(1, injectBlock(linkmodel.AllClasses), leoLink, cellularLink),
		"to-geo":    measureFault(1, injectBlock(linkmodel.AllClasses), leoLink, geoLink),
		"flapping":  measureFault(1, injectFlapping, leoLink, cellularLink),
		"throttled": measureFault(1, injectRate(100*kbps), leoLink, cellularLink),
		"lossy":     measureFault(1, injectLoss(0.4, 3), leoLink, cellularLink),
		"mtu-600":   measureFault(1, injectChange(func(p *properties) { p.MTU = 600 }), leoLink, cellularLink),
		"delayed":   measureFault(1, injectChange(func(p *properties) { p.Delay = 1500 * ms }), leoLink, cellularLink),
		"no-up":     measureFault(1, func(_ *simulation, u *uplink) { u.up.SetDown(true) }, leoLink, cellularLink),
		"no-down":   measureFault(1, func(_ *simulation, u *uplink) { u.down.SetDown(true) }, leoLink, cellularLink),
		"ship":      measureFault(12, injectBlock(linkmodel.AllClasses), shipLEO, shipGEO),
		"backup":    measureBackup,
	})
}

// measureBackup counts the bytes on a backup beside a good uplink, and then the gap when that uplink fails.
func measureBackup(s *simulation) metrics {
	const duration = 5 * time.Minute
	first, backup := s.newUplink(cellularLink), s.newUplink(leoLink)
	backup.cost = wire.CostBackup
	session := s.startCall(0, first, backup)
	s.RunFor(5 * time.Second)
	countBytes := func() int { return backup.up.GetCounters().SentBytes + backup.down.GetCounters().SentBytes }
	size := -countBytes()
	s.RunFor(duration)
	size += countBytes()
	first.setBlocked(linkmodel.AllClasses)
	s.RunFor(5 * time.Second)
	gap := session.camera.summarizeSince(s.Now() - 6*time.Second).longestGap
	return metrics{"MB/h": float64(size) / 1e6 / duration.Hours(), "gap-p90": gap.Seconds()}
}

// measureOutage returns the longest excess freeze of a site after an outage, which leaves blocked in force.
func measureOutage(link properties, sessionCount int, duration time.Duration, blocked linkmodel.Class) measurement {
	return func(s *simulation) metrics {
		shared := s.newUplink(link)
		sessions := s.startSite(sessionCount, shared)
		s.RunFor(12 * time.Second)
		shared.setBlocked(linkmodel.AllClasses)
		s.RunFor(1500 * ms)
		for _, session := range sessions {
			session.epoch++
			session.expert.adoptEpoch(session.epoch)
		}
		s.RunFor(duration - s.DrawDuration(1500*ms))
		shared.setBlocked(blocked)
		keyframeTime := time.Duration(minVideoBitrate) * keyframeRatio * frameInterval / time.Duration(link.Rate)
		floorAt := s.Now() + 2*link.Delay + frameInterval + keyframeTime
		result := s.measureCalls(sessions, func() { s.RunFor(10 * time.Second) })
		result = metrics{"kbps": result["kbps"], "delay-ms": result["delay-ms"], "excess-p90": -1}
		for _, session := range sessions {
			result["excess-p90"] = max(
				result["excess-p90"],
				(session.camera.summarizeSince(0).resumedAt - floorAt).Seconds(),
			)
		}
		return result
	}
}

func BenchmarkOutage(b *testing.B) {
	cases := map[string]measurement{
		"full-site": measureOutage(
			properties{Rate: 5760 * kbps, QueueBytes: 50_000, Delay: 40 * ms},
			12,
			5*time.Second,
			0,
		),
	}
	for name, link := range map[string]properties{"cellular": cellularLink, "geo": geoLink} {
		cases[name+"/5s"] = measureOutage(link, 1, 5*time.Second, 0)
		cases[name+"/60s"] = measureOutage(link, 1, time.Minute, 0)
		cases[name+"/site-of-4"] = measureOutage(link, 4, 5*time.Second, 0)
		cases[name+"/direct-lost"] = measureOutage(link, 1, 5*time.Second, directTraffic)
	}
	runCases(b, cases)
}

// measureFullRelay moves 15 sessions onto a relay that 25 others nearly fill.
func measureFullRelay(s *simulation) metrics {
	return measureFullEgress(s, func(link *linkmodel.Link) relayEgress { return linkmodel.NewFlowQueues(link) })
}

func measureFullEgress(s *simulation, newEgress func(*linkmodel.Link) relayEgress) metrics {
	const rate = 46 * mbps
	relay := linkmodel.NewLink(s.Scheduler, properties{Rate: rate, QueueBytes: int(rate) / 8 / 20})
	queues := newEgress(relay)
	var sessions []*session
	for index := range 40 {
		access := s.newUplink(
			[]properties{cellularLink, leoLink, cellularLink, geoLink, cellularLink, leoLink, cellularLink}[index%7],
		)
		if access.relay, access.returnRelay = queues, queues; index < 25 {
			access.setBlocked(directTraffic)
		} else {
			s.Schedule(15*time.Second+s.DrawDuration(2*time.Second), func() { access.setBlocked(directTraffic) })
		}
		sessions = append(sessions, s.startCall(index, access))
	}
	s.RunFor(15 * time.Second)
	before := relay.GetCounters()
	result := s.measureCalls(sessions[:25], func() { s.RunFor(20 * time.Second) })
	after := relay.GetCounters()
	result["%dropped"] = 100 * float64(
		after.OverflowCount-before.OverflowCount,
	) / float64(
		after.PacketCount-before.PacketCount,
	)
	return result
}

// recordedLinks maps names to the stem of their trace files.
var recordedLinks = map[string]string{
	"att":     "ATT-LTE-driving-2016",
	"verizon": "Verizon-LTE-short",
	"umts":    "TMobile-UMTS-driving",
}

// loadLink returns a function that builds the named link, at a random offset if it is recorded.
func loadLink(b *testing.B, name string) func(*simulation) *uplink {
	link := map[string]properties{
		"att":     {QueueBytes: 1_000_000, Delay: 40 * ms},
		"verizon": {QueueBytes: 1_000_000, Delay: 40 * ms},
		"umts":    {QueueBytes: 500_000, Delay: 70 * ms},
		"leo":     {Rate: 10 * mbps, QueueBytes: 750_000, Delay: 32 * ms, Jitter: 15 * ms, Loss: 0.005, LossBurst: 3},
		"geo": {
			Rate: 1500 * kbps, QueueBytes: 400_000, Delay: 320 * ms, Jitter: 30 * ms, Loss: 0.003, LossBurst: 2,
		},
	}[name]
	stem := recordedLinks[name]
	if stem == "" {
		return func(s *simulation) *uplink { return s.newUplink(link) }
	}
	library := loadTraces(b, stem+".up", stem+".down")
	return func(s *simulation) *uplink {
		up, down := link, link
		up.Trace, down.Trace = library[stem+".up"], library[stem+".down"]
		up.TraceOffset = up.Trace.GetOffset(s.Random.Float64())
		down.TraceOffset = up.TraceOffset
		return &uplink{up: linkmodel.NewLink(s.Scheduler, up), down: linkmodel.NewLink(s.Scheduler, down)}
	}
}

func BenchmarkRecordedVideo(b *testing.B) {
	cases := map[string]measurement{}
	for _, names := range []string{"att", "umts", "verizon", "att+verizon", "att+leo", "umts+att", "att+geo"} {
		var builders []func(*simulation) *uplink
		for name := range strings.SplitSeq(names, "+") {
			builders = append(builders, loadLink(b, name))
		}
		cases[names] = func(s *simulation) metrics {
			var uplinks []*uplink
			for _, build := range builders {
				uplinks = append(uplinks, build(s))
			}
			sessions := s.startSite(1, uplinks...)
			s.RunFor(10 * time.Second)
			return s.measureCalls(sessions, func() { s.RunFor(230 * time.Second) })
		}
	}
	runCases(b, cases)
}
