// Package store defines the durable storage of a peer.
package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// EndedRetention is how long a store keeps the state of an ended session. Until then,
// an application that restarts with a new token cannot create the session again.
const EndedRetention = 24 * time.Hour

// Errors that callers distinguish. Any other error may be temporary.
var (
	// ErrReplaced means that a newer instance has opened the session.
	ErrReplaced = errors.New("store: a newer instance has opened the session")
	// ErrDenied means that the platform allows this peer no storage for files.
	ErrDenied = errors.New("store: files cannot be stored")
	// ErrUnreadable means that the stored data cannot be read now, but may be intact. Its transfers wait without a timeout.
	ErrUnreadable = errors.New("store: the stored data cannot be read now")
	// ErrStaleEpoch means that the file has been written under a newer epoch.
	ErrStaleEpoch = errors.New("store: stale epoch")
	// ErrDigestMismatch means that the stored bytes are not the offered file.
	ErrDigestMismatch = errors.New("store: stored bytes do not match the file digest")
)

// Store holds the state and incoming files of a peer. All methods may block.
type Store interface {
	// OpenSession durably increments the session's start count. From then on no
	// write by an earlier instance, in any process, affects the stored data.
	OpenSession(sessionID string, role wire.Role) (Session, error)
}

// Session is one instance's access to a store. It is safe for concurrent use.
type Session interface {
	// GetIdentity returns a random ID that lasts as long as the stored data, and this instance's start count.
	GetIdentity() (storeID string, startCount uint64)
	// LoadState returns the last saved state, or nil.
	LoadState() ([]byte, error)
	// SaveState replaces the state atomically and durably.
	SaveState(state []byte) error
	// OpenFile opens or creates an incoming file. It verifies each stored chunk
	// and returns those that are intact and durable: all, for a published file.
	OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (File, wire.Ranges, error)
	// RemoveFile deletes what is stored for a transfer, except a published file.
	// It succeeds if nothing is stored.
	RemoveFile(id wire.TransferID) error
	// MarkEnded records that the session has ended for both peers. The store may
	// then delete everything of it, except published files.
	MarkEnded() error
	Close() error
}

// File is one incoming file. Calls to its methods do not overlap. Each write
// checks its epoch atomically with the write.
type File interface {
	WriteChunk(epoch wire.Epoch, index uint32, data []byte, digest [sha256.Size]byte) error
	// Sync makes all written chunks durable and returns every durable chunk.
	Sync() (wire.Ranges, error)
	// Verify reads the whole file from disk and compares its digest.
	Verify() error
	// Publish durably gives the file its final name, never replacing another
	// file, and returns its location. It can be repeated, also after a crash.
	Publish(epoch wire.Epoch) (location string, err error)
	Close() error
}

// MissingFile is an optional method of a [File].
type MissingFile interface {
	// WasMissing reports whether the store had nothing of the file when it was opened, not even damaged chunks.
	WasMissing() bool
}

// AdvanceEpoch raises *newest to epoch, or fails with [ErrStaleEpoch] if epoch is older.
func AdvanceEpoch(newest *wire.Epoch, epoch wire.Epoch) error {
	if epoch < *newest {
		return fmt.Errorf("%w: epoch %d is older than %d", ErrStaleEpoch, epoch, *newest)
	}
	*newest = epoch
	return nil
}

// CheckComplete fails with [ErrDigestMismatch] unless stored has every chunk of the file.
func CheckComplete(info *wire.FileInfo, stored wire.Ranges) error {
	if count := stored.CountChunks(); count != info.GetChunkCount() {
		return fmt.Errorf("%w: %d of %d chunks are stored", ErrDigestMismatch, count, info.GetChunkCount())
	}
	return nil
}
