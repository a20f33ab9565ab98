package acceptance

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// datagram is a parsed message between the peers.
type datagram struct {
	encoded []byte
	epoch   uint64
	// control is nil if the header has none.
	control *wire.Control
	// records holds the last body of each kind.
	records map[packet.Kind][]byte
}

// arrival is a datagram between the transport and the client.
type arrival struct {
	datagram
	path *pathTap
}

func parseDatagram(encoded []byte) (datagram, error) {
	parsed := datagram{encoded: slices.Clone(encoded), records: map[packet.Kind][]byte{}}
	epoch, control, records, err := wire.ParseDatagram(parsed.encoded)
	parsed.epoch = uint64(epoch)
	if err == nil && len(control) > 0 {
		parsed.control = new(wire.Control)
		err = parsed.control.UnmarshalVT(control)
	}
	if err == nil {
		_, records, err = packet.ParseHeader(records)
	}
	for err == nil && len(records) > 0 {
		var kind packet.Kind
		var body []byte
		kind, body, records, err = packet.ParseRecord(records)
		parsed.records[kind] = body
	}
	return parsed, err
}

// encodeControl returns a datagram without a packet.
func encodeControl(epoch uint64, control *wire.Control) []byte {
	encoded, _ := control.MarshalVT() // Marshaling into a new buffer cannot fail.
	return wire.AppendDatagramHeader(nil, wire.Epoch(epoch), encoded)
}

// findRecord returns the body of a record of kind, or its start if the record is split into pieces.
func (d datagram) findRecord(kind packet.Kind) []byte {
	if piece := d.records[packet.KindPiece]; len(piece) > 1 && piece[0]>>4 == 0 {
		if splitKind, start, _, _ := packet.ParseRecord(piece[1:]); splitKind == kind {
			return start
		}
	}
	return d.records[kind]
}

func (d datagram) hasVideo() bool {
	return d.findRecord(packet.KindFragment) != nil || d.findRecord(packet.KindParity) != nil
}
func (d datagram) hasAudio() bool {
	return d.findRecord(packet.KindAudio) != nil || d.findRecord(packet.KindSpeech) != nil
}
func (d datagram) hasMessage() bool { return d.findRecord(packet.KindMessage) != nil }
func (d datagram) hasSegment() bool { return d.findRecord(packet.KindSegment) != nil }

// hasKeyframe reads a fragment record: index, position, and the fragment count with the keyframe flag.
func (d datagram) hasKeyframe() bool {
	reader := packet.Reader{Rest: d.findRecord(packet.KindFragment)}
	reader.ReadNumber()
	reader.ReadNumber()
	return reader.ReadNumber()&1 != 0
}

func (d datagram) requestsKeyframe() bool {
	status, err := packet.ParseStatus(d.findRecord(packet.KindStatus))
	return err == nil && status.NeedsKeyframe
}
