package native

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/peer/backfill"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxConcurrentOperations lets the fsyncs of small files overlap.
	maxConcurrentOperations = 8
	// stateRetryInterval is the pause before a failed write of the state is repeated.
	stateRetryInterval = time.Second
)

// storageOutput performs the engine's disk work on other goroutines.
type storageOutput struct {
	session    *Session
	stored     writableStore
	executor   *transferio.Executor
	operations sync.WaitGroup
	devices    sourceDevices
	// Each class of operation has its own semaphore, so that a blocked disk stops no other.
	readSemaphore, checkSemaphore, storeSemaphore chan struct{}

	// sourceMonitors holds the *diskMonitor of each transfer that has an operation on its source.
	sourceMonitors sync.Map
	storeMonitor   diskMonitor
	// pendingFileSize is the size of the files that the store is opening, verifying or publishing.
	pendingFileSize  atomic.Int64
	isStoreAbandoned atomic.Bool

	// failure is the error of the last operation of failedTransfer. The session's mutex protects both.
	failure        string
	failedTransfer wire.TransferID

	// unwritten is the newest state until it is stored.
	unwritten atomic.Pointer[[]byte]
	// stateSequence numbers the newest state, and storedSequence one that is stored or superseded by a stored one.
	stateSequence, storedSequence atomic.Uint64
	// stopSequence numbers the first state with the newest mute or pause.
	stopSequence atomic.Uint64
	// writeSemaphore orders writes of the state and protects the fields below.
	writeSemaphore chan struct{}
	retryTimer     clock.Timer
	closed         bool
	closeErr       error
}

func (o *storageOutput) initialize(session *Session, stored writableStore) {
	o.session, o.stored = session, stored
	o.executor = transferio.NewExecutor(stored, o.openSource)
	o.writeSemaphore = make(chan struct{}, 1)
	o.readSemaphore = make(chan struct{}, maxConcurrentOperations)
	o.checkSemaphore = make(chan struct{}, maxConcurrentOperations)
	o.storeSemaphore = make(chan struct{}, maxConcurrentOperations)
}

func (o *storageOutput) openSource(id wire.TransferID) (io.ReaderAt, error) {
	s := o.session
	if s.config.IsSFU {
		// An SFU keeps no state, and finds every source by its transfer.
		return s.config.OpenSource(id.String())
	}
	s.mutex.Lock()
	outgoing := s.engine.FindOutgoingFile(id)
	s.mutex.Unlock()
	if outgoing == nil {
		return nil, fmt.Errorf("client: source of transfer %d: %w", id, fs.ErrNotExist)
	}
	if backfill.IsUpload(outgoing.File) {
		return s.recording.openUpload(outgoing)
	}
	source, err := s.config.OpenSource(outgoing.Source)
	if err == nil {
		o.devices.recordSource(outgoing.Source)
	}
	if err != nil || !outgoing.WholeSource {
		return source, o.devices.checkMissing(outgoing.Source, err)
	}
	return newWholeSource(source, outgoing, func() {
		if monitor, isMonitored := o.sourceMonitors.Load(id); isMonitored {
			monitor.(*diskMonitor).recordProgress()
		}
	})
}

func (o *storageOutput) StartOperation(operation transfer.Operation) {
	o.operations.Go(func() {
		if operation.IsLast {
			o.session.application.transfers.waitForTasks()
		}
		result := o.executeOperation(operation)
		if result.Err != nil {
			o.session.config.Logger.Warn("disk operation failed", "transfer", operation.Transfer, "error", result.Err)
		}
		o.session.handleEvent(func(now time.Duration) {
			o.recordOutcomeLocked(result)
			o.session.engine.HandleOperationResult(now, result)
		})
	})
}

func (o *storageOutput) recordOutcomeLocked(result transfer.Result) {
	if result.Err != nil {
		o.failedTransfer, o.failure = result.Transfer, result.Err.Error()
	} else if result.Transfer == o.failedTransfer {
		o.failure = ""
	}
	o.session.application.updateDetailLocked()
}

func (o *storageOutput) SaveState(state []byte) {
	o.unwritten.Store(&state)
	o.stateSequence.Add(1)
	// Close reports an abandoned write.
	o.operations.Go(func() { _ = o.callStore(o.writeStateInBackground, o.shouldAbandonStore) })
}

func (o *storageOutput) writeStateInBackground() {
	if err := o.writeState(o.stateSequence.Load()); errors.Is(err, store.ErrReplaced) {
		o.session.handleEvent(o.session.engine.StoreReplaced)
	} else if err != nil {
		o.session.config.Logger.Warn("state write failed", "error", err)
	}
}

// writeState returns nil once the state numbered sequence, or a newer one, is stored.
func (o *storageOutput) writeState(sequence uint64) error {
	o.writeSemaphore <- struct{}{}
	defer func() { <-o.writeSemaphore }()
	// SaveState sets these in the opposite order, so state is at least as new as newestSequence.
	newestSequence := o.stateSequence.Load()
	state := o.unwritten.Load()
	if state == nil || o.storedSequence.Load() >= sequence {
		return nil
	}
	if o.closed || o.isStoreAbandoned.Load() {
		return engine.ErrEnded
	}
	o.stopRetryLocked()
	if err := o.stored.SaveState(*state); err != nil {
		if o.stopSequence.Load() > o.storedSequence.Load() {
			// The caller is told of err in any case.
			_ = store.MarkStateStale(o.stored)
		}
		o.retryTimer = o.session.config.Clock.AfterFunc(stateRetryInterval, func() { go o.writeStateInBackground() })
		return fmt.Errorf("client: save state: %w", err)
	}
	o.unwritten.CompareAndSwap(state, nil)
	o.storedSequence.Store(newestSequence)
	return nil
}

func (o *storageOutput) stopRetryLocked() {
	if o.retryTimer != nil {
		o.retryTimer.Stop()
	}
}

func (o *storageOutput) close(sessionEnded bool) {
	o.operations.Wait()
	var releaseErr error
	var release sync.WaitGroup
	// An abandoned store is still released when it responds again.
	release.Go(func() { releaseErr = o.releaseStore(sessionEnded) })
	if o.closeErr = o.callStore(release.Wait, o.shouldAbandonStore); o.closeErr == nil {
		o.closeErr = releaseErr
	}
}

func (o *storageOutput) releaseStore(sessionEnded bool) error {
	// This waits for abandoned operations.
	for range maxConcurrentOperations {
		o.storeSemaphore <- struct{}{}
		defer func() { <-o.storeSemaphore }()
	}
	o.executor.Close()
	writeErr := o.writeState(o.stateSequence.Load())
	if sessionEnded || errors.Is(writeErr, store.ErrReplaced) {
		// No later instance continues from this state.
		writeErr = nil
	}
	o.writeSemaphore <- struct{}{}
	defer func() { <-o.writeSemaphore }()
	o.stopRetryLocked()
	if sessionEnded && !o.isStoreAbandoned.Load() {
		// A failure only leaves the state on the disk.
		_ = o.stored.MarkEnded()
	}
	o.closed = true
	return errors.Join(writeErr, o.stored.Close())
}
