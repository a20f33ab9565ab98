package history

import (
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// segmentSlotSize divides a chunk into 64 slots. Segments are longer, so each starts in its own slot.
const segmentSlotSize = wire.ChunkSize / 64

type chunkKey struct {
	transfer wire.TransferID
	chunk    uint32
}

// fileDataCounter counts the file bytes that reach each role for the first time.
// It deduplicates segments itself, because it audits the engine's count of them.
type fileDataCounter struct {
	// seen has one bit for each slot of a chunk.
	seen         map[chunkKey]uint64
	nominalBytes [wire.Role_EXPERT + 1]int64
}

func (c *fileDataCounter) countSegment(receiver wire.Role, segment []byte, elidedSize int) {
	id, chunk, offset, size, err := transfer.LocateSegment(segment, elidedSize)
	key, bit := chunkKey{id, chunk}, uint64(1)<<(offset/segmentSlotSize)
	if mask := c.seen[key]; err == nil && mask&bit == 0 {
		c.seen[key] = mask | bit
		c.nominalBytes[receiver] += int64(size)
	}
}
