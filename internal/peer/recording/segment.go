// Package recording defines what an SFU and a device exchange about the recording of a call: the format of a
// segment, and the SFU's status message. It has no I/O. docs/recording.md specifies both.
package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// MIMEType marks an uploaded file as a segment. The SFU adds it to the recording, and neither lists nor forwards it.
	MIMEType = "application/vnd.galewright.recording-segment"
	// Magic begins each segment, and its records follow.
	Magic = "GWR1"
	// MaxSegmentSize is in bytes. An assembly ignores a larger segment.
	MaxSegmentSize = 16 << 20
	// RecordHeaderSize covers, in big-endian order: kind (1 byte), flags (1), codec (1), track (4), time in microseconds (8), payload size (4).
	RecordHeaderSize = 19
	instanceSize     = 8
)

const (
	// MaxFrameGap is the longest time between two frames that leaves no hole, unless three frame intervals are longer.
	MaxFrameGap = 500 * time.Millisecond
	// ClockTolerance is the greatest difference between two estimates of one [Source.ClockOrigin]. More is a step of the clock.
	ClockTolerance = 2 * time.Second
)

// ErrInvalidSegment reports a segment that is truncated or has another format.
var ErrInvalidSegment = errors.New("recording: invalid segment")

// Kind is the type of a [Record]. A reader ignores those that it does not know.
type Kind uint8

// Values of [Record.Kind].
const (
	// KindSource is the first record of a segment, and applies to all records up to the next one. See [Source].
	KindSource Kind = iota + 1
	// KindFrame is a frame of the main encoding of Track. In an uploaded segment, each track's first one is a keyframe.
	KindFrame
	// KindSpeech is an Opus packet.
	KindSpeech
	// KindPause and KindMute state that the video is paused, or the source muted, from Time until the time in the payload. See [BuildSpan].
	KindPause
	KindMute
	// KindEvent has JSON that only an SFU writes.
	KindEvent
)

// Flags describe a record of KindFrame, or the experts' pause.
type Flags uint8

// Bits of [Record.Flags].
const (
	FlagKeyframe Flags = 1 << iota
	// FlagFollowsGap marks a frame before which pictures are missing, although the frames that it refers to are not.
	FlagFollowsGap
	// FlagUnfinished marks a part of the experts' pause whose end the SFU has not seen.
	FlagUnfinished
	// FlagInherited marks the first part of the experts' pause if the SFU has found it running at its takeover.
	FlagInherited
)

// Record is one element of a segment.
type Record struct {
	Kind  Kind
	Flags Flags
	Codec wire.Codec
	Track wire.TrackID
	// Time is on the clock of the source's wire.FrameHeader.CapturedAt. It rises within each track, and within the speech.
	Time    time.Duration
	Payload []byte
}

// AppendRecord adds record to segment, which may be empty.
func AppendRecord(segment []byte, record Record) []byte {
	if len(segment) == 0 {
		segment = append(segment, Magic...)
	}
	segment = append(segment, byte(record.Kind), byte(record.Flags), byte(record.Codec))
	segment = binary.BigEndian.AppendUint32(segment, uint32(record.Track))
	segment = binary.BigEndian.AppendUint64(segment, uint64(record.Time.Microseconds()))
	segment = binary.BigEndian.AppendUint32(segment, uint32(len(record.Payload)))
	return append(segment, record.Payload...)
}

// ParseSegment returns the records, whose payloads share the memory of segment. With an error, it returns those before the fault.
func ParseSegment(segment []byte) (records []Record, err error) {
	if len(segment) < len(Magic) || string(segment[:len(Magic)]) != Magic {
		return nil, fmt.Errorf("%w: it does not begin with %q", ErrInvalidSegment, Magic)
	}
	record, rest, isValid := CutRecord(segment)
	for ; isValid; record, rest, isValid = CutRecord(rest) {
		records = append(records, record)
	}
	if len(rest) > 0 {
		return records, fmt.Errorf("%w: record %d is truncated", ErrInvalidSegment, len(records))
	}
	return records, nil
}

// CutRecord returns the first record of a segment, or of an earlier result's rest. isValid is false at the end, and for a truncated record, which is then rest.
func CutRecord(encoded []byte) (record Record, rest []byte, isValid bool) {
	// The concatenation of segments is a segment.
	for rest = encoded; bytes.HasPrefix(rest, []byte(Magic)); {
		rest = rest[len(Magic):]
	}
	if len(rest) < RecordHeaderSize || uint64(binary.BigEndian.Uint32(rest[15:])) > uint64(len(rest)-RecordHeaderSize) {
		return record, rest, false
	}
	end := RecordHeaderSize + int(binary.BigEndian.Uint32(rest[15:]))
	return Record{
		Kind: Kind(rest[0]), Flags: Flags(rest[1]), Codec: wire.Codec(rest[2]), Track: wire.TrackID(binary.BigEndian.Uint32(rest[3:])),
		Time: decodeTime(rest[7:]), Payload: rest[RecordHeaderSize:end:end],
	}, rest[end:], true
}

func decodeTime(encoded []byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint64(encoded)) * time.Microsecond
}

// Source identifies the clock and the author of records.
type Source struct {
	// Instance is the wire.Instance.Id of the device's program, as in [Status].
	Instance uint64
	// ClockOrigin is the Unix time at which the instance's clock read 0. A device takes it from [Status], or else from its wall clock.
	ClockOrigin time.Duration
	// ParticipantID is ignored in an uploaded segment, whose sender is known.
	ParticipantID string
}

// BuildRecord returns the record of KindSource: its time is ClockOrigin, and its payload Instance (8 bytes) and ParticipantID.
func (s Source) BuildRecord() Record {
	return Record{Kind: KindSource, Time: s.ClockOrigin, Payload: append(binary.BigEndian.AppendUint64(nil, s.Instance), s.ParticipantID...)}
}

// ParseSource reverses [Source.BuildRecord].
func ParseSource(record Record) (source Source, isValid bool) {
	if record.Kind != KindSource || len(record.Payload) < instanceSize {
		return Source{}, false
	}
	return Source{binary.BigEndian.Uint64(record.Payload), record.Time, string(record.Payload[instanceSize:])}, true
}

// BuildSpan returns a record of KindPause or KindMute. Its payload is end, in microseconds (8 bytes). A long pause may have several.
func BuildSpan(kind Kind, start, end time.Duration) Record {
	return Record{Kind: kind, Time: start, Payload: binary.BigEndian.AppendUint64(nil, uint64(end.Microseconds()))}
}

// GetSpanEnd returns the end of a record from [BuildSpan].
func (r Record) GetSpanEnd() time.Duration {
	if len(r.Payload) < 8 {
		return r.Time
	}
	return decodeTime(r.Payload)
}
