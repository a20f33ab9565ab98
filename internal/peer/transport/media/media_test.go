package media

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// fixture joins a sender and a receiver; each test moves the packets itself.
type fixture struct {
	now      time.Duration
	sender   *Sender
	receiver *Receiver
	frames   []wire.Frame
	arrivals []transport.VideoArrival
}

func newFixture() *fixture {
	f := &fixture{sender: NewSender()}
	f.receiver = NewReceiver(f)
	return f
}

func (f *fixture) FrameReceived(frame wire.Frame) { f.frames = append(f.frames, frame) }
func (f *fixture) VideoPacketsReceived(arrival transport.VideoArrival) {
	f.arrivals = append(f.arrivals, arrival)
}

func newFrame(number uint32, packetCount int, keyframe bool) wire.Frame {
	payload := make([]byte, packetCount*MaxPayloadSize-wire.FrameHeaderSize-int(number%7))
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(payload)
	return wire.Frame{FrameHeader: wire.FrameHeader{Number: number, Keyframe: keyframe}, Payload: payload}
}

// sendFrame advances the time by one frame and returns the first burst.
func (f *fixture) sendFrame(frame wire.Frame) []Packet {
	f.now += frameInterval
	f.sender.EnqueueFrame(f.now, frame)
	return f.sender.AppendDuePackets(nil, f.now)
}

func (f *fixture) receivePackets(packets ...Packet) Feedback {
	for _, packet := range packets {
		f.receiver.PacketReceived(f.now, packet)
	}
	return f.receiver.Advance(f.now)
}

// answerFeedback advances the time by a round trip and returns the retransmissions.
func (f *fixture) answerFeedback(feedback Feedback) []Packet {
	f.now += defaultRoundTrip
	f.sender.FeedbackReceived(f.now, feedback)
	return f.sender.AppendDuePackets(nil, f.now)
}

// startStream returns a fixture that has delivered frame 0, a keyframe with the sequence number 0.
func startStream() *fixture {
	f := newFixture()
	f.receivePackets(f.sendFrame(newFrame(0, 1, true))...)
	return f
}

func (f *fixture) listFrameNumbers() (numbers []uint32) {
	for _, frame := range f.frames {
		numbers = append(numbers, frame.Number)
	}
	return numbers
}

func TestDeltaFrameLeavesAsOneBurst(t *testing.T) {
	f := startStream()
	f.sender.SetConditions(f.now, transport.Conditions{PacingRate: 2e6})
	require.Len(t, f.sendFrame(newFrame(1, 11, false)), 11)
	require.Equal(t, clock.Never, f.sender.GetDeadline())
}

func TestBurstShrinksForAShortQueue(t *testing.T) {
	f := startStream()
	f.sender.SetConditions(f.now, transport.Conditions{PacingRate: 2e6, BurstScale: 0.1})
	require.Len(t, f.sendFrame(newFrame(1, 11, false)), 2)
}

func TestQueuedRetransmissionIsNotRepeated(t *testing.T) {
	f := startStream()
	f.sender.SetConditions(f.now, transport.Conditions{QueueDelay: 2 * defaultRoundTrip})
	request := Feedback{Missing: []uint16{f.sendFrame(newFrame(1, 3, false))[0].Sequence}}
	for _, expectedCount := range []int{1, 0, 1} {
		require.Len(t, f.answerFeedback(request), expectedCount)
	}
}

func TestLongGapIsRepairedOnlyInTime(t *testing.T) {
	for _, test := range []struct {
		packetCount int
		age         time.Duration
		isRepaired  bool
	}{
		{longGapPacketCount, maxLongGapAge / 2, true},
		{longGapPacketCount - 1, maxLongGapAge, true},
		{longGapPacketCount, maxLongGapAge, false},
	} {
		f := startStream()
		f.sendFrame(newFrame(1, test.packetCount, false))
		f.now += test.age
		retransmissions := f.answerFeedback(f.receivePackets(f.sendFrame(newFrame(2, 1, false))...))
		require.Equal(t, test.isRepaired, len(retransmissions) > 0, test)
		require.Equal(t, !test.isRepaired, f.sender.TakeKeyframeRequest(), test)
	}
}

func TestLargeFrameIsSpreadAtThePacingRate(t *testing.T) {
	f := newFixture()
	f.sender.SetConditions(0, transport.Conditions{PacingRate: 1000 * 8 * MaxPayloadSize})
	f.receivePackets(f.sendFrame(newFrame(0, 1000, true))...)
	startedAt := f.now
	for f.sender.GetDeadline() != clock.Never {
		f.now = f.sender.GetDeadline()
		require.Zero(t, f.receivePackets(f.sender.AppendDuePackets(nil, f.now)...))
	}
	require.InDelta(t, time.Second-burstDuration, f.now-startedAt, float64(2*pacingInterval))
	require.Equal(t, []wire.Frame{newFrame(0, 1000, true)}, f.frames)
}

func TestParityRestoresAnyBurstInARecoveryKeyframe(t *testing.T) {
	const packetCount, burstLength = 12, 12 / keyframeGroupSize
	for start := range packetCount {
		f := newFixture()
		packets := f.sendFrame(newFrame(0, packetCount, true))
		f.receivePackets(slices.Delete(packets, start, start+burstLength)...)
		require.Equal(t, []wire.Frame{newFrame(0, packetCount, true)}, f.frames, "burst at %d", start)
	}
}

func TestLongPathGetsParityAfterAShortRoundTripWasAssumed(t *testing.T) {
	f := startStream()
	for _, roundTrip := range []time.Duration{parityRoundTrip / 2, 2 * parityRoundTrip} {
		f.sender.SetConditions(f.now, transport.Conditions{RoundTrip: roundTrip, LossRatio: 0.01})
	}
	f.receivePackets(f.sendFrame(newFrame(1, minGroupSize, false))[1:]...)
	require.Equal(t, []uint32{0, 1}, f.listFrameNumbers())
}

func TestLostTailIsRequestedWithoutALaterPacket(t *testing.T) {
	f := startStream()
	require.Zero(t, f.receivePackets(f.sendFrame(newFrame(1, 3, false))[:2]...))
	f.now = f.receiver.GetDeadline()
	f.receivePackets(f.answerFeedback(f.receivePackets())...)
	require.Equal(t, []uint32{0, 1}, f.listFrameNumbers())
	require.Len(t, f.arrivals, 1, "a retransmission is not an arrival sample")
}

func TestReorderingIsNotLossAndDelaysLaterRequests(t *testing.T) {
	f := startStream()
	for number, expectedRequestCount := range []int{1, 0} {
		packets := f.sendFrame(newFrame(uint32(number+1), 3, false))
		require.Len(t, f.receivePackets(packets[1]).Missing, expectedRequestCount)
		f.now += 10 * time.Millisecond
		f.receivePackets(packets[0], packets[2])
		require.Zero(t, f.arrivals[number+1].LostPacketCount)
		require.Equal(t, 3, f.arrivals[number+1].PacketCount)
	}
}

func TestArrivalsCountEachByteOnceAndEachLoss(t *testing.T) {
	f := startStream()
	packets := f.sendFrame(newFrame(1, 3, false))
	resent := f.answerFeedback(f.receivePackets(packets[0], packets[0], packets[2]))
	f.receivePackets(resent[0], resent[0])
	f.receivePackets(f.sendFrame(newFrame(2, 1, false))...)
	require.Equal(t, len(f.frames[1].Payload)+len(f.frames[2].Payload), f.arrivals[1].Size+f.arrivals[2].Size)
	require.Equal(t, 3, f.arrivals[1].PacketCount+f.arrivals[2].PacketCount)
	require.Equal(t, 1, f.arrivals[1].LostPacketCount+f.arrivals[2].LostPacketCount)
}

func TestKeyframeSkipsAGapWithoutRequests(t *testing.T) {
	for _, lostFrameCount := range []uint32{1, 100, 3000, 4000, 5000} {
		f := startStream()
		for number := range lostFrameCount {
			f.sendFrame(wire.Frame{FrameHeader: wire.FrameHeader{Number: number + 1}, ElidedSize: 11_000})
		}
		require.Zero(t, f.receivePackets(f.sendFrame(newFrame(9999, 5, true))...))
		require.Equal(t, []uint32{0, 9999}, f.listFrameNumbers(), "%d lost frames", lostFrameCount)
	}
}

func TestKeyframeReplacesAPartlySentFrame(t *testing.T) {
	f := startStream()
	f.receivePackets(f.sendFrame(newFrame(1, 500, false))...)
	require.Zero(t, f.receivePackets(f.sendFrame(newFrame(2, 3, true))...))
	require.Equal(t, []uint32{0, 2}, f.listFrameNumbers())
	require.Empty(t, f.answerFeedback(Feedback{Missing: []uint16{1}}))
	require.False(t, f.sender.TakeKeyframeRequest())
}

func TestDeltaFramesAfterAnUnrepairedGapAreWithheld(t *testing.T) {
	f := startStream()
	f.sendFrame(newFrame(1, 1, false))
	f.receivePackets(f.sendFrame(newFrame(2, 1, false))...)
	f.now += minRepairWindow
	require.True(t, f.receivePackets().PictureLost)
	require.False(t, f.receivePackets(f.sendFrame(newFrame(3, 1, false))...).PictureLost)
	f.now += defaultRoundTrip + keyframeRequestMargin
	require.True(t, f.receivePackets(f.sendFrame(newFrame(4, 1, false))...).PictureLost, "a lost request is repeated")
	f.receivePackets(f.sendFrame(newFrame(5, 1, true))...)
	require.Equal(t, []uint32{0, 5}, f.listFrameNumbers())
}

func TestRequestForAnExpiredPacketNeedsAKeyframe(t *testing.T) {
	f := startStream()
	f.now += minRepairWindow
	require.Empty(t, f.answerFeedback(Feedback{Missing: []uint16{0}}))
	require.True(t, f.sender.TakeKeyframeRequest())
}

func TestRetransmissionsStopAtTheBudget(t *testing.T) {
	f := startStream()
	var request Feedback
	for _, packet := range f.sendFrame(newFrame(1, 17, false)) {
		request.Missing = append(request.Missing, packet.Sequence)
	}
	resentCount := 0
	for range 8 {
		resentCount += len(f.answerFeedback(request))
	}
	require.Equal(t, maxRepairBudget/MaxPayloadSize/17*17, resentCount)
	require.True(t, f.sender.TakeKeyframeRequest())
}

func TestOversizedFrameIsRefusedUntilTheNextKeyframe(t *testing.T) {
	f := startStream()
	require.Empty(t, f.sendFrame(wire.Frame{ElidedSize: wire.MaxFrameSize + 1}))
	require.True(t, f.sender.TakeKeyframeRequest())
	require.Empty(t, f.sendFrame(newFrame(2, 1, false)))
	require.NotEmpty(t, f.sendFrame(newFrame(3, 1, true)))
}

func TestPaddingDoesNotInterruptTheStream(t *testing.T) {
	f := startStream()
	next := f.sendFrame(newFrame(1, 1, false))[0]
	next.Sequence++
	require.Zero(t, f.receivePackets(Packet{Sequence: 1}, next))
	require.Equal(t, []uint32{0, 1}, f.listFrameNumbers())
}
