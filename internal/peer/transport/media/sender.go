package media

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxRepairBudget is the most bytes retransmitted without new first
	// transmissions. It is about the size of a full-rate keyframe.
	maxRepairBudget = 96 << 10
	// repairBudgetDivisor lets retransmissions add half of the first
	// transmissions, which repairs up to 33% loss.
	repairBudgetDivisor = 2
	// minResendInterval suppresses the answer to a duplicated NACK, and to one
	// that crossed the first transmission.
	minResendInterval = 10 * time.Millisecond
	// A gap of longGapPacketCount packets is as large as a recovery keyframe. It is
	// retransmitted only up to maxLongGapAge, which leaves 250 ms to send it fresh.
	longGapPacketCount = 16
	maxLongGapAge      = 750 * time.Millisecond
	// maxQueuedPacketCount holds two frames of wire.MaxFrameSize. Past it, delta
	// frames are refused with a keyframe request.
	maxQueuedPacketCount = 4096

	// parityRoundTrip is the base round trip from which a second retransmission
	// arrives too late for a fresh frame, so that delta frames get parity.
	parityRoundTrip = 350 * time.Millisecond
	// lossMemory is how long parity stays on after the last evidence of loss.
	lossMemory = 30 * time.Second
	// minGroupSize bounds the cost of parity for delta frames to 10%.
	minGroupSize = 10
	// keyframeGroupSize is the number of packets per parity packet in a keyframe
	// of at most maxGroupSpan packets. Recovery keyframes are that small, and a
	// retransmission would add a round trip to the freeze.
	keyframeGroupSize = 3
)

// Sender turns frames into paced packets and answers repair requests.
type Sender struct {
	// entries[:sentCount] is the repair history and the rest is the send queue.
	// entries[i] has the sequence number base+i.
	entries   []sendEntry
	base      int64
	sentCount int
	// resendQueue holds sequence numbers, which go ahead of the send queue.
	resendQueue  []int64
	repairBudget int
	// unprotectedCount is the number of trailing entries that await a parity packet.
	unprotectedCount int
	// refusesDeltaFrames is set from a queue overflow until the next keyframe.
	refusesDeltaFrames bool
	// keyframeSequence starts the newest keyframe, which makes earlier losses irrelevant.
	keyframeSequence int64
	keyframeRequest  keyframeRequest

	pacer      pacer
	roundTrip  time.Duration
	queueDelay time.Duration
	lossyUntil time.Duration
}

type sendEntry struct {
	Packet
	firstSentAt, lastSentAt time.Duration
	// parityCount parity packets follow this packet. Together they cover the
	// paritySpan packets that end with it.
	paritySpan, parityCount uint8
	resendQueued            bool
}

// NewSender returns a sender whose first packet has the sequence number 0.
func NewSender() *Sender {
	return &Sender{repairBudget: maxRepairBudget, roundTrip: defaultRoundTrip}
}

// SetConditions updates the pacing rate and the inputs of the parity policy.
func (s *Sender) SetConditions(now time.Duration, conditions transport.Conditions) {
	s.pacer.setRate(now, conditions.PacingRate)
	s.pacer.burstScale, s.queueDelay = conditions.BurstScale, conditions.QueueDelay
	s.SetRoundTrip(conditions.RoundTrip)
	if conditions.LossRatio > 0 {
		s.lossyUntil = now + lossMemory
	}
}

// SetRoundTrip updates the round-trip time. It ignores 0, which means unknown.
func (s *Sender) SetRoundTrip(roundTrip time.Duration) {
	if roundTrip > 0 {
		s.roundTrip = roundTrip
	}
}

// EnqueueFrame splits frame into packets of nearly equal size. It drops a frame
// over wire.MaxFrameSize or past the queue limit, and then requests a keyframe.
func (s *Sender) EnqueueFrame(now time.Duration, frame wire.Frame) {
	if frame.Keyframe {
		s.discardEntries()
	}
	if s.refusesDeltaFrames || len(frame.Payload)+frame.ElidedSize > wire.MaxFrameSize ||
		len(s.entries)-s.sentCount > maxQueuedPacketCount {
		s.refusesDeltaFrames = true
		s.keyframeRequest.raise(now, s.roundTrip)
		return
	}
	firstIndex := len(s.entries)
	s.packetizeFrame(frame)
	s.planParity(now, firstIndex, frame.Keyframe)
}

// discardEntries reuses the sequence numbers of unsent packets, so that the receiver sees no gap.
func (s *Sender) discardEntries() {
	s.base += int64(s.sentCount)
	s.keyframeSequence = s.base
	s.entries = slices.Delete(s.entries, 0, len(s.entries))
	s.resendQueue = s.resendQueue[:0]
	s.sentCount, s.unprotectedCount = 0, 0
	s.refusesDeltaFrames, s.keyframeRequest.pending = false, false
}

// packetizeFrame puts the elided bytes first, so that the last packet holds the frame header.
func (s *Sender) packetizeFrame(frame wire.Frame) {
	encoded, elidedSize := wire.AppendFrameHeader(slices.Clip(frame.Payload), frame.FrameHeader), frame.ElidedSize
	packetCount := divideRoundingUp(len(encoded)+elidedSize, MaxPayloadSize)
	timestamp := uint32(frame.CapturedAt.Microseconds() * (ClockRate / 1000) / 1000)
	for index := range packetCount {
		size := (len(encoded) + elidedSize) / (packetCount - index)
		realSize := max(0, size-elidedSize)
		s.entries = append(s.entries, sendEntry{Packet: Packet{
			Sequence: uint16(s.base + int64(len(s.entries))), Timestamp: timestamp,
			First: index == 0, Last: index == packetCount-1,
			Payload: encoded[:realSize], ElidedSize: size - realSize,
		}})
		encoded, elidedSize = encoded[realSize:], elidedSize-(size-realSize)
	}
}

// planParity marks the packets of the frame at entries[firstIndex:] that parity follows.
func (s *Sender) planParity(now time.Duration, firstIndex int, keyframe bool) {
	if packetCount := len(s.entries) - firstIndex; keyframe && packetCount <= maxGroupSpan {
		last := &s.entries[len(s.entries)-1]
		last.paritySpan, last.parityCount = uint8(packetCount), uint8(divideRoundingUp(packetCount, keyframeGroupSize))
		return
	}
	if s.roundTrip < parityRoundTrip || now >= s.lossyUntil {
		s.unprotectedCount = 0
		return
	}
	for index := firstIndex; index < len(s.entries); index++ {
		entry := &s.entries[index]
		s.unprotectedCount++
		if s.unprotectedCount == maxGroupSpan || entry.Last && s.unprotectedCount >= minGroupSize {
			entry.paritySpan, entry.parityCount = uint8(s.unprotectedCount), uint8(s.unprotectedCount/minGroupSize)
			s.unprotectedCount = 0
		}
	}
}

// FeedbackReceived queues the requested retransmissions. If the history or the
// budget cannot supply all of them in time, it queues none and requests a keyframe.
func (s *Sender) FeedbackReceived(now time.Duration, feedback Feedback) {
	if feedback.PictureLost {
		s.keyframeRequest.raise(now, s.roundTrip)
	}
	s.expireHistory(now)
	var requested []int64
	requestedSize := 0
	sentEnd := s.base + int64(s.sentCount)
	for _, missing := range feedback.Missing {
		sequence := UnwrapSequence(missing, sentEnd)
		if sequence < s.keyframeSequence || sequence >= sentEnd {
			continue
		}
		s.lossyUntil = now + lossMemory
		if sequence < s.base {
			s.keyframeRequest.raise(now, s.roundTrip)
			return
		}
		if entry := &s.entries[sequence-s.base]; s.needsResend(now, entry) {
			requested = append(requested, sequence)
			requestedSize += entry.getNominalSize()
		}
	}
	if requestedSize > s.repairBudget || s.isRepairTooLate(now, requested) {
		s.keyframeRequest.raise(now, s.roundTrip)
		return
	}
	s.repairBudget -= requestedSize
	for _, sequence := range requested {
		s.entries[sequence-s.base].resendQueued = true
	}
	s.resendQueue = append(s.resendQueue, requested...)
}

// isRepairTooLate is true for the gap of an outage on a long path. Its frames would
// arrive stale, and the keyframe that follows would queue behind them.
func (s *Sender) isRepairTooLate(now time.Duration, requested []int64) bool {
	return len(requested) >= longGapPacketCount && now-s.entries[requested[0]-s.base].firstSentAt > maxLongGapAge
}

// needsResend is false while an earlier retransmission may still wait in a queue. Answering
// each repeated request would add up to half the load of a link that is already full.
func (s *Sender) needsResend(now time.Duration, entry *sendEntry) bool {
	interval := minResendInterval
	if entry.lastSentAt != entry.firstSentAt {
		interval = max(interval, s.queueDelay)
	}
	return !entry.resendQueued && now-entry.lastSentAt >= interval
}

func (s *Sender) expireHistory(now time.Duration) {
	oldestTime := now - getRepairWindow(s.roundTrip)
	count := 0
	for count < s.sentCount && s.entries[count].firstSentAt < oldestTime && !s.entries[count].resendQueued {
		count++
	}
	s.entries = slices.Delete(s.entries, 0, count)
	s.base += int64(count)
	s.sentCount -= count
}

// AppendDuePackets appends the packets that may leave at now, retransmissions first.
func (s *Sender) AppendDuePackets(packets []Packet, now time.Duration) []Packet {
	s.expireHistory(now)
	for s.hasQueuedPackets() && s.pacer.getSendTime() <= now {
		firstIndex := len(packets)
		if len(s.resendQueue) > 0 {
			entry := &s.entries[s.resendQueue[0]-s.base]
			s.resendQueue = s.resendQueue[1:]
			entry.resendQueued, entry.lastSentAt = false, now
			packets = append(packets, entry.Packet)
		} else {
			packets = s.appendFirstTransmission(packets, now)
		}
		for index := firstIndex; index < len(packets); index++ {
			s.pacer.packetSent(now, packets[index].getNominalSize())
		}
	}
	return packets
}

// appendFirstTransmission appends the head of the send queue and the parity that follows it.
func (s *Sender) appendFirstTransmission(packets []Packet, now time.Duration) []Packet {
	entry := &s.entries[s.sentCount]
	s.sentCount++
	entry.firstSentAt, entry.lastSentAt = now, now
	s.repairBudget = min(maxRepairBudget, s.repairBudget+entry.getNominalSize()/repairBudgetDivisor)
	packets = append(packets, entry.Packet)

	span, stride := min(int(entry.paritySpan), s.sentCount), int(entry.parityCount)
	for offset := range min(span, stride) {
		packets = append(packets, buildParity(parityGroup{
			first: s.base + int64(s.sentCount-span+offset),
			count: divideRoundingUp(span-offset, stride), stride: stride,
		}, s.getPacket))
	}
	return packets
}

func (s *Sender) getPacket(sequence int64) *Packet { return &s.entries[sequence-s.base].Packet }

func (s *Sender) hasQueuedPackets() bool {
	return len(s.resendQueue) > 0 || s.sentCount < len(s.entries)
}

// GetDeadline returns when AppendDuePackets must be called next, or clock.Never.
func (s *Sender) GetDeadline() time.Duration {
	if !s.hasQueuedPackets() {
		return clock.Never
	}
	return s.pacer.getSendTime() + pacingInterval
}

// TakeKeyframeRequest reports, once per request, that the receiver needs a keyframe.
func (s *Sender) TakeKeyframeRequest() bool { return s.keyframeRequest.take() }

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
