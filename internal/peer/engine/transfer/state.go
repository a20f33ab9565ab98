package transfer

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// state is what incoming and outgoing transfers have in common.
type state struct {
	id   wire.TransferID
	file *wire.FileInfo
	// record is the registry's newest record, or nil before the offer is committed.
	record            *wire.Transfer
	paused, cancelled bool
	// isSuspended is true while an outgoing background transfer must not move.
	isSuspended bool
	// failure is a local failure, which is proposed until the record is terminal.
	failure string
	// isResolving is true while the record is terminal, but the outcome to report depends on disk operations.
	isResolving bool
	// isReleased is true once the transfer's last operation has succeeded.
	isReleased bool
	// checksSource is set by Manager.RequireUnchangedSource.
	checksSource bool
	// counted holds, by chunk index, the segments that the byte count includes.
	counted []segmentMask

	// operationPending is true from the start of a disk operation, at operationStartedAt, to its result.
	operationPending   bool
	operationStartedAt time.Duration
	// diskFailing is true if the last operation failed, at failedAt.
	// failingDuration is the part of the series of failures that counts toward DiskTimeout.
	diskFailing               bool
	failedAt, failingDuration time.Duration
}

// isRunning reports whether segments of the transfer may flow.
func (s *state) isRunning() bool {
	return !s.paused && !s.isSuspended && !s.cancelled && s.failure == "" && s.record.GetState() <= wire.TransferState_TRANSFER_ACTIVE
}

func (s *state) isTerminal() bool { return s.record.GetState().IsTerminal() }

// countSegment returns size, or 0 if the segment was counted before, as one that a crashed receiver had acknowledged.
func (s *state) countSegment(chunkIndex uint32, segmentIndex uint8, size int) int {
	if s.counted == nil {
		s.counted = make([]segmentMask, s.file.GetChunkCount())
	}
	if s.counted[chunkIndex]&(1<<segmentIndex) != 0 {
		return 0
	}
	s.counted[chunkIndex] |= 1 << segmentIndex
	return size
}

// setUncertainFailure is setFailure for a cause that does not show whether a verified file has been published.
func (s *state) setUncertainFailure(failure string) {
	if s.record.GetState() == wire.TransferState_TRANSFER_FINALIZING {
		failure = wire.TruncateText(failure, maxFailureSize-len(wire.UnconfirmedFailureSuffix)) + wire.UnconfirmedFailureSuffix
	}
	s.setFailure(failure)
}

// setFailure keeps the first failure, cut to maxFailureSize.
func (s *state) setFailure(failure string) {
	if s.failure == "" {
		s.failure = strings.ToValidUTF8(failure[:min(len(failure), maxFailureSize)], "")
	}
}

// endOperation schedules a retry after a temporary error, and fails the
// transfer after a permanent one or DiskTimeout.
func (s *state) endOperation(now time.Duration, err error, isTimeoutSuspended bool) {
	if !s.diskFailing {
		s.failingDuration = 0
	} else if !isTimeoutSuspended && !errors.Is(err, store.ErrUnreadable) {
		s.failingDuration += now - s.failedAt
	}
	s.operationPending, s.diskFailing = false, err != nil
	if err == nil {
		return
	}
	s.failedAt = now
	switch {
	case errors.Is(err, ErrSourceMissing), errors.Is(err, ErrSourceChanged),
		errors.Is(err, store.ErrDenied), errors.Is(err, store.ErrDigestMismatch):
		s.setFailure(err.Error())
	case errors.Is(err, ErrChunksLost):
		s.setUncertainFailure(err.Error())
	case s.failingDuration >= DiskTimeout:
		s.setUncertainFailure(fmt.Sprintf("disk operations failed for %v: %v", DiskTimeout, err))
	}
}

func (s *state) buildFailureChange() *wire.TransferChange {
	return &wire.TransferChange{Id: uint64(s.id), State: wire.TransferState_TRANSFER_FAILED, Failure: s.failure}
}

func (s *state) buildProgress() Progress {
	saved := wire.Ranges(s.record.GetSaved())
	return Progress{
		ID: s.id, File: s.file, State: s.record.GetState(), Failure: s.record.GetFailure(),
		Saved: saved, SavedBytes: saved.CountBytes(s.file),
	}
}

// schedule collects the disk operations and the next deadline of one pass over the transfers.
type schedule struct {
	now        time.Duration
	epoch      wire.Epoch
	operations []Operation
	deadline   time.Duration
	// sessionEnded is that of the Manager.
	sessionEnded bool
	// approvalDeadline is set by Manager.AwaitApprovals.
	approvalDeadline time.Duration
}

// isDue reports whether dueAt has passed, and otherwise makes it a deadline.
func (s *schedule) isDue(dueAt time.Duration) bool {
	if dueAt > s.now {
		s.deadline = min(s.deadline, dueAt)
	}
	return dueAt <= s.now
}

func (s *schedule) canStartOperation(transfer *state) bool {
	return !transfer.operationPending && (!transfer.diskFailing || s.isDue(transfer.failedAt+diskRetryInterval))
}

// isDiskBlocked reports whether the operations of an unfinished transfer fail or do not return.
func (s *schedule) isDiskBlocked(transfer *state) bool {
	return !transfer.isTerminal() && transfer.failure == "" &&
		(transfer.diskFailing || transfer.operationPending && s.isDue(transfer.operationStartedAt+diskStallTimeout))
}

func (s *schedule) startOperation(transfer *state, kind OperationKind, chunks []Chunk) {
	transfer.operationPending, transfer.operationStartedAt = true, s.now
	s.operations = append(s.operations, Operation{
		Kind: kind, Transfer: transfer.id, Epoch: s.epoch, File: transfer.file, Chunks: chunks,
		HasSavedChunks: len(transfer.record.GetSaved()) > 0,
	})
}

// startLastOperation releases a transfer whose outcome has been reported.
func (s *schedule) startLastOperation(transfer *state, kind OperationKind) {
	if !transfer.isReleased {
		s.startOperation(transfer, kind, nil)
		s.operations[len(s.operations)-1].IsLast = true
	}
}
