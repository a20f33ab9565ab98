package chunkstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
)

const (
	// endedDirectoryName holds one empty marker file, named v1-HASH.STORE_ID.START_COUNT, per ended session.
	endedDirectoryName = "ended"
	// endedRetention is how long the state of an ended session is kept. Until then, an
	// application that restarts with a new token cannot create the session again.
	endedRetention = 24 * time.Hour
	// abandonedRetention is how long unverified files outlast the last use of their session on a full disk. It is
	// seven times the registry's default idle timeout. If the session still exists, the files are sent again.
	abandonedRetention = 7 * 24 * time.Hour
)

var errInUse = errors.New("chunkstore: another process is using the partial files")

// MarkEnded also deletes the partial files of the session, and the expired data of others.
func (s *session) MarkEnded() error {
	if err := s.checkOwner(); err != nil {
		return err
	}
	// This comes first, because a full disk has no room for the marker.
	if err := removePartialFiles(s.files, s.instanceDirectory, false); err != nil {
		return err
	}
	metadataDirectory, sessionName := filepath.Split(filepath.Dir(s.instanceDirectory))
	markerPath := filepath.Join(metadataDirectory, endedDirectoryName, sessionName+"."+s.identity.String())
	if err := s.files.MkdirAll(filepath.Dir(markerPath), 0o700); err != nil {
		return err
	}
	if err := s.createMarker(markerPath, sessionName+"."+s.identity.storeID); err != nil {
		return err
	}
	return removeExpiredSessions(s.files, metadataDirectory)
}

// createMarker keeps the time of an earlier marker, whose name starts with storePrefix, unless
// this instance has had a transfer. Repeated attempts to join would otherwise keep the state for ever.
func (s *session) createMarker(path, storePrefix string) error {
	markers, err := s.files.ReadDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	s.fenceMutex.Lock()
	hasTransfer := len(s.fences) > 0
	s.fenceMutex.Unlock()
	// The markers of earlier instances are void, so the newest has the time of the last end.
	var newest fs.FileInfo
	for _, marker := range markers {
		if hasTransfer || !strings.HasPrefix(marker.Name(), storePrefix) {
			continue
		}
		if status, err := marker.Info(); err == nil && (newest == nil || status.ModTime().After(newest.ModTime())) {
			newest = status
		}
	}
	if newest != nil {
		return s.files.Rename(filepath.Join(filepath.Dir(path), newest.Name()), path)
	}
	marker, err := s.files.OpenFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	return marker.Close()
}

// reclaimSpace removes abandoned files if operationErr is that of a full disk, and reports whether it is.
// Age alone deletes nothing, because a sender can keep a session alive for any time.
func reclaimSpace(files filesystem.FileSystem, metadataDirectory string, operationErr error) bool {
	if !filesystem.IsDiskFull(operationErr) {
		return false
	}
	_ = removeAbandonedData(files, metadataDirectory) // The repeated operation shows whether there is space.
	return true
}

// reclaimSpace returns operationErr, whose operation the engine repeats.
func (s *session) reclaimSpace(operationErr error) error {
	reclaimSpace(s.files, filepath.Join(s.outputDirectory, metadataDirectoryName), operationErr)
	return operationErr
}

func removeAbandonedData(files filesystem.FileSystem, metadataDirectory string) error {
	entries, err := files.ReadDir(metadataDirectory)
	for _, entry := range entries {
		// Each takeover modifies the session's directory.
		if entry.Name() != endedDirectoryName && !isRecentlyUsed(entry) {
			err = errors.Join(err, removeAbandonedFiles(files, filepath.Join(metadataDirectory, entry.Name())))
		}
	}
	return err
}

func isRecentlyUsed(entry fs.DirEntry) bool {
	status, err := entry.Info()
	return err != nil || time.Since(status.ModTime()) <= abandonedRetention
}

// removeAbandonedFiles cannot affect a running instance: one that has a file
// open holds the usage lock, and a new one renames the instance directory.
func removeAbandonedFiles(files filesystem.FileSystem, sessionDirectory string) error {
	instance, err := findInstance(files, sessionDirectory)
	if err != nil {
		return err
	}
	instanceDirectory := filepath.Join(sessionDirectory, instance.String())
	entries, err := files.ReadDir(instanceDirectory)
	if !slices.ContainsFunc(entries, isPartialFile) || slices.ContainsFunc(entries, isRecentlyUsed) {
		return err
	}
	lock, err := acquireUsageLock(files, instanceDirectory, instance)
	if errors.Is(err, errInUse) {
		return nil
	} else if err != nil {
		return err
	}
	defer lock.Close()
	return removePartialFiles(files, instanceDirectory, true)
}

func isPartialFile(entry fs.DirEntry) bool { return filepath.Ext(entry.Name()) == partialSuffix }

// removePartialFiles can keep the verified files, which no sender sends again.
func removePartialFiles(files filesystem.FileSystem, instanceDirectory string, keepsVerified bool) error {
	entries, err := files.ReadDir(instanceDirectory)
	for _, entry := range entries {
		path := filepath.Join(instanceDirectory, entry.Name())
		if isPartialFile(entry) && (!keepsVerified || !isVerified(files, path)) {
			err = errors.Join(err, removeTransferFiles(files, path))
		}
	}
	return err
}

// holdUsageLock protects the partial files from removeAbandonedFiles until releaseUsageLock.
func (s *session) holdUsageLock() error {
	s.usageMutex.Lock()
	defer s.usageMutex.Unlock()
	if s.usageLock == nil {
		// Other errors are ignored: a full disk has no room for the lock, but its files must still open.
		var err error
		if s.usageLock, err = acquireUsageLock(s.files, s.instanceDirectory, s.identity); errors.Is(err, errInUse) {
			return err
		}
	}
	s.openFileCount++
	return nil
}

func (s *session) releaseUsageLock() {
	s.usageMutex.Lock()
	defer s.usageMutex.Unlock()
	if s.openFileCount--; s.openFileCount == 0 && s.usageLock != nil {
		_ = s.usageLock.Close() // The file is empty, so nothing can be lost.
		s.usageLock = nil
	}
}

// acquireUsageLock uses one file for each instance, because a suspended predecessor keeps its lock.
func acquireUsageLock(files filesystem.FileSystem, directory string, instance identity) (filesystem.File, error) {
	path := filepath.Join(directory, fmt.Sprintf("%d.lock", instance.startCount))
	lock, err := files.OpenFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if locked, err := lock.TryLock(); !locked {
		return nil, errors.Join(cmp.Or(err, errInUse), lock.Close())
	}
	return lock, nil
}

func removeExpiredSessions(files filesystem.FileSystem, metadataDirectory string) error {
	markers, err := files.ReadDir(filepath.Join(metadataDirectory, endedDirectoryName))
	for _, marker := range markers {
		// Info fails if another process has removed the marker.
		if status, infoErr := marker.Info(); infoErr == nil && time.Since(status.ModTime()) > endedRetention {
			err = errors.Join(err, removeMarkedSession(files, metadataDirectory, status))
		}
	}
	return err
}

// removeMarkedSession cannot affect a later session with the same ID, however long it is
// paused: that one has renamed the instance directory, and its directory is never empty.
func removeMarkedSession(files filesystem.FileSystem, metadataDirectory string, marker fs.FileInfo) error {
	sessionName, instanceName, _ := strings.Cut(marker.Name(), ".")
	directory := filepath.Join(metadataDirectory, sessionName)
	removedPath := filepath.Join(metadataDirectory, marker.Name()+temporarySuffix)
	instance, err := findInstance(files, directory)
	// The markers of earlier releases have no start count.
	if err == nil && (instanceName == instance.String() ||
		instanceName == instance.storeID && !isModifiedAfter(files, directory, marker.ModTime())) {
		// Like a takeover, this rename is a compare-and-swap.
		err = files.Rename(filepath.Join(directory, instance.String()), removedPath)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := files.RemoveAll(removedPath); err != nil {
		return err
	}
	removeDirectoryIfEmpty(files, directory)
	return files.RemoveAll(filepath.Join(metadataDirectory, endedDirectoryName, marker.Name()))
}

func isModifiedAfter(files filesystem.FileSystem, path string, instant time.Time) bool {
	status, err := files.Lstat(path)
	return err != nil || status.ModTime().After(instant)
}

func removeDirectoryIfEmpty(files filesystem.FileSystem, directory string) {
	_ = files.Remove(directory) // It fails if directory is absent or not empty.
}
