package native

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
)

// No call to a blocked disk, such as a dead network share, can be interrupted. The session abandons it instead.

const (
	// blockedReadTimeout is how long a blocked source holds back other files, or an instance that has stopped.
	blockedReadTimeout = time.Second
	// blockedDiskTimeout applies where abandoning a call loses information. It covers a disk that has to spin up.
	blockedDiskTimeout = 30 * time.Second
)

var (
	errSourceBlocked = errors.New("client: the source does not respond")
	errStoreBlocked  = fmt.Errorf("client: the store has not responded for at least %v", blockedDiskTimeout)
)

// getLifecycle reports whether the engine has stopped and, if so, whether a later instance can resume the session.
func (s *Session) getLifecycle() (isStopped, isResumable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isStopped = !s.engine.NeedsSourceReads()
	return isStopped, isStopped && !s.engine.HasSessionEnded()
}

func (o *storageOutput) executeOperation(operation transfer.Operation) transfer.Result {
	switch operation.Kind {
	case transfer.ReadSource, transfer.CloseSource:
		return o.executeOnSource(operation, o.readSemaphore)
	case transfer.CheckSource:
		return o.executeOnSource(operation, o.checkSemaphore)
	case transfer.AwaitState:
		return transfer.Result{Operation: operation, Err: o.waitForState()}
	}
	var result transfer.Result
	if err := o.callStore(func() { result = o.executeOnStore(operation) }, o.shouldAbandonStore); err != nil {
		return transfer.Result{Operation: operation, Err: err}
	}
	return result
}

func (o *storageOutput) executeOnSource(operation transfer.Operation, semaphore chan struct{}) transfer.Result {
	semaphore <- struct{}{}
	releaseSlot := sync.OnceFunc(func() { <-semaphore })
	defer releaseSlot()
	var monitor diskMonitor
	o.sourceMonitors.Store(operation.Transfer, &monitor)
	defer o.sourceMonitors.Delete(operation.Transfer)

	// An abandoned read still writes to its chunks.
	copied, results := operation, make(chan transfer.Result, 1)
	copied.Chunks = slices.Clone(operation.Chunks)
	var cause error
	if monitor.runCall(func() { results <- o.executor.Execute(copied) }, func(blockedTime time.Duration) bool {
		if blockedTime >= blockedReadTimeout {
			releaseSlot()
			cause = o.checkBlockedSource(operation.Kind, blockedTime)
		}
		return cause != nil
	}) {
		return <-results
	}
	releaseSource := o.executor.AbandonSource(operation.Transfer)
	go func() {
		<-results
		releaseSource()
	}()
	return transfer.Result{Operation: operation, Err: cause}
}

// checkBlockedSource returns the error with which to abandon an operation, or nil to keep waiting.
func (o *storageOutput) checkBlockedSource(kind transfer.OperationKind, blockedTime time.Duration) error {
	switch isStopped, isResumable := o.session.getLifecycle(); {
	case isResumable:
		return transfer.ErrInterrupted
	case kind != transfer.CheckSource && isStopped, kind == transfer.CheckSource && blockedTime >= blockedDiskTimeout:
		return errSourceBlocked
	}
	return nil
}

func (o *storageOutput) executeOnStore(operation transfer.Operation) transfer.Result {
	o.storeSemaphore <- struct{}{}
	defer func() { <-o.storeSemaphore }()
	if o.isStoreAbandoned.Load() {
		return transfer.Result{Operation: operation, Err: errStoreBlocked}
	}
	if kind := operation.Kind; kind == transfer.OpenFile || kind == transfer.VerifyFile || kind == transfer.PublishFile ||
		kind == transfer.WithholdFile {
		o.pendingFileSize.Add(int64(operation.File.Size))
		defer o.pendingFileSize.Add(-int64(operation.File.Size))
	}
	return o.executor.Execute(operation)
}

func (o *storageOutput) callStore(call func(), shouldAbandon func(blockedTime time.Duration) bool) error {
	if !o.storeMonitor.runCall(call, shouldAbandon) {
		return errStoreBlocked
	}
	return nil
}

// shouldAbandonStore is true only for a stopped engine, which repeats no operation, and then stays true.
// To the next instance, an abandoned store looks like that of a crash.
func (o *storageOutput) shouldAbandonStore(blockedTime time.Duration) bool {
	if blockedTime >= blockedDiskTimeout {
		// After the session's end, there may be no next instance to publish the files of a slow disk.
		processingTime := time.Duration(o.pendingFileSize.Load()) * transfer.SlowDiskTimePerByte
		if isStopped, isResumable := o.session.getLifecycle(); isResumable || isStopped && blockedTime >= blockedDiskTimeout+processingTime {
			o.isStoreAbandoned.Store(true)
		}
	}
	return o.isStoreAbandoned.Load()
}

// waitForState returns nil once the newest state is stored.
func (o *storageOutput) waitForState() error { return o.waitForSequence(o.stateSequence.Load()) }

// waitForSequence is writeState for a caller that a blocked store may hold back no longer than a transfer.
func (o *storageOutput) waitForSequence(sequence uint64) error {
	if o.unwritten.Load() == nil || o.storedSequence.Load() >= sequence {
		return nil
	}
	var writeErr error
	if err := o.callStore(func() { writeErr = o.writeState(sequence) }, func(blockedTime time.Duration) bool {
		return o.shouldAbandonStore(blockedTime) || blockedTime >= transfer.DiskTimeout
	}); err != nil {
		return err
	}
	return writeErr
}
