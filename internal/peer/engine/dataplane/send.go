package dataplane

import (
	"encoding/binary"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// pingInterval separates pings. It bounds how long files stay idle after a
	// blackout, and lets several notices of backpressure precede a stall verdict.
	pingInterval = 200 * time.Millisecond
	// maxHeaderSize bounds the kind and the epoch of a datagram.
	maxHeaderSize = 1 + binary.MaxVarintLen64
	// inventoryFramingSize is the tag and the length of one inventory in a Feedback.
	inventoryFramingSize = 3
)

// PlanFrame returns the bitrate at which to encode a captured frame, or 0 to skip it.
func (p *Plane) PlanFrame(now time.Duration, keyframe bool) wire.Bitrate {
	if !p.canSend() {
		return 0
	}
	return p.allocator.PlanFrame(now, keyframe)
}

// FrameSent records a frame of size bytes, elided ones included, on the sending path.
func (p *Plane) FrameSent(now time.Duration, header wire.FrameHeader, size int) {
	p.sent.addFrame(header.Number, p.allocator.FrameSent(now, size, header.Keyframe))
}

func (p *Plane) canSend() bool { return p.epoch != 0 && p.path != 0 }

func (p *Plane) hasSegment() bool { return p.transfers.Sender.HasSegment(p.sent.segmentCount) }

// getBurstDeadline returns when the next segments may leave, or clock.Never.
func (p *Plane) getBurstDeadline() time.Duration {
	if p.canSend() && p.hasSegment() {
		if burstAt, isOpen := p.allocator.GetBurstTime(); isOpen {
			return burstAt
		}
	}
	return clock.Never
}

func (p *Plane) sendDueBursts(now time.Duration) {
	if !p.burstScheduled {
		p.allocator.FilesWereIdle(now)
	}
	for now >= p.getBurstDeadline() {
		p.sendBurst(now)
	}
	p.burstScheduled = p.getBurstDeadline() != clock.Never
}

// sendBurst sends at least one segment. The datagrams of a burst share one allocation.
func (p *Plane) sendBurst(now time.Duration) {
	var buffer []byte
	for count := max(p.allocator.GetBurstSize(now)/transfer.MaxSegmentSize, 1); count > 0 && p.hasSegment(); count-- {
		segment := p.transfers.Sender.TakeSegment()
		if size := min(maxHeaderSize+binary.MaxVarintLen64+segment.GetMaxSize(), wire.MaxDatagramSize); cap(buffer) < size {
			buffer = make([]byte, 0, count*size)
		}
		buffer = binary.AppendUvarint(wire.AppendDatagramHeader(buffer, wire.KindSegment, p.epoch), p.sent.packets.end)
		encoded, elidedSize := segment.AppendTo(buffer)
		size := len(encoded)
		p.queueDatagram(p.path, wire.Datagram{Bytes: encoded[:size:size], ElidedSize: elidedSize})
		p.sent.addPacket(sentPacket{segmentInFlight, segment, p.allocator.DatagramSent(now, size+elidedSize)})
		buffer = encoded[size:]
	}
	p.segmentSentAt = now
}

// getPingDeadline returns when the next ping is due, or clock.Never.
func (p *Plane) getPingDeadline() time.Duration {
	waitReason, waitingSince := p.transfers.Sender.GetWaitReason()
	switch {
	case !p.canSend():
		return clock.Never
	case len(p.transfers.Sender.GetQueries()) > 0:
		return p.nextPingAt
	case p.sent.segmentCount > 0 && !p.hasSegment():
		// No later segment will reveal a loss among the last ones.
		return max(p.nextPingAt, p.segmentSentAt+p.sent.reorderWindow)
	case p.hasSegment() && p.getBurstDeadline() == clock.Never:
		return max(p.nextPingAt, p.segmentSentAt+pingInterval)
	case waitReason != wire.Reason_NO_REASON:
		return max(p.nextPingAt, waitingSince+pingInterval)
	}
	return clock.Never
}

func (p *Plane) sendPing(now time.Duration) {
	waitReason, _ := p.transfers.Sender.GetWaitReason()
	ping := Ping{PacketNumber: p.sent.packets.end, WaitReason: int32(waitReason), Queries: p.transfers.Sender.GetQueries()}
	p.sendFeedback(p.path, &Feedback{Ping: &ping})
	p.sent.addPacket(sentPacket{state: pingInFlight, departure: p.allocator.DatagramSent(now, ping.SizeVT())})
	p.nextPingAt = now + pingInterval
}

// sendInventories packs the due inventories into few datagrams.
func (p *Plane) sendInventories() {
	for inventories := p.transfers.Receiver.TakeInventories(); len(inventories) > 0; {
		count, size := 1, inventories[0].SizeVT()
		for ; count < len(inventories); count++ {
			if size += inventoryFramingSize + inventories[count].SizeVT(); size > transfer.MaxInventorySize {
				break
			}
		}
		p.sendFeedback(p.inventoryPath, &Feedback{Inventories: inventories[:count]})
		inventories = inventories[count:]
	}
}

func (p *Plane) sendFeedback(path wire.PathID, feedback *Feedback) {
	size := feedback.SizeVT()
	header := wire.AppendDatagramHeader(make([]byte, 0, maxHeaderSize+size), wire.KindFeedback, p.epoch)
	datagram := header[:len(header)+size]
	if _, err := feedback.MarshalToSizedBufferVT(datagram[len(header):]); err != nil {
		panic(err) // Generated code fails only for field types that Feedback does not have.
	}
	p.queueDatagram(path, wire.Datagram{Bytes: datagram})
}

// queueDatagram adds datagram to the output of the current Poll.
func (p *Plane) queueDatagram(path wire.PathID, datagram wire.Datagram) {
	if count := len(p.transmissions); count == 0 || p.transmissions[count-1].Path != path {
		p.transmissions = append(p.transmissions, Transmission{Path: path})
	}
	last := &p.transmissions[len(p.transmissions)-1]
	p.datagrams = append(p.datagrams, datagram)
	last.Datagrams = p.datagrams[len(p.datagrams)-len(last.Datagrams)-1:]
}
