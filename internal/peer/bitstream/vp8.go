package bitstream

import "encoding/binary"

// Layout of a VP8 frame (RFC 6386, section 9).
const (
	vp8TagSize           = 3
	vp8PartitionSizeSize = 3
	// vp8EmptyPartitionSize bounds what flushing the boolean encoder writes to a partition without tokens.
	vp8EmptyPartitionSize = 2
)

// vp8HeaderReader is the boolean decoder of section 7, for the header's fields, which all have the probability 1/2.
type vp8HeaderReader struct {
	bitReader
	width, value int
}

func (r *vp8HeaderReader) readLiteral(bitCount int) (literal int) {
	for range bitCount {
		split := 1 + (r.width-1)/2
		if literal <<= 1; r.value >= split {
			literal, r.width, r.value = literal|1, r.width-split, r.value-split
		} else {
			r.width = split
		}
		for r.width < 128 {
			r.width, r.value = r.width<<1, r.value<<1|r.readBits(1)
		}
	}
	return literal
}

// skipOptional skips count fields that each have a flag and, if that is set, bitCount bits.
func (r *vp8HeaderReader) skipOptional(count, bitCount int) {
	for range count {
		r.readLiteral(r.readLiteral(1) * bitCount)
	}
}

// skipSegmentation reads update_segmentation of section 19.2.
func (r *vp8HeaderReader) skipSegmentation() {
	updatesMap, updatesData := r.readLiteral(1), r.readLiteral(1)
	if updatesData == 1 {
		r.readLiteral(1)
		r.skipOptional(4, 8)
		r.skipOptional(4, 7)
	}
	r.skipOptional(3*updatesMap, 8)
}

// summarizeVP8 returns false unless payload has the header of a VP8 frame. A predicted frame
// without tokens counts as empty: motion vectors alone reproduce no camera's moving picture.
func summarizeVP8(payload []byte) (summary frameSummary, isKnown bool) {
	if len(payload) <= vp8TagSize {
		return summary, false
	}
	tag, start := binary.LittleEndian.Uint32(payload)&0xffffff, vp8TagSize
	if summary.isIntra = tag&1 == 0; summary.isIntra {
		start = vp8HeaderSize
	}
	end := start + int(tag>>5)
	if end > len(payload) || summary.isIntra && !isVP8Keyframe(payload) {
		return summary, false
	}
	reader := vp8HeaderReader{bitReader: bitReader{data: payload[start:end]}, width: 255}
	if reader.value = reader.readBits(8); summary.isIntra {
		reader.readLiteral(2) // The color space and the clamping type.
	}
	if reader.readLiteral(1) == 1 {
		reader.skipSegmentation()
	}
	reader.readLiteral(10) // The loop filter's type, level and sharpness.
	if hasFilterDeltas := reader.readLiteral(1) == 1; hasFilterDeltas && reader.readLiteral(1) == 1 {
		reader.skipOptional(8, 7)
	}
	partitionCount := 1 << reader.readLiteral(2)
	summary.quantizer, summary.data = reader.readLiteral(7), payload[end:]
	tokenSize := len(summary.data) - (partitionCount-1)*vp8PartitionSizeSize
	summary.isEmpty = !summary.isIntra && tokenSize <= partitionCount*vp8EmptyPartitionSize
	return summary, reader.err == nil
}
