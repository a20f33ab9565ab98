package dataplane

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/engine/bandwidth"
	"github.com/galewright/galewright/internal/engine/transfer"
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

// ledger remembers what was sent under one epoch until it is acknowledged or lost.
type ledger struct {
	sender  *transfer.Sender
	packets history[sentPacket]
	frames  history[bandwidth.Departure]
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

func newLedger(sender *transfer.Sender) ledger {
	return ledger{sender: sender, reorderWindow: minReorderWindow}
}

// routeChanged keeps everything sent so far out of later reports.
func (l *ledger) routeChanged() {
	l.routeStart, l.frames.start = l.packets.end, l.frames.end
}

func (l *ledger) addFrame(number uint32, departure bandwidth.Departure) {
	if uint64(number) != l.frames.end {
		l.frames.start, l.frames.end = uint64(number), uint64(number)
	}
	if l.frames.getLength() == maxFrameCount {
		l.frames.dropOldest()
	}
	l.frames.pushEntry(departure)
}

// addPacket records the packet with the number packets.end.
func (l *ledger) addPacket(packet sentPacket) {
	if l.packets.getLength() == maxInFlightCount {
		l.declareLost(l.packets.start)
		l.packets.dropOldest()
	}
	if packet.state == segmentInFlight {
		l.segmentCount++
	}
	l.packets.pushEntry(packet)
}

// applyAcknowledgement resolves packets and returns what the message says about
// the current route. The report is valid until the next call.
func (l *ledger) applyAcknowledgement(now time.Duration, path wire.PathID, message *Acknowledgement) bandwidth.Report {
	l.report = bandwidth.Report{SentAt: convertMicroseconds(message.SentAtUs), Samples: l.report.Samples[:0]}
	if message.SentAtUs < l.newestSentAtUs {
		return l.report
	}
	l.newestSentAtUs = message.SentAtUs
	l.report.LostPacketCount = int(message.LostVideoPacketCount)
	l.report.PacketCount = max(int(message.VideoPacketCount), l.report.LostPacketCount)
	l.collectSamples(message)
	if len(message.RunLengths) > 0 {
		l.sender.SetWindow(int(min(message.WindowSize, transfer.MaxWindowSize)))
		l.sender.SetReceiverWaitReason(wire.Reason(message.WaitReason))
		l.acknowledgeRuns(now, path, message)
		l.detectLosses(message.PacketEnd - 1)
	}
	return l.report
}

// validateAcknowledgement checks that message is well formed and covers only packets that were sent.
func (l *ledger) validateAcknowledgement(message *Acknowledgement) error {
	isValid := message.PacketEnd <= l.packets.end && message.SentAtUs < maxWireValue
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
		return fmt.Errorf("%w: acknowledgement with packet_end %d after %d packets", wire.ErrMalformed, message.PacketEnd, l.packets.end)
	}
	return nil
}

func (l *ledger) collectSamples(message *Acknowledgement) {
	addSample := func(departure bandwidth.Departure, ageUs uint64) {
		l.report.Samples = append(l.report.Samples, bandwidth.Sample{Departure: departure, ArrivedAt: l.report.SentAt - convertMicroseconds(ageUs)})
	}
	for pairs := message.PacketArrivals; len(pairs) > 0; pairs = pairs[2:] {
		if packet := l.packets.findEntry(pairs[0]); packet != nil && pairs[0] >= l.routeStart {
			addSample(packet.departure, pairs[1])
		}
	}
	for pairs := message.FrameArrivals; len(pairs) > 0; pairs = pairs[2:] {
		if departure := l.frames.findEntry(pairs[0]); departure != nil {
			addSample(*departure, pairs[1])
			l.frames.start = pairs[0] + 1
		}
	}
}

func (l *ledger) acknowledgeRuns(now time.Duration, path wire.PathID, message *Acknowledgement) {
	end := message.PacketEnd
	for i, length := range message.RunLengths {
		start := end - length
		if isReceived := i%2 == 0; isReceived {
			if start < l.lostEnd && l.lostEnd <= end {
				l.reorderWindow, l.lostEnd = min(2*l.reorderWindow, maxReorderWindow), 0
			}
			for number := max(start, l.packets.start); number < end; number++ {
				if segment, isSegment := l.resolvePacket(number); isSegment {
					l.sender.SegmentAcknowledged(now, path, segment)
				}
			}
		}
		end = start
	}
}

// detectLosses drops the oldest packets, as far as they are resolved or were
// sent a reorder window before the packet with the number newestReceived.
func (l *ledger) detectLosses(newestReceived uint64) {
	newest := l.packets.findEntry(newestReceived)
	if newest == nil {
		return
	}
	for lostUntil := newest.departure.SentAt - l.reorderWindow; l.packets.getLength() > 0; l.packets.dropOldest() {
		if oldest := l.packets.findEntry(l.packets.start); oldest.state != packetResolved && oldest.departure.SentAt > lostUntil {
			return
		}
		l.declareLost(l.packets.start)
	}
}

func (l *ledger) declareLost(number uint64) {
	if segment, isSegment := l.resolvePacket(number); isSegment {
		l.sender.SegmentLost(segment)
		if number >= l.routeStart {
			l.report.LostPacketCount++
			l.lostEnd = number + 1
		}
	}
}

// resolvePacket ends the flight of a packet, and returns its segment if one was in flight.
func (l *ledger) resolvePacket(number uint64) (segment transfer.Segment, isSegment bool) {
	packet := l.packets.findEntry(number)
	isSegment, packet.state = packet.state == segmentInFlight, packetResolved
	if isSegment {
		l.segmentCount--
		if number >= l.routeStart {
			l.report.PacketCount++
		}
	}
	return packet.segment, isSegment
}

func convertMicroseconds(count uint64) time.Duration { return time.Duration(count) * time.Microsecond }
