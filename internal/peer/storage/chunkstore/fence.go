package chunkstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// A writer holds the file lock from the check of its authority to the end of its
// write. A successor first revokes that authority and then tries the lock. If the
// lock is free, every later write of the old writer fails its check. If not, a write
// has passed the check and may complete at any time, so the successor replaces the
// file with a copy and leaves the old writer an unlinked inode.

const (
	// A successor tries the lock for about 100 ms before it copies up to 2 GiB.
	// A write that is not blocked takes well under a millisecond.
	lockAttemptCount  = 20
	lockRetryInterval = 5 * time.Millisecond
)

var errLocked = errors.New("chunkstore: the partial file is locked by another handle")

// fence says which handle may write one transfer within an instance.
type fence struct {
	// namesMutex serializes OpenFile, Publish and RemoveFile, which change names.
	namesMutex sync.Mutex
	// epoch is the newest epoch accepted so far.
	epoch wire.Epoch
	// writer is the number of the handle that may write. Incrementing it revokes that handle.
	writer uint64
}

func (s *session) getFence(id wire.TransferID) *fence {
	s.fenceMutex.Lock()
	defer s.fenceMutex.Unlock()
	if s.fences[id] == nil {
		s.fences[id] = &fence{}
	}
	return s.fences[id]
}

func (s *session) revokeWriter(revoked *fence) {
	s.fenceMutex.Lock()
	defer s.fenceMutex.Unlock()
	revoked.writer++
}

// checkOwner fails if the session is closed or a newer instance has opened it.
func (s *session) checkOwner() error {
	if s.closed.Load() {
		return fs.ErrClosed
	}
	if exists, err := checkExists(s.files, s.instanceDirectory); !exists {
		return cmp.Or(err, store.ErrReplaced)
	}
	return nil
}

// runAsOwner returns the result of operation only if this instance owned the
// session throughout.
func (s *session) runAsOwner(operation func() error) error {
	if err := s.checkOwner(); err != nil {
		return err
	}
	err := operation()
	return cmp.Or(s.checkOwner(), err)
}

// becomeWriter revokes all other handles of the transfer in this instance.
func (f *file) becomeWriter(epoch wire.Epoch) error {
	f.session.fenceMutex.Lock()
	defer f.session.fenceMutex.Unlock()
	if err := store.AdvanceEpoch(&f.fence.epoch, epoch); err != nil {
		return err
	}
	f.fence.writer++
	f.writer, f.epoch = f.fence.writer, epoch
	return nil
}

// checkWriter fails if the handle is revoked or epoch is stale.
func (f *file) checkWriter(epoch wire.Epoch) error {
	if err := f.session.checkOwner(); err != nil {
		return err
	}
	f.session.fenceMutex.Lock()
	defer f.session.fenceMutex.Unlock()
	if f.writer != f.fence.writer {
		return fmt.Errorf("%w: transfer %s was reopened or removed", store.ErrStaleEpoch, f.id)
	}
	f.epoch = max(f.epoch, epoch)
	return store.AdvanceEpoch(&f.fence.epoch, epoch)
}

// modifyFenced runs modify atomically with the check that the handle may write.
func (f *file) modifyFenced(epoch wire.Epoch, modify func() error) error {
	// This first check keeps a revoked handle from contending for its successor's lock.
	if err := f.checkWriter(epoch); err != nil {
		return err
	}
	if err := f.openPartial(); err != nil {
		return err
	}
	if locked, err := f.acquireLock(); !locked {
		return cmp.Or(err, errLocked)
	}
	err := f.checkWriter(epoch)
	if err == nil {
		err = modify()
	}
	return cmp.Or(err, f.partial.Unlock())
}

func (f *file) acquireLock() (bool, error) {
	for range lockAttemptCount {
		if locked, err := f.partial.TryLock(); locked || err != nil {
			return locked, err
		}
		time.Sleep(lockRetryInterval)
	}
	return false, nil
}

// excludeEarlierWriters ensures that no revoked handle can change f.partial.
func (f *file) excludeEarlierWriters() error {
	locked, err := f.acquireLock()
	if err != nil {
		return err
	}
	if locked {
		return f.partial.Unlock()
	}
	files, path := f.session.files, f.session.getPartialPath(f.id)
	if err := replaceFile(files, path, newFileReader(f.partial)); err != nil {
		return err
	}
	_ = f.partial.Close()
	f.partial, err = files.OpenFile(path, os.O_RDWR)
	return err
}
