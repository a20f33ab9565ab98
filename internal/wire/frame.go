package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

// FrameHeaderSize is the encoded size of a FrameHeader.
const FrameHeaderSize = 22

// frameHeaderMarker ends an encoded header and versions its layout.
const frameHeaderMarker = 0xe1

// FrameHeader identifies one encoded video frame. It is encoded after the
// payload, because packetizers and browsers parse the start of a frame.
type FrameHeader struct {
	Epoch Epoch
	// Number rises by 1 with each frame that an instance sends.
	Number uint32
	// CapturedAt is on the sender's monotonic clock, with microsecond resolution.
	CapturedAt time.Duration
	Keyframe   bool
}

// Frame is one encoded video frame.
type Frame struct {
	FrameHeader
	Payload []byte
	// ElidedSize has the same meaning as in Datagram.
	ElidedSize int
}

// AppendFrameHeader appends header to payload.
func AppendFrameHeader(payload []byte, header FrameHeader) []byte {
	payload = binary.BigEndian.AppendUint64(payload, uint64(header.Epoch))
	payload = binary.BigEndian.AppendUint32(payload, header.Number)
	payload = binary.BigEndian.AppendUint64(payload, uint64(header.CapturedAt.Microseconds()))
	var flags byte
	if header.Keyframe {
		flags = 1
	}
	return append(payload, flags, frameHeaderMarker)
}

// ParseFrame reverses AppendFrameHeader. The payload aliases encoded.
func ParseFrame(encoded []byte) (Frame, error) {
	payloadSize := len(encoded) - FrameHeaderSize
	if payloadSize < 0 || encoded[len(encoded)-1] != frameHeaderMarker {
		return Frame{}, fmt.Errorf("%w: no header in a frame of %d bytes", ErrMalformed, len(encoded))
	}
	header := encoded[payloadSize:]
	return Frame{Payload: encoded[:payloadSize], FrameHeader: FrameHeader{
		Epoch:      Epoch(binary.BigEndian.Uint64(header)),
		Number:     binary.BigEndian.Uint32(header[8:]),
		CapturedAt: time.Duration(binary.BigEndian.Uint64(header[12:])) * time.Microsecond,
		Keyframe:   header[20]&1 != 0,
	}}, nil
}
