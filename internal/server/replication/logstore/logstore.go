// Package logstore persists the records of package raftlog in one Pebble database.
package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

const (
	databaseName   = "log"
	quarantineName = "log.corrupt"
	// memTableBytes is small because two memtables stay allocated, without cgo in the Go heap.
	memTableBytes = 4 << 20
	// maxMemTableCount is how many may wait for a flush before writes do.
	maxMemTableCount = 8
	// Only Open reads the database, so level 0 may be deep. Pebble compacts it, which rewrites every
	// snapshot, at half of compactionDepth sublevels. Writes wait at maxDepth.
	compactionDepth, maxDepth = 16, 48
)

var errLocked = errors.New("replication: cannot lock the data directory; another node may be using it")

// Store is an open database.
type Store struct {
	fs       retryingFS
	hasPeers bool
	database *pebble.DB
	// writeCount is the number of writes in the database. countFile repeats it.
	writeCount uint64
	countFile  vfs.File
	// marker is nil unless OpenMarker has succeeded.
	marker *marker
}

// Open opens or creates the database under directory and loads its content. If the
// database is corrupt and hasPeers is set, Open renames it to "log.corrupt",
// replacing an earlier one, and continues with an empty database.
func Open(fs vfs.FS, directory string, hasPeers bool, logger *slog.Logger) (*Store, *raftlog.Disk, error) {
	return openStore(fs, directory, hasPeers, false, logger)
}

// OpenRolledBack is [Open] for an operator who accepts lost commits: a database without its latest writes is not corrupt.
func OpenRolledBack(fs vfs.FS, directory string, hasPeers bool, logger *slog.Logger) (*Store, *raftlog.Disk, error) {
	return openStore(fs, directory, hasPeers, true, logger)
}

func openStore(
	fs vfs.FS, directory string, hasPeers, mayLackWrites bool, logger *slog.Logger,
) (*Store, *raftlog.Disk, error) {
	path := fs.PathJoin(directory, databaseName)
	load := func() (*Store, *raftlog.Disk, error) {
		store := &Store{fs: retryingFS{lockReportingFS{privateFS{fs}}, logger}, hasPeers: hasPeers}
		disk, err := store.openDatabase(path, mayLackWrites)
		if err != nil {
			return nil, nil, classifyError(path, err)
		}
		return store, disk, nil
	}
	store, disk, err := load()
	if !hasPeers || !errors.Is(err, raftlog.ErrCorrupt) {
		return store, disk, err
	}
	quarantine := fs.PathJoin(directory, quarantineName)
	logger.Error("the log is corrupt and will be copied from peers", "moved_to", quarantine, "error", err)
	if err := fs.RemoveAll(quarantine); err != nil {
		return nil, nil, err
	}
	if err := fs.Rename(path, quarantine); err != nil {
		return nil, nil, err
	}
	return load()
}

func buildOptions(fs vfs.FS, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS:                          fs,
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: maxMemTableCount,
		L0CompactionThreshold:       compactionDepth,
		L0StopWritesThreshold:       maxDepth,
		Logger:                      pebbleLogger{logger},
		// The default exits the process, before Open could quarantine the database.
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			logger.Error("a log file is corrupt; a restart copies the log from peers", "path", info.Path)
		}},
	}
	// Compression would cost CPU time and buffers of a snapshot's size, for data that is soon replaced.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

func (s *Store) openDatabase(path string, mayLackWrites bool) (disk *raftlog.Disk, err error) {
	if !mayLackWrites {
		if err := verifyWriteCount(path, buildOptions(s.fs, s.fs.logger)); err != nil {
			return nil, err
		}
	}
	if s.database, err = pebble.Open(path, buildOptions(s.fs, s.fs.logger)); err != nil {
		return nil, err
	}
	if disk, err = s.readDisk(); err == nil {
		s.writeCount, err = readStoredCount(s.database)
	}
	if err == nil {
		s.countFile, err = createCountFile(s.fs, path, s.writeCount)
	}
	if err != nil {
		return nil, errors.Join(err, s.database.Close())
	}
	return disk, nil
}

// classifyError marks err as corruption unless the operating system or the lock
// caused it. Pebble's own marker omits missing and truncated files.
func classifyError(path string, err error) error {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	if !errors.Is(err, errLocked) && !errors.Is(err, raftlog.ErrCorrupt) &&
		(!isSystemError || errno == syscall.ENOENT) {
		err = fmt.Errorf("%w: %w", raftlog.ErrCorrupt, err)
	}
	return fmt.Errorf("open %s: %w", path, err)
}

// lockReportingFS makes a failure to lock the database recognizable.
type lockReportingFS struct{ vfs.FS }

func (fs lockReportingFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLocked, err)
	}
	return lock, nil
}

// privateFS creates directories for their owner only, because the log holds relay credentials.
type privateFS struct{ vfs.FS }

func (fs privateFS) MkdirAll(directory string, _ os.FileMode) error {
	return fs.FS.MkdirAll(directory, 0o700)
}

func (s *Store) readDisk() (*raftlog.Disk, error) {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	var records []raftlog.Record
	for valid := iterator.First(); valid; valid = iterator.Next() {
		records = append(
			records, raftlog.Record{Key: bytes.Clone(iterator.Key()), Value: bytes.Clone(iterator.Value())},
		)
	}
	if err := iterator.Close(); err != nil {
		return nil, err
	}
	return raftlog.Load(records)
}

// Write applies operations atomically and returns once they are durable.
func (s *Store) Write(operations []raftlog.Operation) error {
	batch := s.database.NewBatch()
	defer batch.Close()
	for _, operation := range s.marker.addRunID(operations) {
		var err error
		if operation.End != nil {
			err = batch.DeleteRange(operation.Key, operation.End, nil)
		} else {
			err = batch.Set(operation.Key, operation.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	s.writeCount++
	count := raftlog.EncodeWriteCount(s.writeCount)
	if err := batch.Set(count.Key, count.Value, nil); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	return errors.Join(s.marker.recordWrite(s.writeCount), s.updateCountFile())
}

// Close closes the database.
func (s *Store) Close() error {
	return errors.Join(s.countFile.SyncData(), s.countFile.Close(), s.marker.closeFile(), s.database.Close())
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}

// Fatalf must not return. Pebble calls it after a failed sync, when the content of the disk is unknown.
func (pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
