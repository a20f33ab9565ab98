package media

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxWindowSize is the most packets held for reassembly: four frames of
	// wire.MaxFrameSize. Past it the receiver drops them and needs a keyframe.
	maxWindowSize = 8192
	// maxAcceptedPayloadSize is above the payload of any packet under an MTU of 1,500 bytes.
	maxAcceptedPayloadSize = 1500
	// maxParityCount is the most parity packets held for groups with several losses.
	maxParityCount = 32
)

// Sink receives the output of a [Receiver]. Its methods must not call the receiver.
type Sink interface {
	FrameReceived(frame wire.Frame)
	VideoPacketsReceived(arrival transport.VideoArrival)
}

// Receiver reassembles frames in order and requests the packets that are missing.
type Receiver struct {
	sink Sink
	// slots[i] has the sequence number base+i. slots[:head] were delivered or
	// skipped, and remain as members of parity groups.
	slots []slot
	base  int64
	head  int
	// parities lack two or more members each.
	parities      []heldParity
	needsKeyframe bool

	roundTrip time.Duration
	// reorderDelay is the wait before the first request for a missing packet.
	reorderDelay    time.Duration
	lastPacketAt    time.Duration
	deadline        time.Duration
	keyframeRequest keyframeRequest
	// arrival accumulates the next report. LostPacketCount is negative while
	// reordered packets that were reported as lost remain to be offset.
	arrival transport.VideoArrival
}

type slot struct {
	Packet
	// The remaining fields describe a packet while it is missing.
	missingSince, requestedAt time.Duration
	requestCount              uint8
	// presumed is set while no later packet proves that this one was lost.
	presumed bool
	present  bool
}

type heldParity struct {
	group   parityGroup
	payload []byte
}

// NewReceiver returns a receiver that accepts any initial sequence number.
func NewReceiver(sink Sink) *Receiver {
	return &Receiver{sink: sink, needsKeyframe: true, roundTrip: defaultRoundTrip, deadline: clock.Never}
}

// SetRoundTrip updates the round-trip time from which request intervals derive.
func (r *Receiver) SetRoundTrip(roundTrip time.Duration) {
	if roundTrip > 0 {
		r.roundTrip = roundTrip
	}
}

// PacketReceived stores packet and retains its payload. Frames are delivered by
// the next call of Advance, so that a burst is processed once.
func (r *Receiver) PacketReceived(now time.Duration, packet Packet) {
	if packet.getNominalSize() > maxAcceptedPayloadSize {
		return
	}
	r.lastPacketAt, r.deadline = now, now
	if packet.Parity {
		r.parityReceived(now, packet.Payload)
		return
	}
	sequence := UnwrapSequence(packet.Sequence, r.getEnd())
	// No sender keeps a packet for maxWindowSize others, so one that seems that old follows a wrapped gap.
	outOfRange := sequence > r.getEnd()+MaxRequestCount || sequence < r.base-maxWindowSize
	if len(r.slots) == 0 || outOfRange || len(r.slots) >= maxWindowSize {
		r.restartWindow(now, sequence, packet.First)
	}
	if sequence < r.base+int64(r.head) {
		return
	}
	firstTransmission := sequence >= r.getEnd()
	switch {
	case firstTransmission:
		r.markMissingUntil(now, sequence)
		r.slots = append(r.slots, slot{})
	case r.getSlot(sequence).present:
		return
	default:
		firstTransmission = r.latePacketReceived(now, r.getSlot(sequence))
	}
	r.storePacket(sequence, packet)
	if firstTransmission {
		r.arrival.PacketCount++
		if packet.Last {
			r.reportArrival(packet.Payload)
		}
	}
}

func (r *Receiver) getEnd() int64                    { return r.base + int64(len(r.slots)) }
func (r *Receiver) getSlot(sequence int64) *slot     { return &r.slots[sequence-r.base] }
func (r *Receiver) getPacket(sequence int64) *Packet { return &r.getSlot(sequence).Packet }

func (r *Receiver) storePacket(sequence int64, packet Packet) {
	*r.getSlot(sequence) = slot{Packet: packet, present: true}
	r.arrival.Size += packet.getNominalSize()
	if packet.Last {
		r.arrival.Size -= min(wire.FrameHeaderSize, len(packet.Payload))
	}
}

// restartWindow drops all packets and continues at sequence. Unless that packet
// starts a frame, its predecessors are requested, as they may start a keyframe.
func (r *Receiver) restartWindow(now time.Duration, sequence int64, startsFrame bool) {
	r.slots, r.parities = nil, nil
	r.base, r.head, r.needsKeyframe = sequence, 0, true
	if !startsFrame {
		r.base -= maxGroupSpan
		r.slots = slices.Repeat([]slot{{missingSince: now, presumed: true}}, maxGroupSpan)
	}
}

// markMissingUntil records the loss of the packets from the window's end up to end, exclusive.
func (r *Receiver) markMissingUntil(now time.Duration, end int64) {
	for r.getEnd() < end {
		r.slots = append(r.slots, slot{missingSince: now})
		r.arrival.LostPacketCount++
	}
}

// latePacketReceived reports whether the packet that fills missing is a delayed
// first transmission, which it is if no retransmission can have arrived yet.
func (r *Receiver) latePacketReceived(now time.Duration, missing *slot) bool {
	if missing.requestCount > 1 || missing.requestCount == 1 && now-missing.requestedAt >= min(r.roundTrip/2, maxReorderDelay) {
		r.reorderDelay -= r.reorderDelay / reorderDecayDivisor
		return false
	}
	if !missing.presumed {
		r.arrival.LostPacketCount--
		r.reorderDelay = min(maxReorderDelay, max(r.reorderDelay, (now-missing.missingSince)*5/4))
	}
	return true
}

func (r *Receiver) reportArrival(lastPayload []byte) {
	frame, err := wire.ParseFrame(lastPayload)
	if err != nil {
		return
	}
	arrival := r.arrival
	r.arrival = transport.VideoArrival{LostPacketCount: min(0, arrival.LostPacketCount)}
	arrival.FrameHeader, arrival.LostPacketCount = frame.FrameHeader, max(0, arrival.LostPacketCount)
	r.sink.VideoPacketsReceived(arrival)
}

func (r *Receiver) parityReceived(now time.Duration, payload []byte) {
	group, valid := parseParityGroup(payload, r.getEnd())
	if !valid || len(r.slots) == 0 || len(r.slots) >= maxWindowSize || group.first > r.getEnd()+maxGroupSpan {
		return
	}
	r.markMissingUntil(now, group.getLastSequence()+1)
	if len(r.parities) == maxParityCount {
		r.parities = slices.Delete(r.parities, 0, 1)
	}
	r.parities = append(r.parities, heldParity{group, payload})
}

// applyParity restores the only missing member of a group. It reports whether
// parity is of no further use.
func (r *Receiver) applyParity(parity heldParity) bool {
	if parity.group.first < r.base {
		return true
	}
	var missing int64
	missingCount := 0
	for sequence := range parity.group.listSequences() {
		if !r.getSlot(sequence).present {
			missing = sequence
			missingCount++
		}
	}
	if missingCount == 1 {
		if packet, valid := restorePacket(parity.group, parity.payload, missing, r.getPacket); valid {
			r.storePacket(missing, packet)
		}
	}
	return missingCount <= 1
}

// GetDeadline returns when Advance must be called next, or clock.Never.
func (r *Receiver) GetDeadline() time.Duration { return r.deadline }

// Advance delivers the frames that are decodable and returns the feedback that is due.
func (r *Receiver) Advance(now time.Duration) Feedback {
	r.parities = slices.DeleteFunc(r.parities, r.applyParity)
	r.deliverFrames(now)
	for r.skipToKeyframe() {
		r.deliverFrames(now)
	}
	if excess := r.head - maxGroupSpan; excess > 0 {
		r.slots = slices.Delete(r.slots, 0, excess)
		r.base += int64(excess)
		r.head = maxGroupSpan
	}
	return Feedback{Missing: r.collectRequests(now), PictureLost: r.keyframeRequest.take()}
}
