package logstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

// A marker in the host's memory repeats the run ID and the count of the latest write. It outlives the process, but is
// not copied or restored with the disk, so a database that matches it has every write that the node has acknowledged.

// markerHeaderBytes hold the run ID and the write count, both big-endian. The path of the data directory follows.
const markerHeaderBytes = 16

type marker struct {
	file  *os.File
	runID uint64
	// isRunIDStored is false until the first write of this process.
	isRunIDStored bool
}

// OpenMarker reports whether the database is the one that the previous process on this host left in directory, and
// keeps the marker current from then on. It must precede the first write. After an error, the store works without a marker.
func (s *Store) OpenMarker(markerDirectory, directory string) (isCurrent bool, err error) {
	if directory, err = filepath.Abs(directory); err != nil {
		return false, err
	}
	removeOrphanedMarkers(markerDirectory)
	digest := sha256.Sum256([]byte(directory))
	path := filepath.Join(markerDirectory, hex.EncodeToString(digest[:]))
	content, _ := os.ReadFile(path) // An unreadable marker matches no database.
	if isCurrent = s.matchesMarker(content); !isCurrent {
		if err := os.WriteFile(path, append(make([]byte, markerHeaderBytes), directory...), 0o600); err != nil {
			return false, err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return false, err
	}
	s.marker = &marker{file: file, runID: rand.Uint64() | 1}
	return isCurrent, nil
}

// matchesMarker accepts a higher count, since the process may have ended between a write and its marker.
func (s *Store) matchesMarker(content []byte) bool {
	if len(content) < markerHeaderBytes {
		return false
	}
	expected := raftlog.EncodeRunID(binary.BigEndian.Uint64(content))
	stored, closer, err := s.database.Get(expected.Key)
	if err != nil {
		return false
	}
	defer closer.Close()
	return bytes.Equal(stored, expected.Value) && s.writeCount >= binary.BigEndian.Uint64(content[countBytes:])
}

// removeOrphanedMarkers frees the memory of those whose data directory is gone, best effort.
func removeOrphanedMarkers(markerDirectory string) {
	entries, _ := os.ReadDir(markerDirectory)
	for _, entry := range entries {
		path := filepath.Join(markerDirectory, entry.Name())
		if content, _ := os.ReadFile(path); len(content) > markerHeaderBytes {
			if _, err := os.Stat(string(content[markerHeaderBytes:])); errors.Is(err, os.ErrNotExist) {
				_ = os.Remove(path)
			}
		}
	}
}

// addRunID returns operations with the run ID, if they are the first write. m may be nil.
func (m *marker) addRunID(operations []raftlog.Operation) []raftlog.Operation {
	if m == nil || m.isRunIDStored {
		return operations
	}
	record := raftlog.EncodeRunID(m.runID)
	return append([]raftlog.Operation{{Key: record.Key, Value: record.Value}}, operations...)
}

// recordWrite must follow the sync of the database, and precede any acknowledgement. m may be nil.
func (m *marker) recordWrite(writeCount uint64) error {
	if m == nil {
		return nil
	}
	m.isRunIDStored = true
	_, err := m.file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.runID), writeCount), 0)
	return err
}

func (m *marker) closeFile() error {
	if m == nil {
		return nil
	}
	return m.file.Close()
}
