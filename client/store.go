package client

import (
	"crypto/sha256"
	"path/filepath"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/platform/hostpath"
)

// NewDirectoryStore returns a Store that publishes received files in directory
// and keeps its own data in the subdirectory .galewright. docs/transfers.md
// states when that data is deleted.
func NewDirectoryStore(directory string) Store {
	// A directory before ".." that does not exist is no link, so the store may clean the path.
	if resolved, err := hostpath.ResolveParents(directory); err == nil {
		directory = resolved
	}
	return exportedStore{Store: chunkstore.New(directory), directory: filepath.Clean(directory)}
}

// Store holds the state and incoming files of a peer. All methods may block.
type Store interface {
	// OpenSession durably increments the session's start count. From then on no
	// write by an earlier instance, in any process, affects the stored data.
	OpenSession(sessionID string, role Role) (StoreSession, error)
}

// StoreSession is one instance's access to a store. It is safe for concurrent use.
//
// It may also have a method IsReplaced() bool, which reports whether a newer instance has opened the session.
// That is called 20 times a second, and stops this instance's media even while no signaling node can.
//
// It may also have the methods MarkStateStale() error and IsStateStale() bool. The first follows a SaveState that has
// failed to store a mute or a pause. If the second reports that after LoadState, the instance starts muted and paused.
type StoreSession interface {
	// GetIdentity returns a random ID that lasts as long as the stored data, and this instance's start count.
	GetIdentity() (storeID string, startCount uint64)
	// LoadState returns the last saved state, or nil.
	LoadState() ([]byte, error)
	// SaveState replaces the state atomically and durably.
	SaveState(state []byte) error
	// OpenFile opens or creates an incoming file. It verifies each stored chunk
	// and returns those that are intact and durable: all, for a published file.
	OpenFile(epoch Epoch, id TransferID, info *FileInfo) (StoreFile, ChunkRanges, error)
	// RemoveFile deletes what is stored for a transfer, except a published file.
	// It succeeds if nothing is stored.
	RemoveFile(id TransferID) error
	// MarkEnded records that the session has ended for both peers. The store may
	// then delete everything of it, except published files.
	MarkEnded() error
	Close() error
}

// StoreFile is one incoming file. Calls to its methods do not overlap. Each write
// checks its epoch atomically with the write.
type StoreFile interface {
	WriteChunk(epoch Epoch, index uint32, data []byte, digest [sha256.Size]byte) error
	// Sync makes all written chunks durable and returns every durable chunk.
	Sync() (ChunkRanges, error)
	// Verify reads the whole file from disk and compares its digest.
	Verify() error
	// Publish durably gives the file its final name, never replacing another
	// file, and returns its location. It can be repeated, also after a crash.
	// A file that its sender may have cancelled is opened again with the Directory withheld/ID, and published there.
	Publish(epoch Epoch) (location string, err error)
	Close() error
}
