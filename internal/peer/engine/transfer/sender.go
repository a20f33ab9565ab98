package transfer

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Sender chooses the segments of the outgoing transfers.
type Sender struct {
	byID map[wire.TransferID]*outgoing
	// transfers is sorted by compareSendingOrder.
	transfers []*outgoing
	// buffer holds chunks in the order read, which puts retransmissions first.
	// No chunk before nextPosition has an unsent segment.
	buffer       []*outgoingChunk
	nextPosition int
	// inFlightCount segments have been taken, and are neither acknowledged nor lost.
	inFlightCount int
	// windowSize is the receiver's newest limit on the bytes in flight.
	windowSize         int
	receiverWaitReason wire.Reason
	// isMetered is true while the only working uplink is one that files may not use.
	isMetered bool
	// isUplinkMetered is set by SetUplinkMetered.
	isUplinkMetered bool
	queries         []uint64
	offers          peerOffers
	health          healthTracker
	// changed is true if an event since the last pass may have created work.
	changed bool
}

// HasSegment reports whether TakeSegment may be called.
func (s *Sender) HasSegment() bool {
	for s.nextPosition < len(s.buffer) && s.buffer[s.nextPosition].unsent == 0 {
		s.nextPosition++
	}
	return s.nextPosition < len(s.buffer) && s.inFlightCount*segmentPayloadSize < s.windowSize
}

// HasUrgentChunk reports whether an urgent transfer has segments that are not acknowledged.
func (s *Sender) HasUrgentChunk() bool { return len(s.buffer) > 0 && s.buffer[0].transfer.isUrgent }

// TakeSegment returns the next segment to send. Within the epoch, the caller
// passes it to HandleSegmentAcknowledgement or HandleSegmentLoss once.
func (s *Sender) TakeSegment() Segment {
	chunk := s.buffer[s.nextPosition]
	index := uint8(bits.TrailingZeros64(uint64(chunk.unsent)))
	chunk.unsent &^= 1 << index
	s.inFlightCount++
	s.changed = s.changed || chunk.unsent == 0
	return Segment{chunk, index}
}

// HandleSegmentAcknowledgement records that the receiver has held segment since progressAt.
func (s *Sender) HandleSegmentAcknowledgement(progressAt time.Duration, path wire.PathID, segment Segment) {
	chunk := segment.chunk
	s.inFlightCount--
	_, _, size := chunk.layout.locateSegment(segment.index)
	s.health.recordProgress(progressAt, path, chunk.transfer.countSegment(chunk.Index, segment.index, size))
	chunk.acknowledged |= 1 << segment.index
	if chunk.acknowledged == chunk.layout.getFullMask() {
		s.removeChunks(func(other *outgoingChunk) bool { return other == chunk })
	}
}

// HandleSegmentLoss queues segment for retransmission.
func (s *Sender) HandleSegmentLoss(segment Segment) {
	segment.chunk.unsent |= 1 << segment.index
	s.inFlightCount--
	s.nextPosition = 0
}

// SetWindow takes the result of the other peer's Receiver.GetWindow.
func (s *Sender) SetWindow(size int) {
	s.changed = s.changed || (size == 0) != (s.windowSize == 0)
	s.windowSize = size
}

// SetReceiverWaitReason takes the result of the other peer's Receiver.GetWaitReason.
func (s *Sender) SetReceiverWaitReason(reason wire.Reason) {
	reason = filterBackpressure(reason)
	s.changed = s.changed || reason != s.receiverWaitReason
	s.receiverWaitReason = reason
}

// SetMetered states whether the only working uplink is one that files may not use.
func (s *Sender) SetMetered(isMetered bool) {
	s.changed = s.changed || isMetered != s.isMetered
	s.isMetered = isMetered
}

// GetQueries returns the IDs of the transfers that need an inventory, as of the last poll.
func (s *Sender) GetQueries() []uint64 { return s.queries }

// HandleInventory handles an inventory of the current epoch.
func (s *Sender) HandleInventory(inventory *Inventory) error {
	transfer := s.byID[wire.TransferID(inventory.GetTransfer())]
	if transfer == nil || !transfer.isRunning() {
		return nil
	}
	s.changed = true
	if inventory.Refusal == 0 {
		return transfer.applyInventory(inventory)
	}
	s.rewindTransfer(transfer)
	transfer.refusal = wire.Reason(inventory.Refusal)
	return nil
}

// GetWaitReason returns the backpressure that stops all sending now, if any, and when it began.
func (s *Sender) GetWaitReason() (reason wire.Reason, since time.Duration) {
	return s.health.waitReason, s.health.waitingSince
}

// GetHealth returns the health of the outgoing transfers as of the last poll.
func (s *Sender) GetHealth() Health { return s.health.Health }

// GetUniqueBytes returns the number of file bytes acknowledged.
func (s *Sender) GetUniqueBytes() uint64 { return s.health.uniqueBytes }

func (s *Sender) addTransfer(common state) *outgoing {
	transfer := &outgoing{state: common}
	position := sort.Search(len(s.transfers), func(i int) bool { return compareSendingOrder(s.transfers[i], transfer) > 0 })
	s.transfers = slices.Insert(s.transfers, position, transfer)
	s.byID[transfer.id] = transfer
	return transfer
}

func (s *Sender) removeChunks(shouldRemove func(*outgoingChunk) bool) {
	s.buffer, s.nextPosition, s.changed = slices.DeleteFunc(s.buffer, shouldRemove), 0, true
}

// removeSaved frees chunks that have just become saved although their acknowledgements are late.
func (s *Sender) removeSaved(id wire.TransferID, saved wire.Ranges) {
	s.removeChunks(func(chunk *outgoingChunk) bool { return chunk.transfer.id == id && saved.Contains(chunk.Index) })
}

// rewindTransfer frees the transfer's chunks. It continues from its next inventory.
func (s *Sender) rewindTransfer(transfer *outgoing) {
	if transfer.inventoryStatus != inventoryUnknown {
		transfer.inventoryStatus, transfer.claimed = inventoryUnknown, nil
		transfer.replaceUnread(nil)
		s.removeChunks(func(chunk *outgoingChunk) bool { return chunk.transfer == transfer })
	}
}

// rewindStopped makes a pause, a cancellation or a failure bind before the next segment.
func (s *Sender) rewindStopped() {
	for _, transfer := range s.transfers {
		if !transfer.isRunning() {
			s.rewindTransfer(transfer)
		}
	}
}

func (s *Sender) handleNewEpoch() {
	s.buffer, s.nextPosition, s.windowSize, s.health.ProgressPath = nil, 0, MaxWindowSize, 0
	s.inFlightCount = 0
	for _, transfer := range s.transfers {
		transfer.expireInventory()
	}
}

func (s *Sender) handleResult(transfer *outgoing, result Result) {
	transfer.readingSize = 0
	if result.Kind == CheckSource {
		transfer.isResolving, transfer.isOutdated = errors.Is(result.Err, ErrInterrupted), errors.Is(result.Err, ErrSourceChanged)
	} else if result.Err == nil {
		s.buffer, s.nextPosition = transfer.claimChunks(s.buffer, result.Chunks), 0
	}
}

// planWork starts reads, lists the queries and updates the health.
func (s *Sender) planWork(schedule *schedule, rate wire.Bitrate) {
	s.queries = s.queries[:0]
	isOnlyBackground := s.suspendBackground()
	budget, urgentBudget := s.getReadBudget(schedule, rate, false), s.getReadBudget(schedule, rate, true)
	var waitReason wire.Reason
	var awaitsInventory, awaitsCompletion bool
	activeCount, retryCount := 0, s.countPendingRetries(schedule)
	for _, transfer := range s.transfers {
		if transfer.planRelease(schedule); transfer.isSuspended {
			continue
		}
		if transfer.awaitsRegistry() {
			waitReason = wire.Reason_REGISTRY_UNAVAILABLE
		}
		awaitsCompletion = awaitsCompletion || !transfer.paused && !transfer.isTerminal() && !transfer.isPrefetch()
		if transfer.isCompletionOverdue(schedule, len(s.buffer) == 0) && len(s.queries) < maxActiveCount {
			// The next inventory decides about every chunk that is not saved.
			transfer.claimed = transfer.claimed.Subtract(transfer.claimed.Subtract(transfer.record.GetSaved()))
			s.queries = append(s.queries, uint64(transfer.id))
		}
		// Without a record, the offer to the receiver asks for the first inventory.
		needsInventory := transfer.isRunning() && transfer.inventoryStatus != inventoryCurrent &&
			(transfer.record != nil || transfer.inventoryStatus == inventoryOutdated)
		if !needsInventory && transfer.isUnreadable(schedule) {
			// It takes neither a slot in the pipeline nor read-ahead from the readable sources.
			waitReason = cmp.Or(waitReason, wire.Reason_STORAGE_BACKPRESSURE)
			if retryCount < maxPendingRetryCount && s.planRead(schedule, transfer, min(budget, 1)) < min(budget, 1) {
				retryCount++
			}
			continue
		}
		if activeCount == maxActiveCount || !needsInventory && len(transfer.unread) == 0 {
			continue
		}
		activeCount++
		if needsInventory {
			s.queries = append(s.queries[:min(len(s.queries), maxActiveCount-1)], uint64(transfer.id))
			awaitsInventory = awaitsInventory || transfer.refusal == wire.Reason_NO_REASON
			waitReason = cmp.Or(waitReason, filterBackpressure(transfer.refusal))
		}
		if len(transfer.unread) > 0 {
			waitReason = cmp.Or(waitReason, wire.Reason_STORAGE_BACKPRESSURE)
			if transfer.isUrgent {
				urgentBudget, budget = s.planRead(schedule, transfer, urgentBudget), 0
			} else {
				budget = s.planRead(schedule, transfer, budget)
			}
		}
	}
	s.offers.planOffers(schedule, s.transfers)
	if s.updateHealth(schedule, waitReason, awaitsInventory, awaitsCompletion); isOnlyBackground {
		s.health.clearDemand()
	}
	s.changed = false
}

// countPendingRetries counts the outstanding reads of failing sources, except those that hang.
func (s *Sender) countPendingRetries(schedule *schedule) (count int) {
	for _, transfer := range s.transfers {
		if transfer.diskFailing && transfer.readingSize > 0 && !transfer.isReadStalled(schedule) {
			count++
		}
	}
	return count
}

func (s *Sender) updateHealth(schedule *schedule, waitReason wire.Reason, awaitsInventory, awaitsCompletion bool) {
	if len(s.buffer) > 0 {
		waitReason = wire.Reason_STORAGE_BACKPRESSURE
	} else if awaitsCompletion {
		// If the receiver waits for nothing, its commit has not reached this peer.
		waitReason = cmp.Or(waitReason, s.receiverWaitReason, wire.Reason_REGISTRY_UNAVAILABLE)
	}
	isExpected := awaitsInventory || len(s.buffer) > 0 && s.windowSize > 0
	if isExpected && s.isMetered {
		isExpected, waitReason = false, wire.Reason_METERED_UPLINK
	}
	s.health.setDemand(schedule, isExpected, waitReason)
	isDiskBlocked := slices.ContainsFunc(s.transfers, func(transfer *outgoing) bool {
		return len(transfer.unread) > 0 && schedule.isDiskBlocked(&transfer.state)
	})
	isReceiverBlocked := awaitsCompletion && s.receiverWaitReason == wire.Reason_STORAGE_BACKPRESSURE
	s.health.setDiskFault(schedule, isDiskBlocked, isReceiverBlocked)
}

// getReadBudget returns how many bytes to read now. It is 0 until half of the read-ahead is used, so
// that one operation reads several chunks. For urgent transfers, the unsent chunks of others do not count.
func (s *Sender) getReadBudget(schedule *schedule, rate wire.Bitrate, isUrgent bool) int {
	unsentSize, bufferedSize := 0, 0
	for _, transfer := range s.transfers {
		if transfer.readingSize == 0 || !transfer.isRunning() {
			continue
		}
		if bufferedSize += transfer.readingSize; !transfer.isUnreadable(schedule) {
			unsentSize += transfer.readingSize
		}
	}
	for _, chunk := range s.buffer {
		if chunk.transfer.isUrgent || !isUrgent {
			unsentSize += chunk.unsent.countSegments() * segmentPayloadSize
		}
		bufferedSize += chunk.layout.nominalSize
	}
	readAheadSize := int(min(max(float64(rate)/8*readAheadDuration.Seconds(), minReadAheadSize), maxReadAheadSize))
	if unsentSize > readAheadSize/2+segmentPayloadSize {
		return 0
	}
	return min(readAheadSize-unsentSize, sendBufferSize-bufferedSize)
}

// planRead returns the part of budget that is left for later transfers.
func (s *Sender) planRead(schedule *schedule, transfer *outgoing, budget int) int {
	if transfer.partialMasks[transfer.unread[0].Start] != 0 && len(s.buffer)*wire.ChunkSize < sendBufferSize {
		// A partly received chunk does not wait behind those read before the inventory came.
		budget = max(budget, 1)
	}
	if budget <= 0 || !schedule.canStartOperation(&transfer.state) {
		return budget
	}
	chunks := transfer.selectUnread(budget)
	size := sumChunkSizes(transfer.file, chunks)
	transfer.readingSize = size
	transfer.sourceOpen = true
	schedule.startOperation(&transfer.state, ReadSource, chunks)
	return budget - size
}
