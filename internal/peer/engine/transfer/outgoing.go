package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// inventoryStatus says how well a sender knows what the receiver holds.
type inventoryStatus uint8

const (
	// inventoryUnknown permits no sending.
	inventoryUnknown inventoryStatus = iota
	// inventoryOutdated follows an epoch change. Only chunks that were never sent
	// may leave, so that the flow continues and nothing durable is sent again.
	inventoryOutdated
	inventoryCurrent
)

// outgoing is a transfer at its sender.
type outgoing struct {
	state
	inventoryStatus inventoryStatus
	// refusal is the receiver's answer while it accepts no segments.
	refusal wire.Reason
	// unread holds the chunks that still have to be read and sent.
	unread wire.Ranges
	// claimed holds the chunks read since the last rewind: each is in the send
	// buffer or was acknowledged under this epoch.
	claimed wire.Ranges
	// partialMasks holds the segments that the receiver has of unread chunks.
	partialMasks         map[uint32]segmentMask
	sourceOpen, isUrgent bool
	// isDrained is true while every segment is acknowledged and the record is still active, since drainedSince.
	isDrained    bool
	drainedSince time.Duration
	// isOutdated is true if the source had changed when the transfer completed.
	isOutdated bool
	// isOfferHeld is set by Manager.SetOfferHeld.
	isOfferHeld bool
	// readingSize is the size of the chunks in the outstanding read.
	readingSize int
	peerOffer   peerOffer
	// prefetch is nil unless Manager.Prefetch has started the transfer, and neither SendFile nor a record has followed.
	prefetch *prefetch
}

// outgoingChunk is a chunk in the send buffer. A segment in neither mask is in flight.
type outgoingChunk struct {
	Chunk
	transfer             *outgoing
	layout               chunkLayout
	unsent, acknowledged segmentMask
}

// compareSendingOrder puts urgent files first, and then the smallest,
// so that a photo does not wait hours behind a recording.
func compareSendingOrder(a, b *outgoing) int {
	switch {
	case a.isUrgent == b.isUrgent:
		return cmp.Compare(a.file.Size, b.file.Size)
	case a.isUrgent:
		return -1
	}
	return 1
}

// applyInventory derives the chunks to send from what the receiver holds. The
// registry's saved ranges play no part, so a damaged chunk is sent again.
func (o *outgoing) applyInventory(inventory *Inventory) error {
	complete, partialMasks, err := parseInventory(inventory, o.file)
	if err != nil {
		return err
	}
	o.inventoryStatus, o.refusal, o.partialMasks = inventoryCurrent, wire.Reason_NO_REASON, partialMasks
	o.replaceUnread(o.file.ListChunks().Subtract(complete).Subtract(o.claimed))
	return nil
}

// expireInventory forgets what a restarted receiver may have lost.
func (o *outgoing) expireInventory() {
	var partial wire.Ranges
	for index := range o.partialMasks {
		partial = partial.Add(index, index+1)
	}
	o.inventoryStatus = min(o.inventoryStatus, inventoryOutdated)
	o.unread, o.claimed, o.partialMasks = o.unread.Subtract(partial), nil, nil
}

// selectUnread returns the first unread chunks, until their size reaches budget.
func (o *outgoing) selectUnread(budget int) []Chunk {
	var chunks []Chunk
	for _, span := range o.unread {
		for index := span.Start; index < span.End && budget > 0; index++ {
			chunks = append(chunks, Chunk{Index: index})
			budget -= getChunkLayout(o.file, index).nominalSize
		}
	}
	return chunks
}

// claimChunks adds to buffer those of chunks that are still needed. An urgent chunk goes first,
// and then one that the receiver partly holds, because it can be saved soonest.
func (o *outgoing) claimChunks(buffer []*outgoingChunk, chunks []Chunk) []*outgoingChunk {
	for _, chunk := range chunks {
		if !o.unread.Contains(chunk.Index) {
			continue
		}
		layout, received := getChunkLayout(o.file, chunk.Index), o.partialMasks[chunk.Index]
		position := len(buffer)
		for ; position > 0; position-- {
			previous := buffer[position-1]
			overtakes := o.isUrgent
			if o.isUrgent == previous.transfer.isUrgent {
				overtakes = previous.acknowledged.countSegments() < received.countSegments()
			}
			if !overtakes {
				break
			}
		}
		buffer = slices.Insert(buffer, position, &outgoingChunk{
			Chunk: chunk, transfer: o, layout: layout, unsent: layout.getFullMask() &^ received, acknowledged: received,
		})
		o.claimed = o.claimed.Add(chunk.Index, chunk.Index+1)
	}
	o.unread = o.unread.Subtract(o.claimed)
	return buffer
}

// awaitsRegistry reports whether the registry has yet to record the offer or a local failure.
func (o *outgoing) awaitsRegistry() bool {
	return !o.isPrefetch() && (o.record == nil || o.failure != "" && !o.isTerminal())
}

func (o *outgoing) isReadStalled(schedule *schedule) bool {
	return o.readingSize > 0 && schedule.isDue(o.operationStartedAt+readStallTimeout)
}

// isUnreadable reports whether the transfer needs chunks from a source whose reads fail or hang.
func (o *outgoing) isUnreadable(schedule *schedule) bool {
	return len(o.unread) > 0 && (o.diskFailing || o.isReadStalled(schedule))
}

// isCompletionOverdue reports whether the receiver may lack acknowledged chunks, because a segment,
// an acknowledgement or an inventory was wrong. isBufferEmpty is that of the Sender.
func (o *outgoing) isCompletionOverdue(schedule *schedule, isBufferEmpty bool) bool {
	if !o.isDrained {
		o.drainedSince = schedule.now
	}
	o.isDrained = isBufferEmpty && o.isRunning() && o.record != nil &&
		o.inventoryStatus == inventoryCurrent && len(o.unread) == 0
	return o.isDrained && schedule.isDue(o.drainedSince+completionTimeout)
}

// planRelease checks the source of a completed transfer, and closes one that has been read.
func (o *outgoing) planRelease(schedule *schedule) {
	switch {
	case o.operationPending:
	case o.isResolving:
		o.sourceOpen = false
		schedule.startOperation(&o.state, CheckSource, nil)
	case o.isTerminal() || o.isPrefetch() && o.failure != "":
		schedule.startLastOperation(&o.state, CloseSource)
	case len(o.unread) == 0 && o.sourceOpen:
		o.sourceOpen = false
		schedule.startOperation(&o.state, CloseSource, nil)
	}
}

// buildChange returns what the registry lacks, or nil. A transfer that is
// cancelled before its offer is still offered, so that the registry ends it.
func (o *outgoing) buildChange() *wire.TransferChange {
	switch {
	case o.record == nil && (o.isOfferHeld || o.isPrefetch()):
	case o.record == nil:
		return &wire.TransferChange{Id: uint64(o.id), Offer: o.file}
	case o.failure != "" && o.record.State == wire.TransferState_TRANSFER_ACTIVE:
		return o.buildFailureChange()
	}
	return nil
}

func (o *outgoing) buildProgress() Progress {
	progress := o.state.buildProgress()
	progress.Outgoing, progress.SourceChanged = true, o.isOutdated
	return progress
}

func sumChunkSizes(file *wire.FileInfo, chunks []Chunk) int {
	size := 0
	for i := range chunks {
		size += getChunkLayout(file, chunks[i].Index).nominalSize
	}
	return size
}
