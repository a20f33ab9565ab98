package dataplane

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxInFlightCount bounds the remembered packets. A full send buffer needs fewer.
	maxInFlightCount = 1 << 14
	// maxFrameCount bounds the remembered frames: 4 s at 60 frames a second.
	maxFrameCount = 256
	// A packet is lost if one sent a reorder window later has arrived. The window
	// starts at minReorderWindow and doubles when a packet declared lost arrives.
	minReorderWindow = 15 * time.Millisecond
	maxReorderWindow = 240 * time.Millisecond
	// maxWireValue bounds packet numbers and microseconds from the other peer, so that sums cannot overflow.
	maxWireValue = 1 << 52
)

type packetState uint8

const (
	packetResolved packetState = iota
	segmentInFlight
	pingInFlight
)

type sentPacket struct {
	state     packetState
	segment   transfer.Segment
	departure bandwidth.Departure
}

// sendHistory remembers what was sent under one epoch until it is acknowledged or lost.
type sendHistory struct {
	sender  *transfer.Sender
	packets ring[sentPacket]
	frames  ring[bandwidth.Departure]
	// segmentCount is the number of packets in the state segmentInFlight.
	segmentCount int
	// routeStart is the number of the first packet on the current route.
	routeStart    uint64
	reorderWindow time.Duration
	// lostEnd is one more than the number of the last packet declared lost, or 0.
	lostEnd uint64
	// newestSentAtUs is the time of the newest acknowledgement, on the receiver's clock.
	newestSentAtUs uint64
	report         bandwidth.Report
}

func newSendHistory(sender *transfer.Sender) sendHistory {
	return sendHistory{sender: sender, reorderWindow: minReorderWindow}
}

// routeChanged keeps everything sent so far out of later reports.
func (h *sendHistory) routeChanged() {
	h.routeStart, h.frames.start = h.packets.end, h.frames.end
}

func (h *sendHistory) addFrame(number uint32, departure bandwidth.Departure) {
	if uint64(number) != h.frames.end {
		h.frames.start, h.frames.end = uint64(number), uint64(number)
	}
	if h.frames.getLength() == maxFrameCount {
		h.frames.dropOldest()
	}
	h.frames.pushEntry(departure)
}

// addPacket records the packet with the number packets.end.
func (h *sendHistory) addPacket(packet sentPacket) {
	if h.packets.getLength() == maxInFlightCount {
		h.declareLost(h.packets.start)
		h.packets.dropOldest()
	}
	if packet.state == segmentInFlight {
		h.segmentCount++
	}
	h.packets.pushEntry(packet)
}

// applyAcknowledgement resolves packets and returns what the message says about
// the current route. The report is valid until the next call.
func (h *sendHistory) applyAcknowledgement(now time.Duration, path wire.PathID, message *Acknowledgement) bandwidth.Report {
	h.report = bandwidth.Report{SentAt: convertMicroseconds(message.SentAtUs), Samples: h.report.Samples[:0]}
	if message.SentAtUs < h.newestSentAtUs {
		return h.report
	}
	h.newestSentAtUs = message.SentAtUs
	h.report.LostPacketCount = int(message.LostVideoPacketCount)
	h.report.PacketCount = max(int(message.VideoPacketCount), h.report.LostPacketCount)
	h.collectSamples(message)
	if len(message.RunLengths) > 0 {
		h.sender.SetWindow(int(min(message.WindowSize, transfer.MaxWindowSize)))
		h.sender.SetReceiverWaitReason(wire.Reason(message.WaitReason))
		h.acknowledgeRuns(now, path, message)
		h.detectLosses(message.PacketEnd - 1)
	}
	return h.report
}

// validateAcknowledgement checks that message is well formed and covers only packets that were sent.
func (h *sendHistory) validateAcknowledgement(message *Acknowledgement) error {
	isValid := message.PacketEnd <= h.packets.end && message.SentAtUs < maxWireValue
	remaining := message.PacketEnd
	for _, length := range message.RunLengths {
		isValid = isValid && length > 0 && length <= remaining
		remaining -= length
	}
	for _, pairs := range [][]uint64{message.PacketArrivals, message.FrameArrivals} {
		isValid = isValid && len(pairs)%2 == 0
		for _, value := range pairs {
			isValid = isValid && value < maxWireValue
		}
	}
	if !isValid {
		return fmt.Errorf("%w: acknowledgement with packet_end %d after %d packets", wire.ErrMalformed, message.PacketEnd, h.packets.end)
	}
	return nil
}

func (h *sendHistory) collectSamples(message *Acknowledgement) {
	addSample := func(departure bandwidth.Departure, ageUs uint64) {
		h.report.Samples = append(h.report.Samples, bandwidth.Sample{Departure: departure, ArrivedAt: h.report.SentAt - convertMicroseconds(ageUs)})
	}
	for pairs := message.PacketArrivals; len(pairs) > 0; pairs = pairs[2:] {
		if packet := h.packets.findEntry(pairs[0]); packet != nil && pairs[0] >= h.routeStart {
			addSample(packet.departure, pairs[1])
		}
	}
	for pairs := message.FrameArrivals; len(pairs) > 0; pairs = pairs[2:] {
		if departure := h.frames.findEntry(pairs[0]); departure != nil {
			addSample(*departure, pairs[1])
			h.frames.start = pairs[0] + 1
		}
	}
}

// getHoldTime returns how long the receiver delayed the acknowledgement of its newest packet, or 0 if unknown.
func (m *Acknowledgement) getHoldTime() time.Duration {
	if len(m.PacketArrivals) == 0 {
		return 0
	}
	return min(convertMicroseconds(m.PacketArrivals[len(m.PacketArrivals)-1]), bandwidth.MaxReportInterval)
}

func (h *sendHistory) acknowledgeRuns(now time.Duration, path wire.PathID, message *Acknowledgement) {
	// The last acknowledgement before a stall is held longest, which must not postpone the stall's detection.
	progressAt := now - message.getHoldTime()
	end := message.PacketEnd
	for i, length := range message.RunLengths {
		start := end - length
		if isReceived := i%2 == 0; isReceived {
			if start < h.lostEnd && h.lostEnd <= end {
				h.reorderWindow, h.lostEnd = min(2*h.reorderWindow, maxReorderWindow), 0
			}
			for number := max(start, h.packets.start); number < end; number++ {
				if segment, isSegment := h.resolvePacket(number); isSegment {
					h.sender.SegmentAcknowledged(progressAt, path, segment)
				}
			}
		}
		end = start
	}
}

// detectLosses drops the oldest packets, as far as they are resolved or were
// sent a reorder window before the packet with the number newestReceived.
func (h *sendHistory) detectLosses(newestReceived uint64) {
	newest := h.packets.findEntry(newestReceived)
	if newest == nil {
		return
	}
	for lostUntil := newest.departure.SentAt - h.reorderWindow; h.packets.getLength() > 0; h.packets.dropOldest() {
		if oldest := h.packets.findEntry(h.packets.start); oldest.state != packetResolved && oldest.departure.SentAt > lostUntil {
			return
		}
		h.declareLost(h.packets.start)
	}
}

func (h *sendHistory) declareLost(number uint64) {
	if segment, isSegment := h.resolvePacket(number); isSegment {
		h.sender.SegmentLost(segment)
		if number >= h.routeStart {
			h.report.LostPacketCount++
			h.lostEnd = number + 1
		}
	}
}

// resolvePacket ends the flight of a packet, and returns its segment if one was in flight.
func (h *sendHistory) resolvePacket(number uint64) (segment transfer.Segment, isSegment bool) {
	packet := h.packets.findEntry(number)
	isSegment, packet.state = packet.state == segmentInFlight, packetResolved
	if isSegment {
		h.segmentCount--
		if number >= h.routeStart {
			h.report.PacketCount++
		}
	}
	return packet.segment, isSegment
}

func convertMicroseconds(count uint64) time.Duration { return time.Duration(count) * time.Microsecond }
