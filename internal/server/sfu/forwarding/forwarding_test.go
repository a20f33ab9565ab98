package forwarding

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

const (
	step          = 10 * time.Millisecond
	frameInterval = 70 * time.Millisecond
	mainFrameSize = 13_000
)

// link is a Link whose estimate is its capacity. It fails the test on a frame that the viewer cannot decode.
type link struct {
	t *testing.T
	Viewer
	capacity wire.Bitrate
	// busyUntil is when the queue is empty.
	busyUntil     time.Duration
	needsKeyframe bool
	last          wire.FrameHeader
	// shownAt is the arrival of the newest new picture.
	shownAt, shownCapturedAt, longestGap time.Duration
	mainCount, paddingSize               int
}

func (l *link) HasVideoRoom(now time.Duration) bool {
	return l.capacity > 0 && l.busyUntil-now < 150*time.Millisecond
}

func (l *link) SetPadding(size int) { l.paddingSize += size }

func (l *link) SendFrame(now time.Duration, frame wire.Frame) bool {
	if l.needsKeyframe = l.needsKeyframe && !frame.Keyframe; l.needsKeyframe {
		return false
	}
	if !frame.Keyframe {
		require.Equal(l.t, []any{l.last.Encoding, l.last.Number + 1}, []any{frame.Encoding, frame.Number}, "the reference at %v", now)
	}
	l.last, l.busyUntil = frame.FrameHeader, max(l.busyUntil, now)+time.Duration(8*len(frame.Payload))*time.Second/time.Duration(l.capacity)
	if !frame.Repeated {
		require.Greater(l.t, frame.CapturedAt, l.shownCapturedAt, "a picture that counts as new")
		l.longestGap = max(l.longestGap, l.busyUntil-cmp.Or(l.shownAt, l.busyUntil))
		l.shownAt, l.shownCapturedAt = l.busyUntil, frame.CapturedAt
	}
	if frame.Encoding == wire.EncodingMain {
		l.mainCount++
	}
	return true
}

// model is a publisher of 1.5 Mbit/s, which answers a keyframe request with its next frame, and its viewers.
type model struct {
	t                           *testing.T
	now                         time.Duration
	source                      Source
	links                       []*link
	hasThumbnail, isKeyframeDue bool
	isCameraFrozen              bool
	mainCount, requestCount     int
}

func newModel(t *testing.T, hasThumbnail bool) *model {
	return &model{t: t, now: 1000 * frameInterval, hasThumbnail: hasThumbnail}
}

func (m *model) addViewer() *link {
	m.links = append(m.links, &link{t: m.t, capacity: 10_000_000, needsKeyframe: true})
	return m.links[len(m.links)-1]
}

func (m *model) addFrame(encoding wire.Encoding, number, size int, isKeyframe bool) {
	header := wire.FrameHeader{
		StreamID: wire.StreamID{Encoding: encoding}, Number: uint32(number), CapturedAt: m.now - 50*time.Millisecond,
		Keyframe: isKeyframe, Repeated: m.isCameraFrozen,
	}
	m.source.AddFrame(m.now, wire.Frame{FrameHeader: header, Payload: make([]byte, size)})
}

func (m *model) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += step {
		if m.now%frameInterval == 0 {
			if number := m.mainCount / 2; m.hasThumbnail && m.mainCount%2 == 0 {
				m.addFrame(wire.EncodingThumbnail, number, 600, number%7 == 0)
			}
			m.addFrame(wire.EncodingMain, m.mainCount, mainFrameSize, m.isKeyframeDue)
			m.mainCount, m.isKeyframeDue = m.mainCount+1, false
		}
		for _, l := range m.links {
			l.Advance(m.now, &m.source, l, l.capacity)
		}
		if m.source.TakeKeyframeRequest() {
			m.isKeyframeDue, m.requestCount = true, m.requestCount+1
		}
	}
}

func TestNewViewerStartsOnTheCachedThumbnailAndUpgrades(t *testing.T) {
	m := newModel(t, true)
	m.runFor(2500 * time.Millisecond)
	viewer := m.addViewer()
	m.runFor(step)
	require.Less(t, m.now-viewer.shownCapturedAt, 3*frameInterval)
	require.Zero(t, viewer.mainCount)
	m.runFor(2 * frameInterval)
	require.True(t, viewer.HasMainEncoding(&m.source))
	require.Equal(t, 1, m.requestCount)
}

func TestSlowViewerKeepsMovingAndCostsNoKeyframe(t *testing.T) {
	m := newModel(t, true)
	slow := m.addViewer()
	m.runFor(10 * time.Second)
	slow.capacity, m.requestCount = 300_000, 0
	m.runFor(time.Minute)
	require.Less(t, slow.longestGap, time.Second)
	require.Zero(t, m.requestCount)
	require.Positive(t, slow.paddingSize)
	slow.capacity = 10_000_000
	m.runFor(time.Second)
	require.True(t, slow.HasMainEncoding(&m.source))
}

func TestSlowViewersWithoutAThumbnailShareKeyframesAndNeverStarve(t *testing.T) {
	m := newModel(t, false)
	for range 7 {
		m.addViewer().capacity = 300_000
		m.runFor(600 * time.Millisecond)
	}
	m.runFor(20 * time.Second)
	m.requestCount = 0
	m.runFor(time.Minute)
	require.LessOrEqual(t, m.requestCount, int(time.Minute/maxPicturelessBackoff))
	for _, l := range m.links {
		require.Less(t, l.longestGap, maxPicturelessBackoff)
	}
}

func TestRepeatedPictureStaysRepeatedAndAPauseLeavesNothing(t *testing.T) {
	m := newModel(t, true)
	viewer := m.addViewer()
	m.runFor(5 * time.Second)
	frozenAt := m.now
	m.isCameraFrozen = true
	m.runFor(5 * time.Second)
	require.Less(t, viewer.shownCapturedAt, frozenAt)
	m.source.HandlePause(m.now)
	late := m.addViewer()
	late.Advance(m.now, &m.source, late, late.capacity)
	require.Zero(t, late.last)
}

func TestRandomFaultsOfSomeViewersLeaveAnotherWholeAndHeal(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, m := rand.New(rand.NewPCG(seed, 0)), newModel(t, seed%2 == 0)
			for range 5 {
				m.addViewer()
			}
			m.runFor(3 * time.Second)
			good, startedAt := m.links[0], m.now
			good.mainCount, m.requestCount = m.mainCount, 0
			for range 60 {
				faulty := m.links[1+random.IntN(4)]
				faulty.capacity = []wire.Bitrate{0, 100_000, 300_000, 1_400_000, 2_000_000, 10_000_000}[random.IntN(6)]
				faulty.needsKeyframe = faulty.needsKeyframe || random.IntN(3) == 0
				m.runFor(time.Duration(random.IntN(300)) * step)
			}
			require.Equal(t, m.mainCount, good.mainCount)
			interval := map[bool]time.Duration{true: upgradeRequestInterval, false: pictureRequestInterval}[m.hasThumbnail]
			require.LessOrEqual(t, m.requestCount, 1+int((m.now-startedAt)/interval))
			for _, l := range m.links {
				l.capacity = 10_000_000
			}
			m.runFor(maxBackoff + 2*upgradeRequestInterval)
			for _, l := range m.links {
				require.True(t, l.HasMainEncoding(&m.source))
				require.Less(t, m.now-l.shownCapturedAt, 2*frameInterval)
			}
		})
	}
}

// countHeardPackets runs for duration. Speaker index sends a packet of getSize bytes each 20 ms, or none for 0.
func countHeardPackets(speakerCount, slotCount int, duration time.Duration, getSize func(index int, elapsed time.Duration) int) []int {
	var listener Listener
	speakers, counts := make([]Speaker, speakerCount), make([]int, speakerCount)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += 20 * time.Millisecond {
		for index := range speakers {
			now, size := time.Hour+elapsed, getSize(index, elapsed)
			if size == 0 {
				continue
			}
			speakers[index].HandlePacket(now, wire.AudioPacket{CapturedAt: now, Payload: make([]byte, size)})
			if listener.AdmitPacket(now, &speakers[index], slotCount) && size > maxSilentPacketSize {
				counts[index]++
			}
		}
	}
	return counts
}

func TestSpeakersWhoTakeTurnsAreHeardWholeInOneSlot(t *testing.T) {
	counts := countHeardPackets(7, 1, 21*time.Second, func(index int, elapsed time.Duration) int {
		if int(elapsed/(3*time.Second)) == index && elapsed%(3*time.Second) < 2*time.Second {
			return 60
		}
		return 3
	})
	for _, count := range counts {
		require.InDelta(t, 100, count, 1)
	}
}

func TestSpeechInterruptsSteadyNoise(t *testing.T) {
	counts := countHeardPackets(2, 1, 20*time.Second, func(index int, elapsed time.Duration) int {
		if index == 0 || elapsed >= 10*time.Second && elapsed < 15*time.Second {
			return 60
		}
		return 0
	})
	require.InDelta(t, 250, counts[1], 1)
	require.InDelta(t, 750, counts[0], 20)
}

func TestSteadySpeakersShareTheSlots(t *testing.T) {
	for _, slotCount := range []int{1, MaxSpeakerCount} {
		total := 0
		for _, count := range countHeardPackets(7, slotCount, time.Minute, func(int, time.Duration) int { return 60 }) {
			require.Greater(t, count, 250*slotCount)
			total += count
		}
		require.InDelta(t, 3000*slotCount, total, float64(30*slotCount))
	}
}

func listPayloads(queue MessageQueue) (payloads []string) {
	queue.SendMessages(func(message wire.Message) bool {
		payloads = append(payloads, message.Sender+":"+string(message.Payload))
		return true
	})
	return payloads
}

const pageMessage = "123e4567-e89b-12d3-a456-426614174000 left"

func TestHistoryHasTheChatAndTheLatestValueOfEachOtherSender(t *testing.T) {
	var history History
	for _, message := range []wire.Message{
		{Sender: "a", Topic: "chat", Payload: []byte("yes")}, {Sender: "a", Topic: "chat", Payload: []byte("yes")},
		{Sender: "a", Topic: "chat", Payload: []byte(pageMessage)}, {Sender: "a", Topic: "chat", Payload: []byte(pageMessage)},
		{Sender: "a", Topic: "command", Payload: []byte("stop")}, {Sender: "self", Topic: "chat", Payload: []byte("own")},
		{Sender: "a", Topic: "pointer", Payload: []byte("1"), LatestValue: true},
		{Sender: "b", Topic: "pointer", Payload: []byte("2"), LatestValue: true},
		{Sender: "a", Topic: "pointer", Payload: []byte("3"), LatestValue: true},
	} {
		history.AddMessage(message)
	}
	require.Equal(t, []string{"a:yes", "a:yes", "a:" + pageMessage, "b:2", "a:3"}, listPayloads(history.BuildQueue("self")))
	history.RemoveLatestValues("a")
	require.Equal(t, []string{"a:yes", "a:yes", "a:" + pageMessage, "b:2"}, listPayloads(history.BuildQueue("self")))
	for range 100 {
		history.AddMessage(wire.Message{Sender: "a", Topic: "chat", Payload: make([]byte, wire.MaxMessageSize)})
	}
	require.Len(t, listPayloads(history.BuildQueue("self")), maxHistorySize/(wire.MaxMessageSize+messageOverhead))
}

func TestLegacyDeviceGetsANameOnlyInTheCallPagesChat(t *testing.T) {
	for payload, expected := range map[string]string{pageMessage: pageMessage[:37] + "Ana: left", `{"text": "left"}`: `{"text": "left"}`} {
		converted := ConvertForLegacyDevice(wire.Message{Sender: "a", Topic: "chat", Payload: []byte(payload)}, "Ana")
		require.Equal(t, wire.Message{Topic: "chat", Payload: []byte(expected)}, converted)
	}
}
