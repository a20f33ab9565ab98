package history

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/galewright/galewright/internal/wire"
)

// segmentHeaderSize covers a file segment's transfer ID (8 bytes), chunk index (2)
// and segment index (1), which follow a varint packet number. Segment 0 continues with
// the chunk's digest. The recorder parses and deduplicates segments itself, because
// it audits the engine's count of them.
const segmentHeaderSize = 11

type chunkKey struct {
	transfer wire.TransferID
	chunk    uint16
}

type segment struct {
	chunkKey
	index        uint8
	nominalBytes int
}

func parseSegment(body []byte, elidedSize int) (parsed segment, isValid bool) {
	_, numberLength := binary.Uvarint(body)
	if numberLength <= 0 || len(body) < numberLength+segmentHeaderSize {
		return segment{}, false
	}
	body = body[numberLength:]
	parsed = segment{
		chunkKey:     chunkKey{wire.TransferID(binary.BigEndian.Uint64(body)), binary.BigEndian.Uint16(body[8:])},
		index:        body[10],
		nominalBytes: len(body) - segmentHeaderSize + elidedSize,
	}
	if parsed.index == 0 {
		parsed.nominalBytes -= sha256.Size
	}
	return parsed, true
}

// fileDataCounter counts the file bytes that reach each role for the first time.
type fileDataCounter struct {
	// seen has one bit for each segment of a chunk.
	seen         map[chunkKey]uint64
	nominalBytes [wire.Role_EXPERT + 1]int64
}

func (c *fileDataCounter) countSegment(receiver wire.Role, received segment) {
	if mask, bit := c.seen[received.chunkKey], uint64(1)<<received.index; mask&bit == 0 {
		c.seen[received.chunkKey] = mask | bit
		c.nominalBytes[receiver] += int64(received.nominalBytes)
	}
}
