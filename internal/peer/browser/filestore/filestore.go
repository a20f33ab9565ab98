// Package filestore keeps the files of a browser peer in one flat directory.
//
//	TRANSFER_ID.source      a copy of an outgoing file
//	TRANSFER_ID.data        an incoming file, each byte at its final offset
//	TRANSFER_ID.digests     one SHA-256 per stored chunk
//	TRANSFER_ID.published   its description, once the incoming file belongs to the application
//
// Package chunkstore cannot serve here, because it needs a file system whose names can be synced.
package filestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/galewright/galewright/internal/wire"
)

const (
	sourceSuffix    = ".source"
	dataSuffix      = ".data"
	digestsSuffix   = ".digests"
	publishedSuffix = ".published"
)

// Directory holds the files of one session and role. Once a newer instance has opened the session,
// Commit and Remove fail with store.ErrReplaced.
type Directory interface {
	// ReadAt follows [io.ReaderAt], and fails with [fs.ErrNotExist] for a missing file.
	ReadAt(name string, buffer []byte, offset int64) (int, error)
	// Commit stores all of writes durably, or none. It creates missing files.
	Commit(writes ...Write) error
	// Hash returns the SHA-256 of the whole file.
	Hash(name string) ([]byte, error)
	// Remove succeeds if the file is missing.
	Remove(name string) error
	ListNames() ([]string, error)
}

// Write is a part of a commit.
type Write struct {
	Name   string
	Offset int64
	Data   []byte
}

// Store implements transferio.Store.
type Store struct {
	Directory Directory
	// FormatDescription returns the JSON from which a published file is listed without its session.
	FormatDescription func(*wire.FileInfo) []byte
}

// entry is one file of a Directory.
type entry struct {
	directory Directory
	name      string
}

func (s Store) getEntry(id wire.TransferID, suffix string) entry {
	return entry{s.Directory, formatID(id) + suffix}
}

func (e entry) ReadAt(buffer []byte, offset int64) (int, error) {
	return e.directory.ReadAt(e.name, buffer, offset)
}

// readAvailable returns the part of buffer that the entry fills. A missing entry is empty.
func (e entry) readAvailable(buffer []byte, offset int64) ([]byte, error) {
	length, err := e.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return buffer[:length], err
}

func (e entry) Remove() error { return e.directory.Remove(e.name) }

// isPresent fails unless the answer is certain.
func (e entry) isPresent() (bool, error) {
	_, err := e.ReadAt(nil, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// formatID returns the 16 hexadecimal digits that name a transfer in file names.
func formatID(id wire.TransferID) string { return fmt.Sprintf("%016x", uint64(id)) }

// GetSourceName returns the name under which an outgoing file must be copied into the Directory.
func GetSourceName(id wire.TransferID) string { return formatID(id) + sourceSuffix }

// AddMissingDescription describes a published file that has no description, as version 0.1 left it.
func (s Store) AddMissingDescription(id wire.TransferID, info *wire.FileInfo) error {
	marker := s.getEntry(id, publishedSuffix)
	_, err := marker.ReadAt(make([]byte, 1), 0)
	if errors.Is(err, io.EOF) {
		return s.Directory.Commit(Write{Name: marker.name, Data: s.FormatDescription(info)})
	}
	return err
}

// OpenSource opens the content of an outgoing transfer. name is from GetSourceName, or the locator of a recording's upload.
func (s Store) OpenSource(name string) (io.ReaderAt, error) {
	source := entry{s.Directory, name}
	_, err := source.ReadAt(nil, 0)
	return source, err
}

// RemoveSource deletes the copy of an outgoing file.
func (s Store) RemoveSource(id wire.TransferID) error { return s.getEntry(id, sourceSuffix).Remove() }

// ListSources returns the transfers that have a complete or partial copy.
func (s Store) ListSources() ([]wire.TransferID, error) {
	names, err := s.Directory.ListNames()
	var ids []wire.TransferID
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimSuffix(name, sourceSuffix), 16, 64); err == nil {
			ids = append(ids, wire.TransferID(id))
		}
	}
	return ids, err
}

// RemoveFile deletes what is stored for an incoming transfer, except a published file.
func (s Store) RemoveFile(id wire.TransferID) error {
	isPublished, err := s.getEntry(id, publishedSuffix).isPresent()
	if err == nil && !isPublished {
		err = s.getEntry(id, dataSuffix).Remove()
	}
	if err != nil {
		return err
	}
	return s.getEntry(id, digestsSuffix).Remove()
}
