package chunkstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
)

const (
	// endedDirectoryName holds one empty marker file, named v1-HASH.STORE_ID, per ended session.
	endedDirectoryName = "ended"
	// endedRetention is how long the state of an ended session is kept. Until then, an
	// application that restarts with a new token cannot create the session again.
	endedRetention = 24 * time.Hour
)

// MarkEnded also deletes the sessions that were marked more than endedRetention ago.
func (s *session) MarkEnded() error {
	if err := s.checkOwner(); err != nil {
		return err
	}
	metadataDirectory, sessionName := filepath.Split(filepath.Dir(s.instanceDirectory))
	markerPath := filepath.Join(metadataDirectory, endedDirectoryName, sessionName+"."+s.identity.storeID)
	if err := s.files.MkdirAll(filepath.Dir(markerPath), 0o700); err != nil {
		return err
	}
	marker, err := s.files.OpenFile(markerPath, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), removeExpiredSessions(s.files, metadataDirectory))
}

func removeExpiredSessions(files filesystem.FileSystem, metadataDirectory string) error {
	markers, err := files.ReadDir(filepath.Join(metadataDirectory, endedDirectoryName))
	for _, marker := range markers {
		// Info fails if another process has removed the marker.
		if status, infoErr := marker.Info(); infoErr == nil && time.Since(status.ModTime()) > endedRetention {
			err = errors.Join(err, removeMarkedSession(files, metadataDirectory, marker.Name()))
		}
	}
	return err
}

// removeMarkedSession cannot affect a later session with the same ID, however long
// it is paused: that one has another store ID, and its directory is never empty.
func removeMarkedSession(files filesystem.FileSystem, metadataDirectory, markerName string) error {
	sessionName, storeID, _ := strings.Cut(markerName, ".")
	directory := filepath.Join(metadataDirectory, sessionName)
	instance, err := findInstance(files, directory)
	if err == nil && instance.storeID == storeID {
		err = files.RemoveAll(filepath.Join(directory, instance.String()))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	removeDirectoryIfEmpty(files, directory)
	return files.RemoveAll(filepath.Join(metadataDirectory, endedDirectoryName, markerName))
}

func removeDirectoryIfEmpty(files filesystem.FileSystem, directory string) {
	_ = files.Remove(directory) // It fails if directory is absent or not empty.
}
