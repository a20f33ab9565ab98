package dataplane

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// DatagramReceived handles the body of a KindSegment or KindFeedback datagram
// of the current epoch. An error wraps wire.ErrMalformed.
func (p *Plane) DatagramReceived(now time.Duration, path wire.PathID, kind wire.DatagramKind, body []byte) error {
	if kind == wire.KindSegment {
		return p.segmentReceived(now, path, body)
	}
	p.received.clearFields()
	feedback := Feedback{Acknowledgement: &p.received}
	if err := feedback.UnmarshalVT(body); err != nil {
		return fmt.Errorf("%w: feedback: %w", wire.ErrMalformed, err)
	}
	for _, inventory := range feedback.Inventories {
		if err := p.transfers.Sender.InventoryReceived(inventory); err != nil {
			return err
		}
	}
	if feedback.Ping != nil {
		if err := p.pingReceived(now, path, feedback.Ping); err != nil {
			return err
		}
	}
	return p.acknowledgementReceived(now, path, &p.received)
}

// VideoArrived records an arrival of the current epoch for the next feedback.
func (p *Plane) VideoArrived(now time.Duration, path wire.PathID, arrival transport.VideoArrival) {
	p.acknowledger.frameArrived(now, path, arrival)
}

// ProbeAnswered reports the answer to a probe on path. If frames were being
// skipped because that path seemed dead, they resume at once.
func (p *Plane) ProbeAnswered(now time.Duration, path wire.PathID) {
	if path == p.path {
		p.allocator.ProbeAnswered(now)
	}
}

func (p *Plane) segmentReceived(now time.Duration, path wire.PathID, body []byte) error {
	number, length := binary.Uvarint(body)
	if length <= 0 || number >= maxWireValue {
		return fmt.Errorf("%w: invalid packet number in a segment of %d bytes", wire.ErrMalformed, len(body))
	}
	p.inventoryPath = path
	accepted, err := p.transfers.Receiver.SegmentReceived(now, path, body[length:])
	if accepted {
		p.acknowledger.packetArrived(now, path, number)
		p.receiveGoodput.setTotal(now, p.transfers.Receiver.GetUniqueBytes())
	}
	return err
}

func (p *Plane) pingReceived(now time.Duration, path wire.PathID, ping *Ping) error {
	if ping.PacketNumber >= maxWireValue {
		return fmt.Errorf("%w: ping with packet_number %d", wire.ErrMalformed, ping.PacketNumber)
	}
	p.inventoryPath = path
	p.acknowledger.pingArrived(now, path, ping.PacketNumber)
	p.transfers.Receiver.SetSenderWaitReason(wire.Reason(ping.WaitReason))
	for _, id := range ping.Queries {
		p.transfers.Receiver.QueryReceived(wire.TransferID(id))
	}
	return nil
}

// acknowledgementReceived changes nothing if message is empty.
func (p *Plane) acknowledgementReceived(now time.Duration, path wire.PathID, message *Acknowledgement) error {
	if err := p.sent.validateAcknowledgement(message); err != nil {
		return err
	}
	report := p.sent.applyAcknowledgement(now, path, message)
	if path == p.path {
		p.allocator.ReportReceived(now, report)
	}
	p.sendGoodput.setTotal(now, p.transfers.Sender.GetUniqueBytes())
	return nil
}
