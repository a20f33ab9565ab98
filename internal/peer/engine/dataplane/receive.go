package dataplane

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/wire"
)

// incomingPacket is the context of the records of one packet.
type incomingPacket struct {
	header packet.Header
	via    *route.Route
	// arrivals is nil if the packet has no sequence number.
	arrivals       *route.Arrivals
	isCurrentEpoch bool
	// isRejected is true if payload was not accepted. isIncomplete is true if an earlier piece of it is missing.
	isRejected, isIncomplete bool
}

// HandlePacket handles a datagram without its header, and retains its bytes. Of another epoch,
// only reports, probes and audio count. An error wraps wire.ErrMalformed.
func (p *Plane) HandlePacket(now time.Duration, key RouteKey, received wire.Datagram, isCurrentEpoch bool) error {
	p.now = now
	header, records, err := packet.ParseHeader(received.Bytes)
	incoming := incomingPacket{header: header, via: p.routes.FindRoute(key), isCurrentEpoch: isCurrentEpoch}
	if err != nil || incoming.via == nil {
		return err
	}
	if header.Mode != packet.Unreported {
		incoming.arrivals = p.routes.GetArrivals(incoming.via, header)
		if incoming.arrivals.Contains(header.Sequence) {
			return p.handleDuplicate(&incoming, records)
		}
		p.routes.HandleSequence(now, incoming.arrivals, header)
	}
	if err := p.handleRecords(&incoming, records); err != nil {
		return err
	}
	if isCurrentEpoch && !p.feedback.isEpochShared {
		p.handleSharedEpoch(incoming.via)
	}
	isRecorded := incoming.arrivals != nil && !incoming.isIncomplete
	if isRecorded {
		incoming.arrivals.AddPacket(now-received.Age, header, incoming.isRejected)
	}
	p.routes.HandlePacket(now, incoming.via, header, len(received.Bytes)+received.ElidedSize)
	if isRecorded && header.Mode == packet.Probe && p.routes.AcceptProbe(now, incoming.arrivals) &&
		!slices.Contains(p.feedback.probedRoutes, incoming.via) {
		p.feedback.probedRoutes = append(p.feedback.probedRoutes, incoming.via)
	}
	return nil
}

// handleDuplicate takes the reliable payload of a packet whose number has arrived before. If the earlier
// packet had that number by mistake, the report acknowledges this payload, and nothing would resend it.
func (p *Plane) handleDuplicate(incoming *incomingPacket, records []byte) error {
	for len(records) > 0 && incoming.isCurrentEpoch {
		kind, body, rest, err := packet.ParseRecord(records)
		if err == nil && (kind == packet.KindMessage || kind == packet.KindFragment || kind == packet.KindSegment) {
			err = p.handleRecord(incoming, kind, body)
		}
		if records = rest; err != nil {
			return err
		}
	}
	return nil
}

func (p *Plane) handleRecords(incoming *incomingPacket, records []byte) error {
	for isLast := false; len(records) > 0; {
		kind, body, rest, err := packet.ParseRecord(records)
		switch {
		case err != nil:
		case incoming.arrivals == nil && !kind.IsFeedback():
			err = fmt.Errorf("%w: record of kind %d without a sequence number", wire.ErrMalformed, kind)
		case kind == packet.KindPiece && isLast:
			err = fmt.Errorf("%w: piece inside a joined record", wire.ErrMalformed)
		case kind == packet.KindPiece:
			rest, _, isLast = incoming.arrivals.Joiner.AddPiece(incoming.header.Sequence, body, 0)
			incoming.isIncomplete = isLast && rest == nil
		case !kind.IsFenced() || incoming.isCurrentEpoch:
			err = p.handleRecord(incoming, kind, body)
		case kind != packet.KindStatus:
			incoming.isRejected = true
		}
		if err != nil {
			return err
		}
		records = rest
	}
	return nil
}

func (p *Plane) handleRecord(incoming *incomingPacket, kind packet.Kind, body []byte) error {
	isBulk := kind >= packet.KindFragment && kind.IsFenced()
	if isBulk || kind.IsAudio() {
		p.routes.HandlePayload(p.now, incoming.arrivals)
	}
	p.feedback.needsStatus = p.feedback.needsStatus || isBulk || kind == packet.KindQuery
	if kind == packet.KindFragment || kind == packet.KindStreamFragment {
		incoming.via.HandleVideo(p.now)
	}
	path := incoming.via.Key.Path
	switch kind {
	case packet.KindPadding:
		return nil
	case packet.KindReport:
		return p.handleReport(incoming.via, body)
	case packet.KindAudio, packet.KindSpeech, packet.KindSpeechStatus:
		return p.handleSpeechRecord(kind, body)
	case packet.KindStatus:
		return p.handleStatus(body)
	case packet.KindQuery:
		return p.handleQuery(body)
	case packet.KindInventories:
		return p.handleInventories(body)
	case packet.KindMessage:
		return p.messages.RecordReceived(body)
	case packet.KindFragment, packet.KindParity:
		return p.handleVideoRecord(path, p.tracks.received[0], kind == packet.KindParity, body)
	case packet.KindStreamFragment, packet.KindStreamParity:
		return p.handleStreamRecord(path, kind, body)
	case packet.KindSegment:
		isAccepted, err := p.transfers.Receiver.HandleSegment(p.now, path, body)
		incoming.isRejected = !isAccepted
		p.receiveGoodput.setTotal(p.now, p.transfers.Receiver.GetUniqueBytes())
		return err
	default:
		return fmt.Errorf("%w: record of kind %d", wire.ErrMalformed, kind)
	}
}

func (p *Plane) handleReport(via *route.Route, body []byte) error {
	if err := p.report.Parse(body); err != nil {
		return err
	}
	err := p.routes.HandleReport(p.now, via, &p.report)
	p.sendGoodput.setTotal(p.now, p.transfers.Sender.GetUniqueBytes())
	return err
}
