// Package packet defines the data plane's wire format. A packet is a Header and a list of records.
// Each record has a kind byte, a length and a body; the last one may omit its length.
package packet

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// MaxHeaderSize bounds a datagram's header without a control, the Header, and the kind of one record.
	MaxHeaderSize = 16
	// UplinkIndexCount bounds Header.UplinkIndex.
	UplinkIndexCount = 8
	// timeUnit is the resolution of times in reports. Intervals up to 32 ms then take one byte.
	timeUnit = 250 * time.Microsecond
	// maxValue bounds every number in a packet, so that sums and conversions to durations cannot overflow.
	maxValue = 1 << 42
)

// Mode states how the receiver answers a packet.
type Mode uint8

// Modes, in order of urgency.
const (
	// Unreported packets have no sequence number.
	Unreported Mode = iota
	ReportLater
	ReportNow
	// Probe is answered at once, with a control and the reports of all routes in use.
	Probe
)

// Header starts a packet.
type Header struct {
	Mode Mode
	// IsSearching marks the probes of a peer that hears nothing, which it sends on all routes at once.
	IsSearching bool
	// Cost is that of the sender's uplink, and UplinkIndex tells it from the sender's others.
	Cost        wire.UplinkCost
	UplinkIndex uint8
	// Route is the sender's ID of the route, within the path.
	Route uint32
	// Sequence counts the reported packets of the route, from 0.
	Sequence uint64
}

// AppendTo appends the encoded header to buffer.
func (h Header) AppendTo(buffer []byte) []byte {
	value := uint64(h.Route)<<8 | uint64(h.UplinkIndex)<<5 | uint64(h.Cost)<<2 | uint64(h.Mode)
	if h.IsSearching {
		value |= 1 << 4
	}
	buffer = binary.AppendUvarint(buffer, value)
	if h.Mode == Unreported {
		return buffer
	}
	return binary.AppendUvarint(buffer, h.Sequence)
}

// ParseHeader splits a packet into its header and its records.
func ParseHeader(packet []byte) (header Header, records []byte, err error) {
	reader := Reader{Rest: packet}
	value := reader.ReadNumber()
	header = Header{Mode: Mode(value & 3), Cost: wire.UplinkCost(value >> 2 & 3), Route: uint32(value >> 8)}
	header.IsSearching, header.UplinkIndex = value>>4&1 != 0, uint8(value>>5%UplinkIndexCount)
	if header.Mode != Unreported {
		header.Sequence = reader.ReadNumber()
	}
	return header, reader.Rest, reader.GetError("packet header")
}

// Kind is the type of a record.
type Kind uint8

// Record kinds.
const (
	// KindReport is a Report.
	KindReport Kind = iota + 1
	// KindPadding fills an MTU probe.
	KindPadding
	// KindPiece is a part of a record that exceeds the route's MTU: a byte with the part's index
	// and count, then its bytes. The parts have consecutive sequence numbers.
	KindPiece
	// KindAudio is a capture time in microseconds and an Opus packet, for a peer without wire.FeatureSpeechRepair.
	KindAudio
	// KindStatus is a Status.
	KindStatus
	// KindQuery is the file sender's wait reason, then the 8-byte IDs of the transfers whose inventory it needs.
	KindQuery
	// KindInventories is a list of transfer.Inventory, each behind its length.
	KindInventories
	// KindMessage is a record of package message.
	KindMessage
	// KindFragment and KindParity belong to package video.
	KindFragment
	KindParity
	// KindSegment is a segment of package transfer.
	KindSegment
	// KindSpeech and KindSpeechStatus belong to package speech.
	KindSpeech
	KindSpeechStatus
	// KindStreamFragment is a StreamID other than the zero value, then a KindFragment body of that stream.
	KindStreamFragment
	// KindStreamParity is the same for a KindParity body. It follows a subscription to the track.
	KindStreamParity

	// lastRecordFlag marks a record that extends to the end of the packet.
	lastRecordFlag = 0x80
)

// IsFenced reports whether a record is valid only under the current epoch. The others are fenced by their path.
func (k Kind) IsFenced() bool { return k >= KindStatus && k != KindSpeech && k != KindSpeechStatus }

// IsFeedback reports whether a record may travel in a packet without a sequence number.
func (k Kind) IsFeedback() bool { return k == KindReport || k == KindStatus || k == KindSpeechStatus }

// IsAudio reports whether a record carries audio packets.
func (k Kind) IsAudio() bool { return k == KindAudio || k == KindSpeech }

// AppendRecord appends a record that others may follow.
func AppendRecord(buffer []byte, kind Kind, body []byte) []byte {
	return append(binary.AppendUvarint(append(buffer, byte(kind)), uint64(len(body))), body...)
}

// StartLastRecord appends the start of a record whose body is the rest of the packet.
func StartLastRecord(buffer []byte, kind Kind) []byte {
	return append(buffer, byte(kind)|lastRecordFlag)
}

// ParseRecord splits off the first of records, which must not be empty. The results alias records.
func ParseRecord(records []byte) (kind Kind, body, rest []byte, err error) {
	kind = Kind(records[0] &^ lastRecordFlag)
	if records[0]&lastRecordFlag != 0 {
		return kind, records[1:], nil, nil
	}
	reader := Reader{Rest: records[1:]}
	body = reader.ReadBytes()
	return kind, body, reader.Rest, reader.GetError("record")
}

// Reader parses a body. After invalid input, its methods return zero values.
type Reader struct {
	Rest      []byte
	isInvalid bool
}

// ReadNumber returns the next uvarint.
func (r *Reader) ReadNumber() uint64 { return r.ReadBounded(maxValue) }

// ReadBounded returns the next uvarint, which is invalid above limit.
func (r *Reader) ReadBounded(limit uint64) uint64 {
	value, length := binary.Uvarint(r.Rest)
	if length <= 0 || value > limit {
		r.Rest, r.isInvalid = nil, true
		return 0
	}
	r.Rest = r.Rest[length:]
	return value
}

// ReadMicroseconds returns the next uvarint as a duration.
func (r *Reader) ReadMicroseconds() time.Duration {
	return time.Duration(r.ReadBounded(maxValue<<10)) * time.Microsecond
}

// ReadBytes returns the bytes behind the next length.
func (r *Reader) ReadBytes() []byte {
	length := r.ReadNumber()
	if length > uint64(len(r.Rest)) {
		r.Rest, r.isInvalid = nil, true
		return nil
	}
	bytes := r.Rest[:length]
	r.Rest = r.Rest[length:]
	return bytes
}

// GetError returns an error that wraps wire.ErrMalformed and names subject, if any read has failed.
func (r *Reader) GetError(subject string) error {
	if r.isInvalid {
		return fmt.Errorf("%w: %s is truncated or has a value out of range", wire.ErrMalformed, subject)
	}
	return nil
}

// AppendNumbers appends each of values as a uvarint.
func AppendNumbers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}
