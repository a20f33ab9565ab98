package history

import (
	"crypto/sha256"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// DurableChunkLister returns the chunks of a transfer that would survive a crash
// now, from the generator's own view of the disk under a store.
type DurableChunkLister func(id wire.TransferID) wire.Ranges

// TapStore returns a store that records the successful file operations of inner.
// After a sync it records what listDurable returns, not what inner claims.
func (i *Instance) TapStore(inner store.Store, listDurable DurableChunkLister) store.Store {
	return storeTap{inner, i, listDurable}
}

type storeTap struct {
	inner       store.Store
	instance    *Instance
	listDurable DurableChunkLister
}

func (s storeTap) OpenSession(sessionID string, role wire.Role) (store.Session, error) {
	session, err := s.inner.OpenSession(sessionID, role)
	if err != nil {
		return nil, err
	}
	return sessionTap{session, s.instance, s.listDurable}, nil
}

type sessionTap struct {
	store.Session
	instance    *Instance
	listDurable DurableChunkLister
}

func (s sessionTap) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File,
	wire.Ranges, error) {
	start := s.instance.recorder.now()
	file, durable, err := s.Session.OpenFile(epoch, id, info)
	if err != nil {
		return nil, nil, err
	}
	s.instance.recordStoreOperation(start, nil, StoreOperation{
		Kind: FileOpened, Transfer: id, Epoch: epoch, Durable: copyRanges(durable),
	})
	return &fileTap{file, s.instance, s.listDurable, id}, durable, nil
}

func (s sessionTap) RemoveFile(id wire.TransferID) error {
	start := s.instance.recorder.now()
	err := s.Session.RemoveFile(id)
	s.instance.recordStoreOperation(start, err, StoreOperation{Kind: FileRemoved, Transfer: id})
	return err
}

type fileTap struct {
	store.File
	instance    *Instance
	listDurable DurableChunkLister
	id          wire.TransferID
}

func (f *fileTap) WriteChunk(epoch wire.Epoch, index uint32, data []byte, digest [sha256.Size]byte) error {
	start := f.instance.recorder.now()
	err := f.File.WriteChunk(epoch, index, data, digest)
	f.instance.recordStoreOperation(start, err, StoreOperation{
		Kind: ChunkWritten, Transfer: f.id, Epoch: epoch, Chunk: index,
	})
	return err
}

func (f *fileTap) Sync() (wire.Ranges, error) {
	start := f.instance.recorder.now()
	durable, err := f.File.Sync()
	f.instance.recordStoreOperation(start, err, StoreOperation{
		Kind: FileSynced, Transfer: f.id, Durable: copyRanges(f.listDurable(f.id)),
	})
	return durable, err
}

func (f *fileTap) Publish(epoch wire.Epoch) (string, error) {
	start := f.instance.recorder.now()
	location, err := f.File.Publish(epoch)
	f.instance.recordStoreOperation(start, err, StoreOperation{Kind: FilePublished, Transfer: f.id, Epoch: epoch})
	return location, err
}

func (f *fileTap) Withhold(epoch wire.Epoch) (string, error) { return store.Withhold(f.File, epoch) }

// recordStoreOperation records a call that began at start, unless it failed with err.
func (i *Instance) recordStoreOperation(start time.Duration, err error, operation StoreOperation) {
	if err != nil {
		return
	}
	i.updateSession(func(s *Session, stamp Stamp) {
		operation.Stamp, operation.Elapsed = stamp, stamp.At-start
		s.StoreOperations = append(s.StoreOperations, operation)
	})
}

func copyRanges(ranges wire.Ranges) [][2]uint32 {
	pairs := make([][2]uint32, len(ranges))
	for index, chunks := range ranges {
		pairs[index] = [2]uint32{chunks.Start, chunks.End}
	}
	return pairs
}

func (s sessionTap) MarkStateStale() error { return store.MarkStateStale(s.Session) }

func (s sessionTap) IsStateStale() bool { return store.IsStateStale(s.Session) }
