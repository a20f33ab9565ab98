// Package recordingbuffer keeps the chunks of package backfill in a directory, one file for each.
package recordingbuffer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// directoryPrefix tells the directories of sessions from anything else in the root.
	directoryPrefix = "recording-"
	temporaryName   = "partial"
	// Retention is how long after its last change the buffer of another session is kept.
	Retention = 30 * 24 * time.Hour
)

// Directory is the buffer of one session. It is created by the first write. Writes must not overlap.
type Directory struct{ path string }

// Open returns the directory of sessionID below root and the names of its files, and removes the expired directories.
func Open(root, sessionID string) (directory Directory, names []string, err error) {
	digest := sha256.Sum256([]byte(sessionID))
	directory.path = filepath.Join(root, fmt.Sprintf("%s%x", directoryPrefix, digest[:16]))
	others, _ := os.ReadDir(root) // A failure only leaves old data.
	for _, other := range others {
		path := filepath.Join(root, other.Name())
		isOtherSession := strings.HasPrefix(other.Name(), directoryPrefix) && len(path) == len(directory.path) && path != directory.path
		if info, err := other.Info(); err == nil && isOtherSession && time.Since(info.ModTime()) > Retention {
			_ = os.RemoveAll(path)
		}
	}
	entries, err := os.ReadDir(directory.path)
	if errors.Is(err, fs.ErrNotExist) {
		return directory, nil, nil
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return directory, names, err
}

// WriteChunk stores all of data or nothing.
func (d Directory) WriteChunk(name string, data []byte) error {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(d.path, temporaryName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(d.path, name))
}

// DeleteChunk removes a chunk.
func (d Directory) DeleteChunk(name string) error { return os.Remove(filepath.Join(d.path, name)) }

// ReadChunks returns the concatenation of the chunks names.
func (d Directory) ReadChunks(names []string) (content []byte, err error) {
	for _, name := range names {
		chunk, err := os.ReadFile(filepath.Join(d.path, name))
		if err != nil {
			return nil, err
		}
		content = append(content, chunk...)
	}
	return content, nil
}

// Remove deletes the directory with all chunks.
func (d Directory) Remove() error { return os.RemoveAll(d.path) }
