// Package chunkstore implements [store.Store] on a file system.
//
//	DIRECTORY/NAME                      a published file
//	DIRECTORY/.galewright/v1-HASH/      one session and role, in format version 1
//	    STORE_ID.START_COUNT/           the instance directory
//	        state                       the saved state
//	        state.stale                 exists if the disk has since refused a state with a mute or a pause
//	        TRANSFER_ID.part            the file's bytes, one SHA-256 per chunk, and the sync bitmap; see recovery.go
//	        TRANSFER_ID.pending         the relative path that a verified file is about to get; see location.go
//	        TRANSFER_ID.name            the same record, once the file is published
//	        TRANSFER_ID.copy            exists if the file is published by copying it to another device
//	DIRECTORY/.galewright/ended/        markers of ended sessions; see retention.go
//
// A new instance takes over by renaming the instance directory, which invalidates
// every path that the old instance knows. Writes through descriptors that are
// already open are fenced as described in fence.go. A takeover never waits for the
// old instance, which may be paused indefinitely.
package chunkstore

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// metadataDirectoryName cannot collide with a published name, which never starts with a dot.
	metadataDirectoryName = ".galewright"
	// maxTakeoverAttemptCount bounds the retries after losing a race to other instances.
	maxTakeoverAttemptCount = 100
)

// Store keeps sessions and received files in one directory, which it creates on first use.
type Store struct {
	files     filesystem.FileSystem
	directory string
}

var _ store.Store = (*Store)(nil)

// New returns a store on the host's file system that publishes files in directory.
func New(directory string) *Store { return NewOnFileSystem(filesystem.Host{}, directory) }

// NewOnFileSystem is [New] on another file system.
func NewOnFileSystem(files filesystem.FileSystem, directory string) *Store {
	return &Store{files: files, directory: filepath.Clean(directory)}
}

// identity is the name of an instance directory.
type identity struct {
	storeID    string
	startCount uint64
}

func (i identity) String() string { return fmt.Sprintf("%s.%d", i.storeID, i.startCount) }

// OpenSession implements [store.Store].
func (s *Store) OpenSession(sessionID string, role wire.Role) (store.Session, error) {
	// Hashing makes any session ID a safe name, also where names ignore letter case.
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", role, sessionID))
	directory := filepath.Join(s.directory, metadataDirectoryName, fmt.Sprintf("v1-%x", digest[:16]))
	// This precedes the takeover, which would keep the expired state of this session. A failure only leaves old data.
	_ = removeExpiredSessions(s.files, filepath.Dir(directory))
	for attemptCount := 1; ; attemptCount++ {
		if err := s.createSessionDirectory(directory); err != nil {
			return nil, fmt.Errorf("chunkstore: create session %q: %w", sessionID, err)
		}
		instance, err := s.takeOverSession(directory)
		if err == nil {
			return newSession(s, filepath.Join(directory, instance.String()), instance), nil
		}
		if !errors.Is(err, fs.ErrNotExist) || attemptCount == maxTakeoverAttemptCount {
			return nil, fmt.Errorf("chunkstore: open session %q: %w", sessionID, err)
		}
		// An interrupted removal of an ended session leaves directory empty.
		removeDirectoryIfEmpty(s.files, directory)
	}
}

// createSessionDirectory atomically creates directory with one instance directory
// in it, unless it exists.
func (s *Store) createSessionDirectory(directory string) error {
	if exists, err := checkExists(s.files, directory); exists || err != nil {
		return err
	}
	if err := filesystem.CreateDirectoryDurably(s.files, s.directory, 0o777); err != nil {
		return err
	}
	first := identity{storeID: rand.Text()}
	temporary := directory + "." + first.storeID
	err := s.files.MkdirAll(filepath.Join(temporary, first.String()), 0o700)
	if err == nil {
		err = s.files.Rename(temporary, directory)
	}
	if err != nil {
		_ = s.files.RemoveAll(temporary)
		if exists, _ := checkExists(s.files, directory); exists {
			return nil // created by a concurrent instance
		}
	}
	return err
}

// takeOverSession increments the start count. The rename is a compare-and-swap:
// it fails with [fs.ErrNotExist] if another instance was faster.
func (s *Store) takeOverSession(directory string) (identity, error) {
	current, err := findInstance(s.files, directory)
	if err != nil {
		return identity{}, err
	}
	next := identity{storeID: current.storeID, startCount: current.startCount + 1}
	if err := s.files.Rename(
		filepath.Join(directory, current.String()), filepath.Join(directory, next.String()),
	); err != nil {
		return identity{}, err
	}
	// The instance that created the parents may have crashed before it synced them.
	for _, path := range []string{directory, filepath.Dir(directory), s.directory} {
		if err := s.files.SyncDirectory(path); err != nil {
			return identity{}, err
		}
	}
	return next, nil
}

func findInstance(files filesystem.FileSystem, directory string) (identity, error) {
	entries, err := files.ReadDir(directory)
	if err != nil {
		return identity{}, err
	}
	for _, entry := range entries {
		storeID, suffix, _ := strings.Cut(entry.Name(), ".")
		if startCount, err := strconv.ParseUint(suffix, 10, 64); err == nil && entry.IsDir() {
			return identity{storeID: storeID, startCount: startCount}, nil
		}
	}
	return identity{}, fmt.Errorf("instance directory in %s: %w", directory, fs.ErrNotExist)
}
