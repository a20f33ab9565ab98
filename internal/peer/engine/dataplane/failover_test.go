package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/wire"
)

// minFragmentSize tells the datagrams of video from probes and reports.
const minFragmentSize = 500

func removeLoss(link properties) properties {
	link.Loss = 0
	return link
}

// observeVideo calls observe with the route and the size of each video datagram of the field peer.
func (s *session) observeVideo(observe func(key dataplane.RouteKey, size int)) {
	s.field.datagramSent = func(key dataplane.RouteKey, datagram wire.Datagram) {
		if size := len(datagram.Bytes) + datagram.ElidedSize; size >= minFragmentSize {
			observe(key, size)
		}
	}
}

func TestFailoverGapIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		first, second properties
		cost          wire.UplinkCost
		maxGap        time.Duration
	}{
		"to a slower uplink":    {leoLink, cellularLink, wire.CostUnmetered, 350 * ms},
		"to a backup":           {cellularLink, leoLink, wire.CostBackup, 350 * ms},
		"to a satellite backup": {leoLink, geoLink, wire.CostBackup, 850 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				s := newSimulation(t, seed)
				first, second := s.newUplink(removeLoss(test.first)), s.newUplink(removeLoss(test.second))
				second.cost = test.cost
				session := s.newSession(first, second)
				camera := session.startCamera()
				s.RunFor(6*time.Second + s.DrawDuration(time.Second))
				first.setBlocked(linkmodel.AllClasses)
				session.observeVideo(func(key dataplane.RouteKey, _ int) {
					require.NotEqual(t, dataplane.RouteKey{Path: 2, Route: 1}, key, "video on the failed uplink's standby")
				})
				s.RunFor(3 * time.Second)
				require.LessOrEqual(t, camera.summarizeSince(5*time.Second).longestGap, test.maxGap, "seed %d", seed)
			}
		})
	}
}

func TestVideoAvoidsAnIdleUplinkThatHasFailedToo(t *testing.T) {
	s := newSimulation(t, 1)
	first, second := s.newUplink(removeLoss(leoLink)), s.newUplink(removeLoss(cellularLink))
	session := s.newSession(first, second)
	camera := session.startCamera()
	s.RunFor(8 * time.Second)
	first.setBlocked(directTraffic)
	second.setBlocked(linkmodel.AllClasses)
	session.observeVideo(func(key dataplane.RouteKey, _ int) { require.EqualValues(t, 1, key.Route) })
	s.RunFor(3 * time.Second)
	require.Less(t, camera.summarizeSince(5*time.Second).longestGap, 400*ms)
}

func TestVideoReturnsFromABackupOnlyWhenLossEnds(t *testing.T) {
	s := newSimulation(t, 1)
	first, backup := s.newUplink(leoLink), s.newUplink(cellularLink)
	backup.cost = wire.CostBackup
	session := s.newSession(first, backup)
	session.startCamera()
	s.RunFor(5 * time.Second)
	first.up.ChangeProperties(func(p *properties) { p.Loss = 0.5 })
	s.RunFor(20 * time.Second)
	require.Equal(t, "uplink1", session.field.getDelivery().Uplink)
	first.up.ChangeProperties(func(p *properties) { p.Loss = 0 })
	s.RunFor(8 * time.Second)
	require.Equal(t, "uplink0", session.field.getDelivery().Uplink)
}

func TestLatePacketsDoNotRestartVideoIntoAFullQueue(t *testing.T) {
	s := newSimulation(t, 1)
	link := s.newUplink(removeLoss(cellularLink))
	session := s.newSession(link)
	session.startCamera()
	s.ScheduleEvery(20*ms, func() {
		session.expert.plane.SendAudio(session.expert.getTime(), wire.AudioPacket{Payload: make([]byte, 60)})
		session.expert.pollPlane()
	})
	s.RunFor(5 * time.Second)
	link.changeBoth(func(p *properties) { p.Rate = 3 * kbps })
	s.RunFor(5 * time.Second)
	videoSize := 0
	session.observeVideo(func(_ dataplane.RouteKey, size int) { videoSize += size })
	s.RunFor(15 * time.Second)
	require.Less(t, videoSize, 30_000)
}

func TestFramesThinOutWhileReportsAreMissing(t *testing.T) {
	s := newSimulation(t, 1)
	link := s.newUplink(removeLoss(cellularLink))
	link.setRate(600 * kbps)
	camera := s.newSession(link).startCamera()
	s.RunFor(5 * time.Second)
	link.down.SetDown(true)
	s.RunFor(1500 * ms)
	result := camera.summarizeSince(5800 * ms)
	require.Less(t, result.freshPercent, 40.0)
	require.Less(t, result.longestGap, 500*ms)
}

func TestOutageEndsWithoutWaitingForTheCamera(t *testing.T) {
	for seed := range uint64(5) {
		s := newSimulation(t, seed)
		link := s.newUplink(removeLoss(cellularLink))
		session := s.newSession(link)
		camera := session.startCamera()
		s.RunFor(5 * time.Second)
		link.setBlocked(linkmodel.AllClasses)
		s.RunFor(4 * time.Second)
		link.setBlocked(0)
		returnedAt, sentAt := session.field.getTime(), time.Duration(0)
		session.observeVideo(func(dataplane.RouteKey, int) { sentAt = session.field.getTime() })
		for session.field.getDelivery().ReceivedAt < returnedAt && s.Now() < 10*time.Second {
			s.RunFor(ms)
		}
		require.Greater(t, sentAt, returnedAt, "no video left with the expert's first packet")
		s.RunFor(time.Second)
		require.Less(t, camera.summarizeSince(0).resumedAt, 9300*ms)
	}
}

func TestFieldPeerChecksItsRelayMoreOftenThanItProbes(t *testing.T) {
	s := newSimulation(t, 1)
	// On a long route, blind keyframes replace half of the checks.
	link := s.newUplink(cellularLink)
	session := s.newSession(link)
	session.startCamera()
	s.RunFor(5 * time.Second)
	link.setBlocked(linkmodel.AllClasses)
	s.RunFor(4 * time.Second)
	probeCount := 0
	session.field.checkCount = 0
	session.field.datagramSent = func(dataplane.RouteKey, wire.Datagram) { probeCount++ }
	s.RunFor(time.Second)
	require.GreaterOrEqual(t, session.field.checkCount, 30)
	require.LessOrEqual(t, probeCount, 12)
}

func TestFieldPeerKeepsReachingItsRelayOnALongRoute(t *testing.T) {
	s := newSimulation(t, 1)
	link := s.newUplink(geoLink)
	session := s.newSession(link)
	session.startCamera()
	s.RunFor(5 * time.Second)
	link.setBlocked(linkmodel.AllClasses)
	s.RunFor(4 * time.Second)
	datagramCount := 0
	session.field.checkCount = 0
	session.field.datagramSent = func(dataplane.RouteKey, wire.Datagram) { datagramCount++ }
	// The window is a multiple of the keyframe interval of 400 ms, so that the counts do not depend on its phase.
	const secondCount = 2
	s.RunFor(secondCount * time.Second)
	require.GreaterOrEqual(t, session.field.checkCount+datagramCount, 30*secondCount)
	require.LessOrEqual(t, datagramCount, 18*secondCount)
}

func TestParityCoversLossWhileReportsQueue(t *testing.T) {
	var gapTime time.Duration
	for seed := range uint64(10) {
		s := newSimulation(t, seed)
		link := s.newUplink(properties{Rate: 4 * mbps, QueueBytes: 500_000, Delay: 40 * ms, Loss: 0.005})
		camera := s.newSession(link).startCamera()
		s.RunFor(5 * time.Second)
		link.down.ChangeProperties(func(p *properties) { p.Delay = 600 * ms })
		s.RunFor(10 * time.Second)
		gapTime += camera.summarizeSince(7 * time.Second).gapTime
	}
	require.Less(t, gapTime, 5*time.Second)
}

func TestFileReachesBothUplinksOfTheFieldPeer(t *testing.T) {
	expectedRates := map[wire.UplinkCost]wire.Bitrate{wire.CostUnmetered: 10 * mbps, wire.CostBackup: 6 * mbps}
	for cost, expectedRate := range expectedRates {
		s := newSimulation(t, 1)
		first, second := s.newUplink(leoLink), s.newUplink(cellularLink)
		first.down.ChangeProperties(func(p *properties) { p.Rate = 6 * mbps })
		second.down.ChangeProperties(func(p *properties) { p.Rate = 4 * mbps })
		second.cost = cost
		session := s.newSession(first, second)
		camera := session.startCamera()
		session.sendFile(session.expert, 1<<30, 4)
		s.RunFor(20 * time.Second)
		goodput := computeRate(int(session.field.getStatistics().ReceivedBytes), s.Now())
		require.InDelta(t, 0.9, goodput/float64(expectedRate), 0.1, "second uplink of cost %v", cost)
		require.Zero(t, camera.summarizeSince(time.Second).stallTime)
	}
}
