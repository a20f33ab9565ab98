// Package transferio executes the disk operations of file transfers.
package transferio

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// SourceOpener opens the source of an outgoing transfer. The executor closes a
// source that is an io.Closer, and may open it again. An error that wraps
// fs.ErrNotExist or transfer.ErrSourceChanged fails the transfer; any other is retried.
// So is fs.ErrNotExist after a failed read, because a failed disk is unmounted before it returns.
type SourceOpener func(id wire.TransferID) (io.ReaderAt, error)

// DigestChecker is a source that can change while it is sent.
type DigestChecker interface {
	// CheckDigest fails with transfer.ErrSourceChanged if the source is no longer the offered file.
	CheckDigest() error
}

// Store is the part of a [store.Session] that holds incoming files.
type Store interface {
	OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error)
	RemoveFile(id wire.TransferID) error
}

// Executor runs operations on one store session. Operations of different
// transfers may run concurrently.
type Executor struct {
	session    Store
	openSource SourceOpener
	sources    handleTable[io.ReaderAt]
	files      handleTable[store.File]
	// unreadable holds the transfers whose last read failed.
	unreadable handleTable[struct{}]
}

// NewExecutor returns an Executor that stores incoming files in session.
func NewExecutor(session Store, openSource SourceOpener) *Executor {
	return &Executor{session: session, openSource: openSource}
}

// Execute blocks until operation has ended.
func (e *Executor) Execute(operation transfer.Operation) transfer.Result {
	result := transfer.Result{Operation: operation}
	switch operation.Kind {
	case transfer.ReadSource:
		result.Err = e.readSource(operation)
	case transfer.CloseSource:
		if e.sources.closeHandle(operation.Transfer); operation.IsLast {
			e.unreadable.closeHandle(operation.Transfer)
		}
	case transfer.CheckSource:
		result.Err = e.checkSource(operation.Transfer)
	case transfer.OpenFile:
		result.Durable, result.Err = e.openFile(operation)
	case transfer.AwaitState:
	case transfer.CloseFile:
		e.files.closeHandle(operation.Transfer)
	case transfer.RemoveFile:
		e.files.closeHandle(operation.Transfer)
		result.Err = e.session.RemoveFile(operation.Transfer)
	default:
		result.Err = e.executeOnOpenFile(&result)
	}
	return result
}

// Close releases every open source and file, but not the session. It must not
// overlap Execute.
func (e *Executor) Close() {
	e.sources.closeAll()
	e.files.closeAll()
}

// AbandonSource lets other calls overlap a blocked operation on the source of transfer id.
// The caller calls release when that operation returns.
func (e *Executor) AbandonSource(id wire.TransferID) (release func()) {
	source, _ := e.sources.handles.LoadAndDelete(id)
	return func() {
		closeIfCloser(source)
		// The operation may have been opening the source.
		e.sources.closeHandle(id)
	}
}

func (e *Executor) readSource(operation transfer.Operation) error {
	source, err := e.getSource(operation.Transfer)
	if err != nil {
		return err
	}
	for i := range operation.Chunks {
		chunk := &operation.Chunks[i]
		chunk.Data = make([]byte, operation.File.GetChunkLength(chunk.Index))
		length, err := source.ReadAt(chunk.Data, operation.File.GetChunkOffset(chunk.Index))
		switch {
		case length == len(chunk.Data):
			chunk.Digest = sha256.Sum256(chunk.Data)
		case errors.Is(err, io.EOF):
			return fmt.Errorf("%w: it has fewer than %d bytes", transfer.ErrSourceChanged, operation.File.Size)
		default:
			// The descriptor stays invalid if its disk is reconnected.
			e.sources.closeHandle(operation.Transfer)
			e.unreadable.putHandle(operation.Transfer, struct{}{})
			return fmt.Errorf("read chunk %d: %w", chunk.Index, err)
		}
	}
	e.unreadable.closeHandle(operation.Transfer)
	return nil
}

func (e *Executor) checkSource(id wire.TransferID) error {
	e.sources.closeHandle(id)
	defer e.sources.closeHandle(id)
	source, err := e.getSource(id)
	if checker, isChecker := source.(DigestChecker); isChecker {
		return checker.CheckDigest()
	}
	return err
}

func (e *Executor) getSource(id wire.TransferID) (io.ReaderAt, error) {
	if source, found := e.sources.getHandle(id); found {
		return source, nil
	}
	source, err := e.openSource(id)
	if _, isUnreadable := e.unreadable.getHandle(id); errors.Is(err, fs.ErrNotExist) && !isUnreadable {
		return nil, transfer.ErrSourceMissing
	}
	if err != nil {
		return nil, fmt.Errorf("open the source: %w", err)
	}
	e.sources.putHandle(id, source)
	return source, nil
}

func (e *Executor) openFile(operation transfer.Operation) (wire.Ranges, error) {
	e.files.closeHandle(operation.Transfer)
	file, durable, err := e.session.OpenFile(operation.Epoch, operation.Transfer, operation.File)
	if missing, canTell := file.(store.MissingFile); canTell && operation.HasSavedChunks && missing.WasMissing() {
		return nil, errors.Join(transfer.ErrChunksLost, file.Close())
	}
	if err == nil {
		e.files.putHandle(operation.Transfer, file)
	}
	return durable, err
}

func (e *Executor) executeOnOpenFile(result *transfer.Result) (err error) {
	file, found := e.files.getHandle(result.Transfer)
	if !found {
		return fmt.Errorf("transfer %s: %w", result.Transfer, fs.ErrClosed)
	}
	switch result.Kind {
	case transfer.StoreChunks:
		err = storeChunks(file, result)
	case transfer.VerifyFile:
		err = file.Verify()
	case transfer.PublishFile:
		if result.Location, err = file.Publish(result.Epoch); err == nil {
			e.files.closeHandle(result.Transfer)
		}
	case transfer.WithholdFile:
		if result.Location, err = store.Withhold(file, result.Epoch); errors.Is(err, store.ErrPublished) {
			result.Kind = transfer.PublishFile
			return e.executeOnOpenFile(result)
		} else if errors.Is(err, errors.ErrUnsupported) {
			result.Location, err = e.publishAside(result.Operation)
		}
	default:
		err = fmt.Errorf("operation kind %d: %w", result.Kind, errors.ErrUnsupported)
	}
	return err
}

// publishAside withholds a file in a store that can keep only published files, by giving it the directory withheld/ID.
func (e *Executor) publishAside(operation transfer.Operation) (location string, err error) {
	operation.File = operation.File.CloneVT()
	operation.File.Directory = store.GetWithheldDirectory(operation.Transfer)
	if _, err := e.openFile(operation); err != nil {
		return "", err
	}
	file, _ := e.files.getHandle(operation.Transfer)
	if err := file.Verify(); err != nil {
		return "", err
	}
	return file.Publish(operation.Epoch)
}

func storeChunks(file store.File, result *transfer.Result) (err error) {
	for _, chunk := range result.Chunks {
		if sha256.Sum256(chunk.Data) != chunk.Digest {
			result.Corrupt = result.Corrupt.Add(chunk.Index, chunk.Index+1)
		} else if err := file.WriteChunk(result.Epoch, chunk.Index, chunk.Data, chunk.Digest); err != nil {
			return err
		}
	}
	result.Durable, err = file.Sync()
	return err
}

// handleTable holds the open handle of each transfer.
type handleTable[Handle any] struct{ handles sync.Map }

func (t *handleTable[Handle]) getHandle(id wire.TransferID) (Handle, bool) {
	value, _ := t.handles.Load(id)
	handle, found := value.(Handle)
	return handle, found
}

func (t *handleTable[Handle]) putHandle(id wire.TransferID, handle Handle) {
	t.handles.Store(id, handle)
}

// closeHandle ignores the error of Close, because durability rests on Sync alone.
func (t *handleTable[Handle]) closeHandle(id wire.TransferID) {
	value, _ := t.handles.LoadAndDelete(id)
	closeIfCloser(value)
}

func closeIfCloser(value any) {
	if closer, isCloser := value.(io.Closer); isCloser {
		closer.Close()
	}
}

func (t *handleTable[Handle]) closeAll() {
	for id := range t.handles.Range {
		t.closeHandle(id.(wire.TransferID))
	}
}
