package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

// Pebble takes a damaged, short or missing write-ahead log for an interrupted write, and opens without the rest.
// So every write stores the count of writes in the database and, once that is synced, in a file beside it.
// A database with a lower count than the file has lost synced writes.

const (
	// countFileName holds the count and its CRC-32, both big-endian.
	countFileName = "WRITE-COUNT"
	countBytes    = 8
)

func encodeCountFile(count uint64) []byte {
	content := binary.BigEndian.AppendUint64(nil, count)
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

func readCountFile(fs vfs.FS, path string) (uint64, error) {
	file, err := fs.Open(fs.PathJoin(path, countFileName))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	content := make([]byte, countBytes+crc32.Size)
	if _, err := io.ReadFull(file, content); err != nil {
		return 0, fmt.Errorf("read %s: %w", countFileName, err)
	}
	if binary.BigEndian.Uint32(content[countBytes:]) != crc32.ChecksumIEEE(content[:countBytes]) {
		return 0, fmt.Errorf("%s has a wrong checksum", countFileName)
	}
	return binary.BigEndian.Uint64(content), nil
}

// createCountFile replaces the file atomically and durably, and opens it for updates in place.
func createCountFile(fs vfs.FS, path string, count uint64) (vfs.File, error) {
	name := fs.PathJoin(path, countFileName)
	file, err := fs.Create(name+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = file.Write(encodeCountFile(count))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	if err := fs.Rename(name+".tmp", name); err != nil {
		return nil, err
	}
	directory, err := fs.OpenDir(path)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
}

// readStoredCount returns 0 for a new database, and for one that only earlier releases have written.
func readStoredCount(database *pebble.DB) (uint64, error) {
	value, closer, err := database.Get(raftlog.EncodeWriteCount(0).Key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	return raftlog.DecodeWriteCount(value)
}

// verifyWriteCount opens the database read-only, because Pebble would otherwise delete the damaged file.
func verifyWriteCount(path string, options *pebble.Options) error {
	fs := options.FS
	if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	options.ReadOnly = true
	var storedCount uint64
	database, err := pebble.Open(path, options)
	if err == nil {
		defer database.Close()
		storedCount, err = readStoredCount(database)
	}
	if err != nil && !errors.Is(err, pebble.ErrDBDoesNotExist) {
		return err
	}
	switch syncedCount, err := readCountFile(fs, path); {
	case errors.Is(err, os.ErrNotExist) && storedCount == 0:
		return nil
	case err == nil && storedCount < syncedCount:
		return fmt.Errorf("it holds only the first %d of %d synced writes", storedCount, syncedCount)
	default:
		return err
	}
}

// updateCountFile must follow the sync of the database. A node with peers spares its commits the second sync: the
// file then lags only after a power loss, and damage within that lag is a rollback, which the restart protocol repairs.
func (s *Store) updateCountFile() error {
	err := s.fs.retryWhileFull(func() error {
		_, err := s.countFile.WriteAt(encodeCountFile(s.writeCount), 0)
		return err
	})
	if err != nil || s.hasPeers {
		return err
	}
	return s.countFile.SyncData()
}
