// Package video turns frames into fragments and parity, and back. Fragments are numbered for the
// whole session, so any route may carry any of them, and a change of route needs no keyframe.
package video

import (
	"fmt"
	"math"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

// A fragment record is the fragment's index and its symbol. A symbol is the fragment's position in the frame,
// the frame's fragment count and keyframe flag, and a part of the encoded frame. A parity record is the
// start, length and seed of a parity.Window, and the parity of the symbols in it.
const (
	// maxRecordOverhead bounds what a parity record adds to the largest part of a frame that it covers.
	maxRecordOverhead = 16
	// maxFragmentCount exceeds the fragments of wire.MaxFrameSize under an MTU of 576 bytes.
	maxFragmentCount = 1<<13 - 1
	// maxIndexDistance bounds how far from the receiver's position a fragment of the same numbering can be.
	maxIndexDistance = 2 * maxFragmentCount
	// maxSkippedIndex bounds the index to which a sender follows its receiver, so that later indexes stay valid.
	maxSkippedIndex = 1 << 41
	// seedCount keeps a seed within two bytes.
	seedCount = 1 << 14
	// legSequenceFlag, beside the codec, tells that the leg sequence ends the frame's header.
	legSequenceFlag = 1 << 7
)

// symbolHeader locates a fragment in its frame.
type symbolHeader struct {
	position, count uint64
	keyframe        bool
}

func (h symbolHeader) appendTo(buffer []byte) []byte {
	flagged := h.count << 1
	if h.keyframe {
		flagged |= 1
	}
	return packet.AppendNumbers(buffer, h.position, flagged)
}

func parseSymbol(symbol []byte) (header symbolHeader, data []byte, err error) {
	reader := packet.Reader{Rest: symbol}
	position, flagged := reader.ReadNumber(), reader.ReadBounded(maxFragmentCount<<1|1)
	if position >= flagged>>1 {
		return header, nil, fmt.Errorf("%w: video fragment %d of %d", wire.ErrMalformed, position, flagged>>1)
	}
	return symbolHeader{position, flagged >> 1, flagged&1 != 0}, reader.Rest, nil
}

// appendFrameHeader appends what precedes the payload in an encoded frame to buffer. It omits the epoch and the keyframe flag.
func appendFrameHeader(buffer []byte, frame wire.Frame) []byte {
	flaggedCodec := uint64(frame.Codec) << 1
	if frame.Repeated {
		flaggedCodec |= 1
	}
	if frame.LegSequence != 0 {
		flaggedCodec |= legSequenceFlag
	}
	buffer = packet.AppendNumbers(buffer, uint64(frame.Number), uint64(max(frame.CapturedAt.Microseconds(), 0)),
		flaggedCodec, uint64(frame.ElidedSize))
	if frame.LegSequence != 0 {
		buffer = packet.AppendNumbers(buffer, uint64(frame.LegSequence))
	}
	return buffer
}

func parseFrame(encoded []byte) (frame wire.Frame, err error) {
	reader := packet.Reader{Rest: encoded}
	frame.Number = uint32(reader.ReadBounded(math.MaxUint32))
	frame.CapturedAt = reader.ReadMicroseconds()
	flaggedCodec := reader.ReadBounded(math.MaxUint8)
	frame.Codec, frame.Repeated = wire.Codec(flaggedCodec&^legSequenceFlag>>1), flaggedCodec&1 != 0
	frame.ElidedSize = int(reader.ReadBounded(wire.MaxFrameSize))
	if flaggedCodec&legSequenceFlag != 0 {
		frame.LegSequence = uint8(reader.ReadBounded(math.MaxUint8))
	}
	frame.Payload = reader.Rest
	return frame, reader.GetError("frame header")
}
