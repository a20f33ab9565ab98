package transfer

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// segmentHeaderSize covers the transfer ID (8), chunk index (2) and segment index (1).
	segmentHeaderSize = 11
	// segmentPayloadSize divides a full chunk and its digest into 60 segments.
	segmentPayloadSize = 1093
	// MaxSegmentSize is the largest encoded segment.
	MaxSegmentSize = segmentHeaderSize + segmentPayloadSize
)

// segmentMask has one bit for each segment of a chunk.
type segmentMask uint64

func (m segmentMask) countSegments() int { return bits.OnesCount64(uint64(m)) }

// chunkLayout divides a chunk into segments. Segment 0 starts with the chunk's
// digest. A byte-scaled chunk has as many segments as its nominal size needs.
type chunkLayout struct {
	// storedSize is the number of bytes that are really sent and stored.
	storedSize, nominalSize int
}

func getChunkLayout(file *wire.FileInfo, index uint32) chunkLayout {
	storedSize := file.GetChunkLength(index)
	return chunkLayout{storedSize, int(int64(storedSize) * wire.ChunkSize / int64(file.ChunkSize))}
}

func (l chunkLayout) getFullMask() segmentMask {
	return 1<<((l.nominalSize+sha256.Size+segmentPayloadSize-1)/segmentPayloadSize) - 1
}

// locateSegment returns the bounds of a segment in the chunk's stored bytes, and its nominal size.
func (l chunkLayout) locateSegment(index uint8) (start, end, nominalSize int) {
	nominalStart := max(int(index)*segmentPayloadSize-sha256.Size, 0)
	nominalEnd := min((int(index)+1)*segmentPayloadSize-sha256.Size, l.nominalSize)
	return l.scaleOffset(nominalStart), l.scaleOffset(nominalEnd), nominalEnd - nominalStart
}

func (l chunkLayout) scaleOffset(nominalOffset int) int {
	return int(int64(nominalOffset) * int64(l.storedSize) / int64(l.nominalSize))
}

// Segment identifies a segment that was sent, until it is acknowledged or lost.
type Segment struct {
	chunk *outgoingChunk
	index uint8
}

// GetMaxSize bounds the number of bytes that AppendTo appends for any segment of the same transfer.
func (s Segment) GetMaxSize() int {
	payloadSize := segmentPayloadSize*int(s.chunk.transfer.file.ChunkSize)/wire.ChunkSize + 1
	return min(segmentHeaderSize+sha256.Size+payloadSize, MaxSegmentSize)
}

// AppendTo appends the encoded segment to buffer. It also returns the number of
// bytes that a byte-scaled transfer leaves out.
func (s Segment) AppendTo(buffer []byte) (extended []byte, elidedSize int) {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(s.chunk.transfer.id))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(s.chunk.Index))
	buffer = append(buffer, s.index)
	if s.index == 0 {
		buffer = append(buffer, s.chunk.Digest[:]...)
	}
	start, end, nominalSize := s.chunk.layout.locateSegment(s.index)
	return append(buffer, s.chunk.Data[start:end]...), nominalSize - (end - start)
}

// parsedSegment is a received segment. Its payload aliases the datagram.
type parsedSegment struct {
	transfer   wire.TransferID
	chunkIndex uint32
	index      uint8
	payload    []byte
}

func parseSegment(encoded []byte) (parsedSegment, error) {
	if len(encoded) < segmentHeaderSize {
		return parsedSegment{}, fmt.Errorf("%w: segment of %d bytes", wire.ErrMalformed, len(encoded))
	}
	return parsedSegment{
		transfer:   wire.TransferID(binary.BigEndian.Uint64(encoded)),
		chunkIndex: uint32(binary.BigEndian.Uint16(encoded[8:])),
		index:      encoded[10],
		payload:    encoded[segmentHeaderSize:],
	}, nil
}

// validateBounds checks that the segment's indexes and length exist in file.
func (s parsedSegment) validateBounds(file *wire.FileInfo) error {
	if s.chunkIndex < file.GetChunkCount() {
		layout := getChunkLayout(file, s.chunkIndex)
		start, end, _ := layout.locateSegment(s.index)
		if s.index == 0 {
			end += sha256.Size
		}
		if layout.getFullMask()&(1<<s.index) != 0 && len(s.payload) == end-start {
			return nil
		}
	}
	return fmt.Errorf("%w: segment %d of chunk %d with %d bytes in a file of %d bytes",
		wire.ErrMalformed, s.index, s.chunkIndex, len(s.payload), file.Size)
}

// LocateSegment returns the transfer and the chunk of an encoded segment, and the nominal offset in the chunk
// and the nominal size of its file data. elidedSize is that of its datagram.
func LocateSegment(encoded []byte, elidedSize int) (id wire.TransferID, chunk uint32, offset, size int, err error) {
	segment, err := parseSegment(encoded)
	offset, size = int(segment.index)*segmentPayloadSize-sha256.Size, len(segment.payload)+elidedSize
	return segment.transfer, segment.chunkIndex, max(offset, 0), size + min(offset, 0), err
}
