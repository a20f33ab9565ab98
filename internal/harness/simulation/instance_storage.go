package simulation

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/peer/backfill"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/wire"
)

const (
	outputDirectory = "/received"
	// healthyDiskDelay bounds the wait before a disk operation runs, and again before its result arrives.
	healthyDiskDelay = 5 * time.Millisecond
	// stateRetryInterval is the pause before a failed write of the state is repeated.
	stateRetryInterval = time.Second
)

// storage is an instance's access to the real chunk store.
type storage struct {
	stored   store.Session
	executor *transferio.Executor
	// state is the newest state from the engine.
	state           []byte
	isStateUnstored bool
	hasDiskFailed   bool
}

// openStore returns the state that an earlier instance stored.
func (i *instance) openStore() (state []byte, err error) {
	disk, s := i.peer.getDisk(), i.peer.session
	listDurable := func(id wire.TransferID) wire.Ranges {
		if s.isDelivery(id) {
			return nil
		}
		return s.getFile(id).listDurableChunks(disk)
	}
	if i.stored, err = i.record.TapStore(chunkstore.NewOnFileSystem(disk, outputDirectory),
		listDurable).OpenSession(s.id, i.peer.role); err != nil {
		return nil, err
	}
	i.executor = transferio.NewExecutor(i.stored, func(id wire.TransferID) (io.ReaderAt, error) {
		if outgoing := i.engine.FindOutgoingFile(id); outgoing == nil {
			return nil, fs.ErrNotExist
		} else if backfill.IsUpload(outgoing.File) {
			content, err := i.peer.readRecordingChunks(outgoing.Source)
			return bytes.NewReader(content), err
		}
		return s.getFile(id), nil
	})
	return i.stored.LoadState()
}

func (i *instance) drawDiskDelay() time.Duration {
	return timerResolution + i.simulator.DrawDuration(i.peer.maxDiskDelay)
}

func (i *instance) StartOperation(operation transfer.Operation) {
	i.loops.operations.countEvent(i)
	i.scheduleTask(i.drawDiskDelay(), func() {
		if operation.IsLast {
			_ = i.writeState() // As in package native, a failing disk does not hold back the operation.
		}
		result := transfer.Result{Operation: operation}
		if operation.Kind == transfer.AwaitState {
			result.Err = i.writeState()
		} else {
			result = i.executor.Execute(operation)
		}
		if result.Err != nil {
			i.hasDiskFailed = true
			i.logf("disk operation %d of transfer %d failed: %v", operation.Kind, operation.Transfer, result.Err)
		}
		i.scheduleEvent(i.drawDiskDelay(), func(now time.Duration) { i.engine.HandleOperationResult(now, result) })
	})
}

func (i *instance) SaveState(state []byte) {
	if !i.isStateUnstored {
		i.scheduleEvent(i.drawDiskDelay(), i.writeStateInBackground)
	}
	i.state, i.isStateUnstored = state, true
}

func (i *instance) writeStateInBackground(now time.Duration) {
	if err := i.writeState(); errors.Is(err, store.ErrReplaced) {
		i.engine.StoreReplaced(now)
	} else if err != nil && !i.isStopped {
		i.scheduleEvent(stateRetryInterval, i.writeStateInBackground)
	}
}

func (i *instance) writeState() (err error) {
	if i.isStateUnstored {
		err = i.stored.SaveState(i.state)
		i.isStateUnstored = err != nil
	}
	return err
}

// changeDurably runs a user's call. It returns history.ErrNotStored if the change
// applies, but the disk fails or is too slow for the user to wait.
func (i *instance) changeDurably(change func(now time.Duration) error) (err error) {
	i.handleEvent(func(now time.Duration) { err = change(now) })
	if err == nil && (i.peer.maxDiskDelay > healthyDiskDelay || i.writeState() != nil) {
		return history.ErrNotStored
	}
	return err
}
