package transporttest

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func newSegments(count int, fill byte) []wire.Datagram {
	segments := make([]wire.Datagram, count)
	for index := range segments {
		segments[index].Bytes = bytes.Repeat([]byte{fill}, wire.MaxDatagramSize-index)
		segments[index].Bytes[0] = byte(wire.KindSegment)
	}
	return segments
}

func testCarriesEveryPayload(t *testing.T, factory Factory, kind wire.PathKind) {
	c := startCall(t, factory, callOptions{kind: kind, link: cleanLink + ", mtu_bytes: 1280"})
	c.waitForProbes()
	for _, sender := range []*peer{c.field, c.expert} {
		sender.sendDatagrams(newSegments(20, byte(sender.role)))
		sender.actions <- func(path transport.Path) { path.SendAudio([]byte{0xfc, byte(sender.role)}, 20*time.Millisecond) }
	}
	const frameSize = 200_000
	c.transferKeyframe(1, frameSize)
	c.waitUntil("datagrams and audio arrive", func(field, expert observations) bool {
		return len(field.datagrams) == 20 && len(expert.datagrams) == 20 && len(field.audio) == 1 && len(expert.audio) == 1
	})
	for _, receiver := range []*peer{c.field, c.expert} {
		observed := receiver.getObservations()
		require.ElementsMatch(t, newSegments(20, byte(receiver.remote.role)), observed.datagrams)
		require.Equal(t, []byte{0xfc, byte(receiver.remote.role)}, observed.audio[0])
		require.Zero(t, observed.routeChangeCount)
	}
	arrivals := c.expert.getObservations().arrivals
	require.Len(t, arrivals, 1)
	require.Equal(t, frameSize, arrivals[0].Size)
	require.Zero(t, arrivals[0].LostPacketCount)
}

// Without repair, 100 consecutive frames of 6 packets never all pass 5% loss. A
// keyframe is accepted only for each time that the process was suspended.
func testRepairsVideoOnLossyLink(t *testing.T, factory Factory, kind wire.PathKind) {
	const runLength, frameSize, minSuspension = 100, 6000, 200 * time.Millisecond
	c := startCall(t, factory, callOptions{kind: kind, link: lossyLink})
	var sent []wire.Frame
	answeredRequestCount, suspensionCount, sentAt := -1, 0, time.Now()
	c.waitUntil("an unbroken run of delta frames arrives", func(field, expert observations) bool {
		if time.Since(sentAt) >= minSuspension {
			suspensionCount++
		}
		sentAt = time.Now()
		number, keyframe := uint32(len(sent)), field.keyframeRequestCount > answeredRequestCount
		answeredRequestCount = field.keyframeRequestCount
		sent = append(sent, newFrame(number, frameSize, keyframe))
		c.field.sendFrame(newFrame(number, frameSize, keyframe))
		time.Sleep(20 * time.Millisecond)
		return len(expert.frames) > runLength &&
			!slices.ContainsFunc(expert.frames[len(expert.frames)-runLength:], func(frame wire.Frame) bool { return frame.Keyframe })
	})
	require.LessOrEqual(t, answeredRequestCount, suspensionCount, "keyframe requests")
	frames := c.expert.getObservations().frames
	for index, frame := range frames {
		require.Equal(t, sent[frame.Number], frame)
		require.True(t, frame.Keyframe || index > 0 && frame.Number == frames[index-1].Number+1)
	}
}

func testRequestsKeyframeAtBothPeers(t *testing.T, factory Factory) {
	c := startCall(t, factory, callOptions{kind: wire.PathKind_DIRECT})
	c.field.sendFrame(newFrame(1, 3000, false))
	c.waitUntil("both peers report that a keyframe is needed", func(field, expert observations) bool {
		return field.keyframeRequestCount > 0 && expert.keyframeRequestCount > 0
	})
	c.transferKeyframe(2, 3000)
	require.False(t, c.expert.getObservations().hasFrame(1))
}

// Datagrams that are sent into a blackout must be lost, not queued and delivered late.
func testResumesAfterBlackout(t *testing.T, factory Factory, kind wire.PathKind) {
	const blackout, lostFill, freshFill = 8 * time.Second, 1, 2
	c := startCall(t, factory, callOptions{kind: kind, phases: [][]string{{"kind: link_down"}}})
	c.transferKeyframe(1, 12_000)
	c.enterPhase(1)
	endsAt := time.Now().Add(blackout)
	for time.Until(endsAt) > blackout/2 {
		c.field.sendDatagrams(newSegments(20, lostFill))
		time.Sleep(40 * time.Millisecond)
	}
	time.Sleep(time.Until(endsAt))
	c.enterPhase(2)
	c.waitForProbes()
	c.field.sendDatagrams(newSegments(100, freshFill))
	c.waitUntil("the new segments arrive", func(_, expert observations) bool { return len(expert.datagrams) >= 100 })
	c.transferKeyframe(2, 12_000)

	observed := c.expert.getObservations()
	require.ElementsMatch(t, newSegments(100, freshFill), observed.datagrams)
	require.Less(t, observed.maxProbeDelay, blackout/2)
}

func testRejectsInvalidInput(t *testing.T, factory Factory) {
	c := newCall(t, callOptions{kind: wire.PathKind_DIRECT})
	tested := factory(c.field.host, nil)
	_, err := tested.OpenPath(wire.Role_FIELD, &wire.PathConfig{Kind: wire.PathKind_DIRECT, ServerUrls: []string{"ftp:127.0.0.1"}}, c.field)
	require.ErrorContains(t, err, "ftp:127.0.0.1")

	c.field.openPath(t, tested, c.config)
	c.field.actions <- func(path transport.Path) { path.SetRemoteDescription([]byte("not a description")) }
	c.waitUntil("the path fails", func(field, _ observations) bool { return len(field.failures) == 1 })
	require.ErrorContains(t, c.field.getObservations().failures[0], "description")
}

// On a long path, acknowledgements of datagrams must not trigger each other without end.
func testBoundsControlTraffic(t *testing.T, factory Factory) {
	const maxBytesPerProbe = 200
	c := startCall(t, factory, callOptions{kind: wire.PathKind_DIRECT, link: "up_kbps: 2000, down_kbps: 2000, rtt_ms: 400"})
	time.Sleep(5 * time.Second)
	startedAt, sentBefore := time.Now(), c.field.host.GetCounters().SentBytes
	time.Sleep(5 * time.Second)
	sentSize := c.field.host.GetCounters().SentBytes - sentBefore
	require.Less(t, sentSize, maxBytesPerProbe*int64(time.Since(startedAt)/probeInterval))
}

// CheckElidedBytes tests a transport that supports byte-scaled payloads: their
// sizes must arrive unchanged, and the link must be charged for all of them.
func CheckElidedBytes(t *testing.T, factory Factory) {
	const elidedFrameSize, elidedSegmentSize = 100_000, 1000
	c := startCall(t, factory, callOptions{kind: wire.PathKind_RELAY})
	frame := newFrame(1, 100, true)
	frame.ElidedSize = elidedFrameSize
	segments := []wire.Datagram{{Bytes: []byte{byte(wire.KindSegment), 1}, ElidedSize: elidedSegmentSize}}
	c.field.sendDatagrams(segments)
	c.field.sendFrame(frame)
	c.waitUntil("the frame arrives", func(_, expert observations) bool { return expert.hasFrame(1) })
	require.Equal(t, []wire.Frame{frame}, c.expert.getObservations().frames)
	require.Equal(t, segments, c.expert.getObservations().datagrams)
	require.Greater(t, c.expert.host.GetCounters().ReceivedRelayBytes, int64(elidedFrameSize+elidedSegmentSize))
}
