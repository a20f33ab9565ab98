// Package transfer holds the state of a peer's file transfers: which segments
// to send, what to write to disk and what to commit to the registry. It has no
// I/O, goroutines or clock. Its caller numbers, paces and acknowledges segments.
//
// Sizes are nominal unless a comment says otherwise: in a byte-scaled load test
// they include the elided bytes.
package transfer

import (
	"errors"
	"time"
)

// Timing.
const (
	// DiskTimeout is how long a transfer's disk operations may keep failing before
	// the transfer fails. It leaves a user time to free space or reattach a drive.
	DiskTimeout = 10 * time.Minute
	// diskStallTimeout is how long an operation may run before its disk is reported, although segments still flow.
	diskStallTimeout = 10 * time.Second
	// readStallTimeout is how long a read of one source may use the read-ahead of all.
	readStallTimeout = 2 * time.Second
	// diskRetryInterval separates the repetitions of a failed operation.
	diskRetryInterval = time.Second
	// storeInterval is how long complete chunks collect for one fsync and one
	// registry write. It is also the step in which a user sees progress.
	storeInterval = time.Second
	// changeInterval is the least time between two registry batches. It bounds
	// the write rate of a session that sends many small files.
	changeInterval = 50 * time.Millisecond
	// changeRetryInterval follows a batch that changed nothing, so that a
	// disagreement with the registry cannot become a busy loop.
	changeRetryInterval = 500 * time.Millisecond
	// backpressureDelay hides the ordinary waits for a disk or a commit, which
	// take up to three round trips of a satellite link.
	backpressureDelay = 2 * time.Second
	// silenceTimeout is the gap in progress beyond which a later short wait does not reset the stall timer.
	silenceTimeout = time.Second
	// completionTimeout is how long a sender whose segments are all acknowledged waits before it asks what the
	// receiver really holds. It covers storeInterval and the commit that usually ends the wait.
	completionTimeout = 3 * time.Second
	// readAheadDuration is how much sending time the chunks read in advance cover.
	readAheadDuration = 500 * time.Millisecond
)

// Limits, in bytes unless the name says otherwise.
const (
	// maxActiveCount is the number of files in the pipeline at once. It fills
	// 20 Mbit/s at a round trip of 600 ms with files of 50 kB.
	maxActiveCount = 64
	// maxPendingRetryCount bounds the reads of failing sources, so that they leave the driver free for others.
	maxPendingRetryCount = 2
	// A batch for the registry is closed at either limit. The size takes one second at 128 kbit/s.
	maxBatchChangeCount = 256
	maxBatchSize        = 16 << 10
	maxFailureSize      = 200
	// maxCorruptChunkCount ends a transfer whose sender keeps damaging its chunks.
	maxCorruptChunkCount = 16

	minReadAheadSize = 128 << 10
	maxReadAheadSize = 4 << 20
	// sendBufferSize bounds the chunks that are read and not fully acknowledged.
	sendBufferSize = 12 << 20

	// storeBatchSize starts a write before storeInterval has passed.
	storeBatchSize = 4 << 20
	// MaxWindowSize bounds the complete chunks that wait for the receiver's disk.
	MaxWindowSize = 16 << 20
	// maxPartialSize bounds the receiver's incomplete chunks. A sender's buffer fits in it.
	maxPartialSize = 16 << 20
)

// Errors of Manager.SendFile.
var (
	// ErrTooManyTransfers refuses a file beyond wire.MaxUnfinishedTransferCount or wire.MaxUnfinishedOfferSize.
	ErrTooManyTransfers = errors.New("transfer: too many unfinished transfers")
	// ErrAlreadyEnded means that this instance has reported the outcome of the transfer.
	ErrAlreadyEnded = errors.New("transfer: the transfer has already ended")
)
