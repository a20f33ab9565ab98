package dataplane

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/wire"
)

// Datagrams share allocations of sharedDatagramCount times their size.
const sharedDatagramCount = 12

// packetWriter collects the datagrams of one Poll, in one Transmission for each route.
type packetWriter struct {
	transmissions []Transmission
	// free is the unused rest of the newest allocation.
	free []byte
	// record and piece are scratch space.
	record, piece []byte
}

func (w *packetWriter) reset() {
	for _, transmission := range w.transmissions {
		clear(transmission.Datagrams)
	}
	w.transmissions = w.transmissions[:0]
}

// startRecord returns the start of a packet's last record, in memory that the next call reuses.
func (w *packetWriter) startRecord(kind packet.Kind) []byte {
	if w.record == nil {
		w.record = make([]byte, 0, wire.MaxDatagramSize)
	}
	return packet.StartLastRecord(w.record, kind)
}

func (w *packetWriter) findTransmission(key RouteKey) *Transmission {
	for i := range w.transmissions {
		if w.transmissions[i].Route == key {
			return &w.transmissions[i]
		}
	}
	return nil
}

func (w *packetWriter) ensureTransmission(key RouteKey) *Transmission {
	transmission := w.findTransmission(key)
	if transmission == nil {
		w.transmissions = slices.Grow(w.transmissions, 1)[:len(w.transmissions)+1]
		transmission = &w.transmissions[len(w.transmissions)-1]
		*transmission = Transmission{Route: key, Datagrams: transmission.Datagrams[:0]}
	}
	return transmission
}

func (w *packetWriter) addDatagram(key RouteKey, datagram wire.Datagram) {
	transmission := w.ensureTransmission(key)
	transmission.Datagrams = append(transmission.Datagrams, datagram)
}

// packetContent is what follows the headers of one datagram. Each part may be empty.
type packetContent struct {
	control, feedback, record []byte
	elidedSize                int
	// paddedSize is the size to which zeros extend the datagram.
	paddedSize int
	payload    route.Payload
}

// getMaxSize bounds the size of the datagram, with its elided bytes.
func (c *packetContent) getMaxSize() int {
	return max(packet.MaxHeaderSize-1+len(c.control)+len(c.feedback)+len(c.record)+c.elidedSize, c.paddedSize)
}

// writePacket adds one datagram to the output.
func (p *Plane) writePacket(via *route.Route, mode packet.Mode, content packetContent) {
	if size := content.getMaxSize() - content.elidedSize; p.config.AllocateDatagram != nil {
		p.writer.free = p.config.AllocateDatagram(size)
	} else if cap(p.writer.free) < size {
		p.writer.free = make([]byte, 0, sharedDatagramCount*size)
	}
	header := via.BuildHeader(p.now, mode)
	header.IsSearching = mode == packet.Probe && p.routes.IsSearching(p.now)
	bytes := header.AppendTo(wire.AppendDatagramHeader(p.writer.free, p.epoch, content.control))
	bytes = append(append(bytes, content.feedback...), content.record...)
	size := max(len(bytes), content.paddedSize)
	// Reused memory holds the datagrams of other sessions.
	clear(bytes[len(bytes):size])
	p.writer.free = bytes[size:size]
	p.writer.addDatagram(via.Key, wire.Datagram{Bytes: bytes[:size:size], ElidedSize: content.elidedSize})
	sentBytes := via.GetSentBytes()
	via.AddSentPacket(p.now, header.Mode, size+content.elidedSize, content.payload)
	isBulk := content.paddedSize > 0 ||
		slices.Contains([]packet.Kind{packet.KindFragment, packet.KindParity, packet.KindStreamFragment, packet.KindSegment},
			content.payload.Kind)
	isBulk = isBulk && (content.payload.Kind != packet.KindStreamFragment || !p.tracks.sentByIndex[content.payload.Track].SendsContinuousThumbnails())
	if !isBulk && via == p.routes.GetBest() {
		p.priorityRate.setTotal(p.now, p.priorityRate.total+via.GetSentBytes()-sentBytes)
	}
}

// sendRecord sends a record from startRecord. The first of a burst takes the route's feedback along.
func (p *Plane) sendRecord(
	via *route.Route,
	mode packet.Mode,
	record []byte,
	elidedSize int,
	payload route.Payload,
) {
	content := packetContent{record: record, elidedSize: elidedSize, payload: payload}
	if p.writer.findTransmission(via.Key) == nil {
		p.attachFeedback(via, &content)
	}
	if content.getMaxSize() <= via.GetMaxSize() {
		p.writePacket(via, mode, content)
		return
	}
	// The record is larger than any datagram, or was cut before the route's MTU fell.
	count := (len(record)+elidedSize)/(via.GetMaxSize()-packet.MaxHeaderSize-packet.PieceOverhead) + 1
	for index := range count {
		size, elidedPart := len(record)/(count-index), elidedSize/(count-index)
		p.writer.piece = append(packet.StartPiece(p.writer.piece[:0], index, count), record[:size]...)
		payload.IsPartial = index < count-1
		piece := packetContent{record: p.writer.piece, elidedSize: elidedPart, payload: payload}
		p.writePacket(via, min(mode, selectMode(payload.IsPartial)), piece)
		record, elidedSize = record[size:], elidedSize-elidedPart
	}
}
