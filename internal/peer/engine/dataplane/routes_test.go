package dataplane_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/wire"
)

func injectMTU(mtu int) func(*simulation, *uplink) {
	return injectChange(func(p *properties) { p.MTU = mtu })
}

// TestMeasurementsHaveNoGrossFailure guards against stalls, collapse, starvation
// and standing queues. The targets themselves are in the benchmarks and the scenarios.
func TestMeasurementsHaveNoGrossFailure(t *testing.T) {
	fullVideo, noStall := metrics{"kbps": 1200}, metrics{"stall-s": 0, "overhead": 1.25}
	measureFailover := func(fault func(*simulation, *uplink)) measurement {
		return measureFault(1, fault, leoLink, cellularLink)
	}
	for name, test := range map[string]struct {
		measure         measurement
		atLeast, atMost metrics
	}{
		"overhead is low": {
			measureFault(1, injectNothing, cellularLink), fullVideo, metrics{"overhead": 1.1},
		},
		"a standby hides a lost route": {
			measureFault(1, injectBlock(directTraffic), cellularLink), fullVideo, noStall,
		},
		"a silent uplink is hidden": {
			measureFailover(injectBlock(linkmodel.AllClasses)), fullVideo, noStall,
		},
		"a flapping uplink is hidden":  {measureFailover(injectFlapping), fullVideo, noStall},
		"a throttled uplink is hidden": {measureFailover(injectRate(100 * kbps)), fullVideo, noStall},
		"a lossy uplink is hidden":     {measureFailover(injectLoss(0.4, 3)), fullVideo, noStall},
		"a small MTU is hidden":        {measureFailover(injectMTU(600)), fullVideo, noStall},
		"parity repairs a satellite link": {
			measureFault(1, injectLoss(0.05, 3), geoLink),
			metrics{"%fresh": 95}, metrics{"gaps-s": 10, "overhead": 1.45},
		},
		"an MTU that passes small frames is found": {
			measureFault(1, injectMTU(1100), geoLink), nil, metrics{"stall-s": 3},
		},
		"a satellite site returns together": {
			measureOutage(geoLink, 4, 5*time.Second, 0), nil, metrics{"excess-p90": 0.6},
		},
		"an outage ends near its floor": {
			measureOutage(geoLink, 1, 5*time.Second, 0), nil, metrics{"excess-p90": 0.2},
		},
		"a long outage ends as quickly": {
			measureOutage(cellularLink, 1, time.Minute, 0), nil, metrics{"excess-p90": 0.4},
		},
		"a backup is idle until needed": {measureBackup, nil, metrics{"MB/h": 1, "gap-p90": 0.6}},
		"a full relay drops little": {
			measureFullRelay, metrics{"%fresh": 95}, metrics{"%dropped": 0.35},
		},
		"a full site with a short queue does not collapse": {
			measureFault(12, injectNothing, properties{Rate: 5760 * kbps, QueueBytes: 50_000, Delay: 40 * ms}),
			metrics{"%fresh": 80}, metrics{"overhead": 1.25},
		},
		"random loss is not congestion": {
			measureBulk(buildLink(5*mbps, 100*ms, 0.3), injectNothing), metrics{"%goodput": 40}, nil,
		},
		"overflow without delay is congestion": {
			measureBulk(properties{Rate: 10 * mbps, QueueBytes: 12_500, Delay: 30 * ms}, injectNothing),
			metrics{"%goodput": 60}, metrics{"%dropped": 10},
		},
		"pauses do not collapse the rate": {
			measureBulk(properties{Rate: 20 * mbps, QueueBytes: 500_000, Delay: ms}, injectPauses),
			metrics{"%goodput": 50}, nil,
		},
		"late flows get a fair share": {
			measureFairness(cellularLink), metrics{"jain": 0.9}, metrics{"queue-p5-ms": 20},
		},
		"a loss-based flow shares": {
			measureCompetition(10*mbps, 100*ms), metrics{"%goodput": 25, "%reno": 25}, nil,
		},
		"a loss-based flow shares a deep queue": {
			measureCompetition(10*mbps, 500*ms), metrics{"%goodput": 25, "%reno": 25}, nil,
		},
		"files of a full satellite site are saved": {
			measureSiteFiles(geoLink, 4, 2), metrics{"%fresh": 97}, metrics{"save-gap-s": 7.5},
		},
		"a policer does not starve a site": {
			measureFault(4, injectNothing, properties{Rate: 4 * mbps, QueueBytes: 8000, Delay: 40 * ms}),
			metrics{"%fresh": 95}, metrics{"overhead": 1.35},
		},
		"a lost message does not wait for a satellite round trip": {
			measureMessagesIn(buildLink(3*mbps, 600*ms, 0.02), (*simulation).newSession), nil, metrics{"delay-ms": 60},
		},
		"a call survives a loss-based flow":              {measureCallBesideReno(500 * ms), metrics{"%fresh": 75}, nil},
		"a site stops competing after a loss-based flow": {measureAfterCompetition, nil, metrics{"queue-p95-ms": 200}},
		"growth resumes after a period of loss":          {measureEarlyLoss, metrics{"%goodput": 40}, nil},
		"messages overtake a file": {
			measureMessages(buildLink(3*mbps, 50*ms, 0)), nil, metrics{"delay-ms": 60},
		},
		"small files are pipelined":          {measureSmallFiles(200), metrics{"%goodput": 25}, nil},
		"a file gets what thin video leaves": {measureThinVideo, metrics{"%goodput": 80}, nil},
		"a new route does not inherit the rate": {
			measureMove(60 * ms), metrics{"mean/capacity": 0.7}, metrics{"peak/capacity": 1.5},
		},
		"a satellite site keeps video and files": {
			measureFault(4, injectNothing, geoLink), metrics{"%fresh": 90, "file-kbps": 50}, nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireBounds(t, test.measure, test.atLeast, test.atMost)
		})
	}
}

// requireBounds fails the test unless each seed meets each bound.
func requireBounds(t *testing.T, measure measurement, atLeast, atMost metrics) {
	t.Helper()
	for index := range *boundedSeedCount {
		t.Run(fmt.Sprint(index+1), func(t *testing.T) {
			t.Parallel()
			checkBounds(t, measure(newSimulation(t, index+1)), atLeast, atMost)
		})
	}
}

func checkBounds(t *testing.T, result, atLeast, atMost metrics) {
	t.Log(result)
	for sign, bounds := range map[float64]metrics{1: atLeast, -1: atMost} {
		for unit, bound := range bounds {
			if value, isMeasured := result[unit]; !isMeasured || sign*(value-bound) < 0 {
				t.Errorf("%s is %.3f, which misses the bound %v", unit, value, bound)
			}
		}
	}
}

func (p *peer) getDelivery() dataplane.Delivery { return p.plane.GetDelivery(p.getTime()) }

func (p *peer) getStatistics() dataplane.Statistics { return p.plane.GetStatistics(p.getTime()) }

func TestVideoReachesItsMaximumBitrateQuickly(t *testing.T) {
	s := newSimulation(t, 1)
	camera := s.newSession(s.newUplink(buildLink(10*mbps, 60*ms, 0))).startCamera()
	s.RunFor(2 * time.Second)
	if size, expected := camera.fresh[len(camera.fresh)-1].size, int(maxVideoBitrate)/8/frameRate; size != expected {
		t.Errorf("a frame after 2 s has %d bytes, expected %d", size, expected)
	}
}

func TestEverythingPassesTheSmallestMTU(t *testing.T) {
	s := newSimulation(t, 1)
	session := s.newSession(s.newUplink(buildLink(5*mbps, 60*ms, 0)))
	session.startCamera().byteDivisor = 1
	id := session.sendFile(session.field, 3_000_000, wire.ChunkSize)
	s.RunFor(3 * time.Second)
	injectMTU(576)(s, session.uplinks[0])
	session.waitForIdenticalFile(session.field, id, 30*time.Second)
	payload := buildPayload(1, 1275)
	session.field.plane.SendAudio(session.field.getTime(), wire.AudioPacket{Payload: payload})
	s.RunFor(time.Second)
	if audio := session.expert.audio; len(audio) != 1 || !bytes.Equal(audio[0].Payload, payload) {
		t.Errorf("%d audio packets arrived, expected one with the payload that was sent", len(audio))
	}
	if video := session.camera.summarizeSince(time.Second); video.stallTime > 0 {
		t.Errorf("video stalled for %v", video.stallTime)
	}
	injectMTU(0)(s, session.uplinks[0])
	s.RunFor(40 * time.Second)
	if mtu := session.field.getStatistics().Routes[0].MTU; mtu != wire.MaxDatagramSize+headerSize {
		t.Errorf("the MTU is %d after the limit has gone", mtu)
	}
}

func TestRouteThatPassesOnlyProbesRanksLast(t *testing.T) {
	s := newSimulation(t, 1)
	first, backup := s.newUplink(buildLink(5*mbps, 20*ms, 0)), s.newUplink(buildLink(5*mbps, 80*ms, 0))
	backup.cost = wire.CostBackup
	camera := s.newSession(first, backup).startCamera()
	s.RunFor(3 * time.Second)
	injectMTU(300)(s, first)
	s.RunFor(2 * time.Minute)
	if gap := camera.summarizeSince(10 * time.Second).longestGap; gap > 300*ms {
		t.Errorf("video had a gap of %v beside a perfect backup", gap)
	}
}

func TestVideoReturnsFromTheRelay(t *testing.T) {
	s := newSimulation(t, 1)
	session := s.startCall(0, s.newUplink(cellularLink))
	session.uplinks[0].setBlocked(directTraffic)
	s.RunFor(2 * time.Minute)
	session.uplinks[0].setBlocked(0)
	isDirect := func() bool { return session.field.getDelivery().Route.Path == 1 }
	if isDirect() || !s.RunUntil(30*time.Second, isDirect) {
		t.Error("the direct route ranked first while it was blocked, or not within 30 s afterwards")
	}
}

func TestFilesFollowUplinkCosts(t *testing.T) {
	for _, cost := range []wire.UplinkCost{wire.CostUnmetered, wire.CostBackup, wire.CostMetered} {
		s := newSimulation(t, 1)
		first, second := s.newUplink(cellularLink), s.newUplink(cellularLink)
		session := s.startUpload(first, second)
		session.field.plane.SetUplinkCost(session.field.getTime(), "uplink1", cost)
		requireUse := func(situation string, expected bool) {
			s.RunFor(5 * time.Second)
			before := second.up.GetCounters().SentBytes
			s.RunFor(5 * time.Second)
			size := second.up.GetCounters().SentBytes - before
			if expected && size < 2_000_000 || !expected && size > 10_000 {
				t.Errorf("%s, the %v uplink carried %d bytes in 5 s", situation, cost, size)
			}
		}
		requireUse("beside a good uplink", cost == wire.CostUnmetered)
		first.setBlocked(linkmodel.AllClasses)
		requireUse("alone", cost != wire.CostMetered)
		if cost == wire.CostMetered {
			session.requireBackpressure(wire.Reason_METERED_UPLINK)
		}
		session.field.plane.SetMeteredFilesAllowed(true)
		requireUse("with permission", true)
	}
}

func TestIdleRoutesKeepTheirNATBindingsCheaply(t *testing.T) {
	s := newSimulation(t, 1)
	link := s.newUplink(cellularLink)
	session := s.newSession(link)
	s.ScheduleEvery(time.Second, func() {
		for _, path := range []wire.PathID{1, 2} {
			if silence := session.field.getTime() - session.field.plane.GetAnsweredAt(path); silence > 15*time.Second {
				t.Fatalf("path %d has had no answer for %v", path, silence)
			}
		}
	})
	s.RunFor(time.Hour)
	if size := link.up.GetCounters().SentBytes + link.down.GetCounters().SentBytes; size > 500_000 {
		t.Errorf("two idle routes took %d bytes in an hour", size)
	}
}

func TestSlowLinkLowersTheFrameRateAndKeepsAudioAndFiles(t *testing.T) {
	const audioInterval, duration = 60 * ms, 30 * time.Second
	s := newSimulation(t, 1)
	link := s.newUplink(properties{Rate: 150 * kbps, QueueBytes: 500_000, Delay: 40 * ms})
	session := s.startUpload(link)
	session.startCamera()
	s.ScheduleEvery(audioInterval, func() {
		session.field.plane.SendAudio(session.field.getTime(), wire.AudioPacket{Payload: make([]byte, 120)})
		session.field.pollPlane()
	})
	s.RunFor(15 * time.Second)
	session.expert.audio = nil
	getQueue := s.sampleQueue(link)
	goodput := session.measureGoodput(duration, 150*kbps)
	video, audioCount := session.camera.summarizeSince(s.Now()-duration), len(session.expert.audio)
	if goodput < 10 || video.longestGap > 2*time.Second || audioCount < int(duration/audioInterval)-10 ||
		getQueue(50) > 300 {
		t.Errorf("file goodput %.0f%%, video gap %v, %d audio packets and a median queue of %v ms",
			goodput, video.longestGap, audioCount, getQueue(50))
	}
	if !session.field.getDelivery().BelowMinBitrate {
		t.Error("BelowMinBitrate is false")
	}
}

func TestEncoderThatMissesItsTargetCausesNoStall(t *testing.T) {
	s := newSimulation(t, 1)
	camera := s.newSession(
		s.newUplink(properties{Rate: 1200 * kbps, QueueBytes: 500_000, Delay: 40 * ms}),
	).startCamera()
	camera.getSize = func(plannedSize int) int { return plannedSize/2 + s.Random.IntN(3*plannedSize) }
	s.RunFor(time.Minute)
	if video := camera.summarizeSince(5 * time.Second); video.stallTime > 0 || video.kbps < 700 {
		t.Errorf("%.0f kbit/s with %v of stalls on a link of 1,200 kbit/s", video.kbps, video.stallTime)
	}
}

func TestOnlyTheDecoderAndARestartCauseKeyframes(t *testing.T) {
	s := newSimulation(t, 1)
	session := s.newSession(s.newUplink(buildLink(5*mbps, 60*ms, 0)))
	camera := session.startCamera()
	for index, step := range []struct {
		applyEvent    func()
		keyframeCount int
	}{
		{func() {}, 1},
		{session.advanceEpoch, 1},
		{session.restartPaths, 1},
		{func() { session.expert.plane.RestartVideo(session.expert.getTime()) }, 2},
		{func() { session.crashPeer(session.expert) }, 3},
		{func() { session.crashPeer(session.field) }, 4},
	} {
		step.applyEvent()
		s.RunFor(3 * time.Second)
		video := camera.summarizeSince(s.Now() - 3*time.Second)
		if camera.keyframeCount != step.keyframeCount || video.longestGap > 500*ms {
			t.Fatalf("step %d: %d keyframes and a gap of %v, expected %d keyframes",
				index, camera.keyframeCount, video.longestGap, step.keyframeCount)
		}
	}
}

func TestPayloadOfAnotherEpochIsRejectedAndResent(t *testing.T) {
	s := newSimulation(t, 1)
	session := s.startUpload(s.newUplink(buildLink(5*mbps, 60*ms, 0)))
	camera, messageCount := session.startCamera(), 0
	session.expert.messageReceived = func(wire.Message) { messageCount++ }
	s.RunFor(3 * time.Second)
	// The expert's fence moves, but its datagrams do not announce that.
	session.expert.epoch++
	frameCount, fileSize := len(camera.fresh), session.getReceivedSize()
	s.requireNoError(session.field.plane.SendMessage(session.field.getTime(), wire.Message{Topic: "note"}))
	s.RunFor(2 * time.Second)
	acknowledgedSize := int(session.field.getStatistics().AcknowledgedBytes)
	if len(camera.fresh) > frameCount || max(session.getReceivedSize(), acknowledgedSize) > fileSize ||
		messageCount > 0 {
		t.Fatal("payload of an older epoch was accepted or acknowledged")
	}
	session.advanceEpoch()
	s.RunFor(time.Second)
	if len(camera.fresh) == frameCount || session.getReceivedSize() == fileSize || messageCount != 1 {
		t.Error("video, the file or the message did not arrive under the new epoch")
	}
}

func TestMessagesArriveOnceAndInOrder(t *testing.T) {
	s, link := newSimulation(t, 1), cellularLink
	link.Loss, link.Reorder, link.Duplicate = 0.2, 0.1, 0.1
	link.DrawExtraDelay = func(*rand.Rand) time.Duration { return 700 * ms }
	session, receivedCount := s.newSession(s.newUplink(link), s.newUplink(link)), 0
	session.expert.messageReceived = func(message wire.Message) {
		if message.Topic != strconv.Itoa(receivedCount) {
			t.Fatalf("message %s arrived, expected %d", message.Topic, receivedCount)
		}
		receivedCount++
	}
	injectFlapping(s, session.uplinks[0])
	s.ScheduleEvery(1300*ms, session.advanceEpoch)
	for index := range 300 {
		message := wire.Message{Topic: strconv.Itoa(index), Payload: make([]byte, s.Random.IntN(1500))}
		s.requireNoError(session.field.plane.SendMessage(session.field.getTime(), message))
		session.field.pollPlane()
		s.RunFor(50 * ms)
	}
	if !s.RunUntil(time.Minute, func() bool { return receivedCount == 300 }) {
		t.Errorf("%d of 300 messages arrived", receivedCount)
	}
}
