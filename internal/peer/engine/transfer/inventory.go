package transfer

import (
	"fmt"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// MaxInventorySize is the largest encoded Inventory. It fits one datagram.
	MaxInventorySize = 1080
	// maxInventoryRangeCount fits MaxInventorySize, because at most
	// wire.MaxChunkCount/128 run lengths need more than one byte. It exceeds the
	// number of gaps that one sendBufferSize of chunks can leave.
	maxInventoryRangeCount = 384
	// partialEntrySize bounds the encoded index and mask of one incomplete chunk.
	partialEntrySize = 11
)

// buildInventory describes the complete chunks, and as many partial ones as fit.
func buildInventory(id wire.TransferID, complete wire.Ranges, partials map[uint32]*partialChunk) *Inventory {
	inventory := &Inventory{Transfer: uint64(id)}
	var end uint32
	for _, span := range complete[:min(len(complete), maxInventoryRangeCount)] {
		inventory.RunLengths = append(inventory.RunLengths, span.Start-end, span.End-span.Start)
		end = span.End
	}
	// One entry's size is left for the tags and lengths of the two lists.
	partialCount := min(len(partials), (MaxInventorySize-inventory.SizeVT())/partialEntrySize-1)
	inventory.PartialIndexes = slices.Sorted(maps.Keys(partials))[:partialCount]
	for _, index := range inventory.PartialIndexes {
		inventory.PartialMasks = append(inventory.PartialMasks, uint64(partials[index].received))
	}
	return inventory
}

// parseInventory reverses buildInventory.
func parseInventory(inventory *Inventory, file *wire.FileInfo) (wire.Ranges, map[uint32]segmentMask, error) {
	runs, indexes := inventory.RunLengths, inventory.PartialIndexes
	isValid := len(runs)%2 == 0 && len(indexes) == len(inventory.PartialMasks)
	var complete wire.Ranges
	for end := uint64(0); isValid && len(runs) > 0; runs = runs[2:] {
		start := end + uint64(runs[0])
		end = start + uint64(runs[1])
		isValid = end <= uint64(file.GetChunkCount())
		complete = complete.Add(uint32(start), uint32(end))
	}
	masks := make(map[uint32]segmentMask, len(indexes))
	for i := 0; isValid && i < len(indexes); i++ {
		index, mask := indexes[i], segmentMask(inventory.PartialMasks[i])
		isValid = index < file.GetChunkCount() && mask < getChunkLayout(file, index).getFullMask()
		masks[index] = mask
	}
	if !isValid {
		return nil, nil, fmt.Errorf(
			"%w: inventory does not fit a file of %d chunks",
			wire.ErrMalformed,
			file.GetChunkCount(),
		)
	}
	return complete, masks, nil
}
