package native

import "sync"

// arenaBlock holds the largest burst of a route.
type arenaBlock [64 << 10]byte

// arenaBlocks is shared by all sessions, so that the few blocks in use stay in the CPU's cache.
var arenaBlocks = sync.Pool{New: func() any { return new(arenaBlock) }}

// datagramArena lends memory to the datagrams that wait for a transport. The zero value is usable.
type datagramArena struct {
	blocks []*arenaBlock
	// free is the unused rest of the newest block.
	free []byte
}

// allocate returns an empty slice with the capacity size, which is at most that of a block. It is valid until release.
func (a *datagramArena) allocate(size int) (buffer []byte) {
	if len(a.free) < size {
		block := arenaBlocks.Get().(*arenaBlock)
		a.blocks, a.free = append(a.blocks, block), block[:]
	}
	buffer, a.free = a.free[:0:size], a.free[size:]
	return buffer
}

func (a *datagramArena) release() {
	for _, block := range a.blocks {
		arenaBlocks.Put(block)
	}
	clear(a.blocks)
	a.blocks, a.free = a.blocks[:0], nil
}
