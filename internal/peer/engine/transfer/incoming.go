package transfer

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// fileStage is how far this instance has taken an incoming file.
type fileStage uint8

const (
	stageClosed fileStage = iota
	stageOpen
	stageVerified
	stagePublished
	stageWithheld
)

// stateWait is how far a change of the persisted state is from being stored.
type stateWait uint8

const (
	stateWaitNone stateWait = iota
	stateWaitDue
	stateWaitStarted
)

// incoming is a transfer at its receiver.
type incoming struct {
	state
	stage fileStage
	// stateWait holds up the disk and the registry after MarkVerified, which alone keeps the file
	// if a restore loses the transfer, and after the transfer has entered or left the provisional list.
	stateWait stateWait
	// isApproved is true if the sender or a tombstone has ruled out a cancellation after the session's end.
	isApproved bool
	// requested is true once the sender has asked for the transfer, which opens it beyond maxActiveCount.
	requested bool
	// inventoryDue is true if the sender needs an inventory once the file is open.
	inventoryDue bool
	partials     map[uint32]*partialChunk
	// complete holds the chunks that are durable, being stored or in unstored.
	complete, durable wire.Ranges
	// unstored chunks stay in memory until they are durable, because they have been acknowledged.
	unstored []Chunk
	// storeAt is the earliest time of the next write of less than storeBatchSize.
	storeAt  time.Duration
	location string
	// corruptCount is the number of chunks that did not match their digests, and were requested again.
	corruptCount uint32
}

// partialChunk is a chunk of which some segments have arrived.
type partialChunk struct {
	Chunk
	layout   chunkLayout
	received segmentMask
}

// addSegment copies a valid segment into the chunk and returns its size, or 0 for a duplicate.
func (c *partialChunk) addSegment(segment parsedSegment) int {
	if c.received&(1<<segment.index) != 0 {
		return 0
	}
	c.received |= 1 << segment.index
	payload := segment.payload
	if segment.index == 0 {
		payload = payload[copy(c.Digest[:], payload):]
	}
	start, _, size := c.layout.locateSegment(segment.index)
	copy(c.Data[start:], payload)
	return size
}

func (in *incoming) coversFile(chunks wire.Ranges) bool {
	return chunks.CountChunks() == in.file.GetChunkCount()
}

func (in *incoming) isFinalizing() bool {
	return in.record.GetState() == wire.TransferState_TRANSFER_FINALIZING
}

// mayBeWhole reports whether a transfer that ended unconfirmed can still be published or withheld.
// A failed operation is repeated unless isFinal, because it may have published the file.
func (in *incoming) mayBeWhole(isFinal bool) bool {
	isStopped := in.cancelled && !hasFinalized(in.record, in.file) || in.failure != "" || in.diskFailing && isFinal
	return in.operationPending ||
		!isStopped && (in.stage == stageClosed || in.stage < stagePublished && in.coversFile(in.durable))
}

// planResolution starts the next operation of a transfer that ended unconfirmed.
// Each one also succeeds on a file that an earlier instance has published.
func (in *incoming) planResolution(schedule *schedule) {
	switch {
	case in.stage == stageClosed:
		schedule.startOperation(&in.state, OpenFile, nil)
	case in.stage == stageOpen:
		schedule.startOperation(&in.state, VerifyFile, nil)
	case hasFinalized(in.record, in.file) || in.isApproved && !in.paused && !in.cancelled:
		schedule.startOperation(&in.state, PublishFile, nil)
	case schedule.isDue(schedule.approvalDeadline):
		schedule.startOperation(&in.state, WithholdFile, nil)
	}
}

// getRefusal returns why the transfer accepts no segments, or NO_REASON.
func (in *incoming) getRefusal() wire.Reason {
	switch {
	case in.paused || in.cancelled:
		return wire.Reason_USER_PAUSED
	case !in.isRunning():
		return wire.Reason_REGISTRY_UNAVAILABLE
	case in.stage == stageClosed:
		return wire.Reason_STORAGE_BACKPRESSURE
	}
	return wire.Reason_NO_REASON
}

// needsSegments reports whether the transfer accepts segments and lacks some.
func (in *incoming) needsSegments() bool {
	return in.getRefusal() == wire.Reason_NO_REASON && !in.coversFile(in.complete)
}

// getWaitReason returns what the transfer waits for, apart from segments and users.
func (in *incoming) getWaitReason() wire.Reason {
	switch {
	case in.isTerminal() || in.paused:
		return wire.Reason_NO_REASON
	case in.failure == "" && (in.operationPending || in.diskFailing):
		return wire.Reason_STORAGE_BACKPRESSURE
	case in.failure != "" || in.stage >= stageVerified || in.isProvisional():
		return wire.Reason_REGISTRY_UNAVAILABLE
	}
	return wire.Reason_NO_REASON
}

// planOperation starts the transfer's next disk operation, if one is due.
func (in *incoming) planOperation(schedule *schedule, mayOpen bool) {
	if !schedule.canStartOperation(&in.state) {
		return
	}
	switch {
	case in.isResolving:
		in.planResolution(schedule)
	case in.isTerminal() && in.stage == stagePublished && schedule.sessionEnded:
		// The store's record of the publication stays, in case neither the registry nor the state gets the outcome.
		schedule.startLastOperation(&in.state, CloseFile)
	case in.isTerminal():
		schedule.startLastOperation(&in.state, RemoveFile)
	case in.failure != "":
	case in.stateWait != stateWaitNone:
		in.stateWait = stateWaitStarted
		schedule.startOperation(&in.state, AwaitState, nil)
	case in.stage == stageClosed:
		if in.isFinalizing() || in.isRunning() && (mayOpen || in.requested) {
			schedule.startOperation(&in.state, OpenFile, nil)
		}
	case len(in.unstored) > 0:
		if len(in.unstored) >= storeBatchSize/wire.ChunkSize || in.coversFile(in.complete) ||
			schedule.isDue(in.storeAt) {
			schedule.startOperation(&in.state, StoreChunks, in.unstored)
			in.unstored, in.storeAt = nil, schedule.now+storeInterval
		}
	case in.isFinalizing():
		if in.stage != stagePublished {
			schedule.startOperation(&in.state, PublishFile, nil)
		}
	case in.stage == stageOpen && in.coversFile(in.durable) && !in.isProvisional():
		schedule.startOperation(&in.state, VerifyFile, nil)
	}
}

func (in *incoming) handleSuccess(result Result) {
	switch result.Kind {
	case OpenFile:
		in.stage, in.complete, in.durable, in.inventoryDue = stageOpen, result.Durable, result.Durable, true
		if in.isFinalizing() && !in.coversFile(in.durable) {
			// An older copy of the store also lacks the record of a publication.
			in.setUncertainFailure("stored chunks were damaged or lost after the file was verified")
		}
	case StoreChunks:
		in.durable, in.complete = result.Durable, in.complete.Subtract(result.Corrupt)
		if in.corruptCount += result.Corrupt.CountChunks(); in.corruptCount > maxCorruptChunkCount {
			in.setFailure(fmt.Sprintf("%d received chunks did not match their digests", in.corruptCount))
		}
	case VerifyFile:
		in.stage, in.stateWait = stageVerified, stateWaitDue
	case AwaitState:
		if in.stateWait == stateWaitStarted {
			in.stateWait = stateWaitNone
		}
	case PublishFile:
		in.stage, in.location = stagePublished, result.Location
	case WithholdFile:
		in.stage, in.location = stageWithheld, result.Location
	}
}

// buildChange returns what the registry lacks, or nil.
func (in *incoming) buildChange() *wire.TransferChange {
	var next wire.TransferState
	switch {
	case in.isTerminal() || in.isProvisional():
		return nil
	case in.failure != "":
		return in.buildFailureChange()
	case in.stage == stagePublished:
		next = wire.TransferState_TRANSFER_COMPLETED
	case in.stateWait != stateWaitNone:
		return nil
	case in.stage == stageVerified && in.isRunning():
		next = wire.TransferState_TRANSFER_FINALIZING
	case in.stage == stageOpen && in.coversFile(in.durable) && !in.diskFailing:
		// The last ranges wait for the verification, which saves a write and a round trip.
		return nil
	}
	unsaved := in.durable.Subtract(in.record.Saved)
	if len(unsaved) == 0 && next == wire.TransferState_NO_TRANSFER_STATE {
		return nil
	}
	return &wire.TransferChange{Id: uint64(in.id), Saved: unsaved, State: next}
}

func (in *incoming) buildProgress() Progress {
	progress := in.state.buildProgress()
	switch {
	case in.stage == stageWithheld:
		progress.State, progress.Failure = wire.TransferState_TRANSFER_FAILED, withheldFailure+in.location
	case in.stage == stagePublished && in.isTerminal():
		// The disk outranks a record that ended without the receiver's confirmation.
		progress.State, progress.Failure, progress.Location = wire.TransferState_TRANSFER_COMPLETED, "", in.location
	default:
		progress.Location = in.location
	}
	return progress
}
