package chunkstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
)

// endedDirectoryName holds one empty marker file, named v1-HASH.STORE_ID.START_COUNT, per ended session.
const endedDirectoryName = "ended"

// MarkEnded also deletes the partial files of the session, and the expired data of others.
// Age never deletes a partial file, because the other peer can keep a session alive for any time.
func (s *session) MarkEnded() error {
	if err := s.checkOwner(); err != nil {
		return err
	}
	// This comes first, because a full disk has no room for the marker.
	if err := removePartialFiles(s.files, s.instanceDirectory); err != nil {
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

func removePartialFiles(files filesystem.FileSystem, instanceDirectory string) error {
	entries, err := files.ReadDir(instanceDirectory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == partialSuffix && !filesystem.IsWhiteout(entry.Type()) {
			err = errors.Join(err, removeTransferFiles(files, filepath.Join(instanceDirectory, entry.Name())))
		}
	}
	return err
}

func removeExpiredSessions(files filesystem.FileSystem, metadataDirectory string) error {
	markers, err := files.ReadDir(filepath.Join(metadataDirectory, endedDirectoryName))
	for _, marker := range markers {
		// Info fails if another process has removed the marker.
		if status, infoErr := marker.Info(); infoErr == nil && time.Since(status.ModTime()) > store.EndedRetention {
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
