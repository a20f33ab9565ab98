package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Receiver reassembles and stores the incoming transfers.
type Receiver struct {
	byID      map[wire.TransferID]*incoming
	transfers []*incoming
	obsolete  obsoleteFiles
	// partialSize counts incomplete chunks, and unstoredSize complete ones that are not durable.
	partialSize, unstoredSize int
	// windowSize replaces MaxWindowSize unless it is 0.
	windowSize int
	// inventoryIDs lists the transfers, known or not, for TakeInventories.
	inventoryIDs []wire.TransferID
	// senderWaitReason is the backpressure that the sender has declared since its last new segment.
	senderWaitReason wire.Reason
	health           healthTracker
	// observeChunk is set by SetChunkObserver, and expectsPrefetches by ExpectPrefetches.
	observeChunk      ChunkObserver
	expectsPrefetches bool
	// changed is true if an event since the last pass may have created work.
	changed bool
}

// HandleSegment handles an encoded segment of the current epoch. Only an
// accepted segment may be acknowledged: the receiver keeps it from then on.
func (r *Receiver) HandleSegment(now time.Duration, path wire.PathID, encoded []byte) (accepted bool, err error) {
	segment, err := parseSegment(encoded)
	if err != nil {
		return false, err
	}
	transfer := r.byID[segment.transfer]
	if transfer == nil || transfer.getRefusal() != wire.Reason_NO_REASON {
		r.HandleQuery(segment.transfer)
		return false, nil
	}
	if err := segment.validateBounds(transfer.file); err != nil {
		return false, err
	}
	chunk := transfer.partials[segment.chunkIndex]
	if chunk == nil {
		isDuplicate := transfer.complete.Contains(segment.chunkIndex)
		// Only a sender that ignores the window reaches the second limit.
		if isDuplicate || r.partialSize >= maxPartialSize || r.unstoredSize >= 2*MaxWindowSize {
			return isDuplicate, nil
		}
		chunk = r.addPartial(transfer, segment.chunkIndex)
	}
	if size := chunk.addSegment(segment); size > 0 {
		r.health.recordProgress(now, path, transfer.countSegment(chunk.Index, segment.index, size))
		r.SetSenderWaitReason(wire.Reason_NO_REASON)
	}
	if chunk.received == chunk.layout.getFullMask() {
		r.completeChunk(transfer, chunk)
	}
	return true, nil
}

// HandleQuery makes the inventory of a transfer due. Queries beyond
// maxActiveCount at once are ignored, and the sender repeats them.
func (r *Receiver) HandleQuery(id wire.TransferID) {
	if transfer := r.byID[id]; transfer != nil && !transfer.requested {
		transfer.requested, r.changed = true, true
	}
	r.queueInventory(id)
}

// TakeInventories returns the inventories that are due.
func (r *Receiver) TakeInventories() []*Inventory {
	var inventories []*Inventory
	for _, id := range r.inventoryIDs {
		// The sender of an unknown transfer is ahead of or behind this peer's view of the registry.
		transfer, refusal := r.byID[id], wire.Reason_REGISTRY_UNAVAILABLE
		if transfer != nil {
			refusal = transfer.getRefusal()
		}
		inventory := &Inventory{Transfer: uint64(id), Refusal: int32(refusal)}
		if refusal == wire.Reason_NO_REASON {
			inventory = buildInventory(id, transfer.complete, transfer.partials)
		}
		inventories = append(inventories, inventory)
	}
	r.inventoryIDs = r.inventoryIDs[:0]
	return inventories
}

// SetSenderWaitReason takes the result of the other peer's Sender.GetWaitReason.
func (r *Receiver) SetSenderWaitReason(reason wire.Reason) {
	reason = filterBackpressure(reason)
	r.changed = r.changed || reason != r.senderWaitReason
	r.senderWaitReason = reason
}

// GetWindow returns how many bytes the sender may have in flight.
func (r *Receiver) GetWindow() int { return max(cmp.Or(r.windowSize, MaxWindowSize)-r.unstoredSize, 0) }

// SetWindowSize lowers MaxWindowSize for this receiver.
func (r *Receiver) SetWindowSize(size int) {
	r.changed, r.windowSize = r.changed || size != r.windowSize, size
}

// HasTransfers reports whether any incoming transfer has not been released.
func (r *Receiver) HasTransfers() bool { return len(r.transfers) > 0 }

// GetWaitReason returns the backpressure that stops all receiving now, or that of a blocked disk, if any.
func (r *Receiver) GetWaitReason() wire.Reason {
	if r.health.hasDiskFault {
		return wire.Reason_STORAGE_BACKPRESSURE
	}
	return r.health.waitReason
}

// GetHealth returns the health of the incoming transfers as of the last poll.
func (r *Receiver) GetHealth() Health { return r.health.Health }

// GetUniqueBytes returns the number of file bytes received, without duplicates.
func (r *Receiver) GetUniqueBytes() uint64 { return r.health.uniqueBytes }

func (r *Receiver) addTransfer(common state) *incoming {
	transfer := &incoming{state: common, partials: map[uint32]*partialChunk{}}
	r.transfers = append(r.transfers, transfer)
	r.byID[transfer.id] = transfer
	return transfer
}

func (r *Receiver) queueInventory(id wire.TransferID) {
	if len(r.inventoryIDs) < maxActiveCount && !slices.Contains(r.inventoryIDs, id) {
		r.inventoryIDs = append(r.inventoryIDs, id)
	}
}

func (r *Receiver) addPartial(transfer *incoming, index uint32) *partialChunk {
	layout := getChunkLayout(transfer.file, index)
	chunk := &partialChunk{Chunk: Chunk{Index: index, Data: make([]byte, layout.storedSize)}, layout: layout}
	transfer.partials[index] = chunk
	r.partialSize += layout.nominalSize
	return chunk
}

func (r *Receiver) completeChunk(transfer *incoming, chunk *partialChunk) {
	delete(transfer.partials, chunk.Index)
	r.partialSize -= chunk.layout.nominalSize
	r.unstoredSize += chunk.layout.nominalSize
	transfer.unstored = append(transfer.unstored, chunk.Chunk)
	transfer.complete = transfer.complete.Add(chunk.Index, chunk.Index+1)
	if r.changed = true; r.observeChunk != nil && !transfer.isProvisional() {
		r.observeChunk(transfer.record, chunk.Chunk)
	}
}

func (r *Receiver) discardPartials(transfer *incoming) {
	for _, chunk := range transfer.partials {
		r.partialSize -= chunk.layout.nominalSize
	}
	clear(transfer.partials)
}

func (r *Receiver) discardBuffers(transfer *incoming) {
	r.discardPartials(transfer)
	r.unstoredSize -= sumChunkSizes(transfer.file, transfer.unstored)
	transfer.unstored = nil
}

// handleNewEpoch is the only point at which acknowledged segments may be
// discarded. That happens if those of paused transfers leave a sender too little memory.
func (r *Receiver) handleNewEpoch() {
	r.health.ProgressPath = 0
	for _, transfer := range r.transfers {
		if transfer.paused && r.partialSize > maxPartialSize-sendBufferSize {
			r.discardPartials(transfer)
		}
		transfer.inventoryDue = transfer.needsSegments()
	}
}

func (r *Receiver) handleResult(transfer *incoming, result Result) {
	if result.Err != nil {
		transfer.unstored = append(transfer.unstored, result.Chunks...)
		return
	}
	r.unstoredSize -= sumChunkSizes(transfer.file, result.Chunks)
	transfer.handleSuccess(result)
}

// planWork starts disk operations, queues inventories and updates the health.
func (r *Receiver) planWork(schedule *schedule) {
	var waitReason wire.Reason
	var needsSegments, isDiskBlocked bool
	activeCount := 0
	r.obsolete.planRemovals(schedule)
	for _, transfer := range r.transfers {
		if transfer.isTerminal() || transfer.failure != "" {
			r.discardBuffers(transfer)
		}
		if r.obsolete[transfer.id] == nil {
			transfer.planOperation(schedule, activeCount < maxActiveCount)
		}
		if transfer.inventoryDue {
			transfer.inventoryDue = false
			r.queueInventory(transfer.id)
		}
		if transfer.needsSegments() {
			needsSegments = needsSegments || !r.isQuiet(transfer)
			activeCount++
		} else if transfer.stage == stageClosed && transfer.isRunning() {
			activeCount++
		}
		if r.isQuiet(transfer) {
			continue
		}
		waitReason = cmp.Or(waitReason, transfer.getWaitReason())
		// A closed file is not retried while it is paused.
		isRetried := !transfer.paused || transfer.stage != stageClosed || transfer.isFinalizing()
		isDiskBlocked = isDiskBlocked || isRetried && schedule.isDiskBlocked(&transfer.state)
	}
	if needsSegments {
		waitReason = r.senderWaitReason
		if r.GetWindow() == 0 {
			waitReason = wire.Reason_STORAGE_BACKPRESSURE
		}
	}
	r.health.setDemand(schedule, needsSegments && waitReason == wire.Reason_NO_REASON, waitReason)
	r.health.setDiskFault(schedule, isDiskBlocked, false)
	r.changed = false
}
