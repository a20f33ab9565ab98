package chunkstore

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

const (
	stateFileName       = "state"
	partialSuffix       = ".part"
	pendingRecordSuffix = ".pending"
	nameRecordSuffix    = ".name"
	copyMarkerSuffix    = ".copy"
)

// FormatPartialName returns the base name of the file that holds an unfinished
// transfer, with each byte at its final offset.
func FormatPartialName(id wire.TransferID) string {
	return fmt.Sprintf("%016x%s", uint64(id), partialSuffix)
}

// session implements [store.Session].
type session struct {
	files           filesystem.FileSystem
	outputDirectory string
	// instanceDirectory exists until a newer instance opens the session.
	instanceDirectory string
	identity          identity
	closed            atomic.Bool

	// wasStateStale is set by LoadState.
	wasStateStale bool
	// stateMutex serializes SaveState, and protects mayHaveStaleMarker.
	stateMutex         sync.Mutex
	mayHaveStaleMarker bool
	// fenceMutex protects fences and their epoch and writer. It is never held during I/O.
	fenceMutex sync.Mutex
	fences     map[wire.TransferID]*fence
}

func newSession(parent *Store, instanceDirectory string, instance identity) *session {
	return &session{
		files:             parent.files,
		outputDirectory:   parent.directory,
		instanceDirectory: instanceDirectory,
		identity:          instance,
		fences:            map[wire.TransferID]*fence{},
	}
}

func (s *session) getPartialPath(id wire.TransferID) string {
	return filepath.Join(s.instanceDirectory, FormatPartialName(id))
}

func (s *session) getNameRecordPath(id wire.TransferID) string {
	return filepath.Join(s.instanceDirectory, fmt.Sprintf("%016x%s", uint64(id), nameRecordSuffix))
}

func (s *session) getPendingRecordPath(id wire.TransferID) string {
	return replaceSuffix(s.getPartialPath(id), pendingRecordSuffix)
}

// replaceSuffix returns the path of another file of the transfer whose partial file is partialPath.
func replaceSuffix(partialPath, suffix string) string {
	return strings.TrimSuffix(partialPath, partialSuffix) + suffix
}

func (s *session) GetIdentity() (storeID string, startCount uint64) {
	return s.identity.storeID, s.identity.startCount
}

func (s *session) LoadState() (state []byte, err error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	err = s.runAsOwner(func() error {
		if s.wasStateStale, err = checkExists(s.files, s.getStaleMarkerPath()); err != nil {
			return err
		}
		s.mayHaveStaleMarker = s.wasStateStale
		state, err = readFileIfExists(s.files, filepath.Join(s.instanceDirectory, stateFileName))
		return err
	})
	return state, err
}

func (s *session) SaveState(state []byte) error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return s.runAsOwner(func() error {
		err := replaceFile(s.files, filepath.Join(s.instanceDirectory, stateFileName), bytes.NewReader(state))
		if err == nil {
			s.removeStaleMarkerLocked()
		}
		return err
	})
}

func (s *session) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error) {
	if err := info.Validate(); err != nil {
		return nil, nil, err
	}
	f := &file{session: s, id: id, info: info, fence: s.getFence(id)}
	f.fence.namesMutex.Lock()
	defer f.fence.namesMutex.Unlock()
	if err := f.becomeWriter(epoch); err != nil {
		return nil, nil, err
	}
	if err := s.runAsOwner(f.loadFromDisk); err != nil {
		_ = f.Close()
		return nil, nil, err
	}
	return f, f.durable, nil
}

func (s *session) RemoveFile(id wire.TransferID) error {
	removed := s.getFence(id)
	removed.namesMutex.Lock()
	defer removed.namesMutex.Unlock()
	s.revokeWriter(removed)
	return s.runAsOwner(func() error { return removeTransferFiles(s.files, s.getPartialPath(id)) })
}

func removeTransferFiles(files filesystem.FileSystem, partialPath string) error {
	// A name record without a partial file would mean published, hence the order.
	for _, suffix := range []string{nameRecordSuffix, pendingRecordSuffix, copyMarkerSuffix, partialSuffix} {
		path := replaceSuffix(partialPath, suffix)
		if err := errors.Join(files.RemoveAll(path), files.RemoveAll(path+temporarySuffix)); err != nil {
			return err
		}
	}
	return nil
}

// Close makes further calls fail. Each file is still closed by its own Close.
func (s *session) Close() error {
	s.closed.Store(true)
	return nil
}
