package faultfs

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// transfer is an incoming file on the disk.
type transfer struct {
	id   wire.TransferID
	info *wire.FileInfo
	// inode is the last file that had the name of the transfer's partial file, or nil.
	inode *inode
}

// NewStore returns the real chunk store on a new [Disk.Mount], for one instance of
// the peer. It publishes files in the disk's directory.
func (d *Disk) NewStore() store.Store {
	return observedStore{Store: chunkstore.NewOnFileSystem(d.Mount(), d.directory), disk: d}
}

type observedStore struct {
	store.Store
	disk *Disk
}

func (s observedStore) OpenSession(sessionID string, role wire.Role) (store.Session, error) {
	session, err := s.Store.OpenSession(sessionID, role)
	if err != nil {
		return nil, err
	}
	return observedSession{Session: session, disk: s.disk}, nil
}

// observedSession tells the disk the size of each incoming file.
type observedSession struct {
	store.Session
	disk *Disk
}

func (s observedSession) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File,
	wire.Ranges, error) {
	s.disk.mutex.Lock()
	if name := chunkstore.FormatPartialName(id); s.disk.transfers[name] == nil && info.Validate() == nil {
		s.disk.transfers[name] = &transfer{id: id, info: info}
	}
	s.disk.mutex.Unlock()
	return s.Session.OpenFile(epoch, id, info)
}

// bindTransfer is called whenever path may have become the name of another file.
func (d *Disk) bindTransfer(path string) {
	incoming := d.transfers[filepath.Base(path)]
	if incoming == nil {
		return
	}
	// A whiteout is no file, so the transfer stays with the one that was published.
	if status, err := os.Lstat(path); err != nil || !filesystem.IsWhiteout(status.Mode()) {
		incoming.inode = d.inodes[path]
	}
}

// ListDurableChunks returns the chunks of an incoming file that would survive a
// crash now. It depends only on the writes and syncs that the disk has seen, not
// on what the store reports.
func (d *Disk) ListDurableChunks(id wire.TransferID) wire.Ranges {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	incoming := d.transfers[chunkstore.FormatPartialName(id)]
	if incoming == nil || incoming.inode == nil || incoming.inode.path == "" ||
		incoming.inode.creationNameCount > d.committedNameCount {
		return nil
	}
	var chunks wire.Ranges
	for _, synced := range incoming.inode.syncedBytes {
		chunkSize := incoming.info.ChunkSize
		end := synced.End / chunkSize
		if uint64(synced.End) >= incoming.info.Size {
			end = incoming.info.GetChunkCount()
		}
		chunks = chunks.Add((synced.Start+chunkSize-1)/chunkSize, end)
	}
	return chunks
}

// EditUnfinishedFiles inverts the first and the last stored byte of each incoming
// file that is not published, and returns the chunks that it changed.
func (d *Disk) EditUnfinishedFiles() (edited map[wire.TransferID]wire.Ranges, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	edited = map[wire.TransferID]wire.Ranges{}
	for name, incoming := range d.transfers {
		if incoming.inode == nil || filepath.Base(incoming.inode.path) != name {
			continue
		}
		for _, offset := range incoming.findOuterOffsets() {
			err = errors.Join(err, invertByte(incoming.inode.path, int64(offset)))
			index := offset / incoming.info.ChunkSize
			edited[incoming.id] = edited[incoming.id].Add(index, index+1)
		}
	}
	return edited, err
}

// findOuterOffsets returns the distinct offsets of the first and the last stored byte.
func (t *transfer) findOuterOffsets() []uint32 {
	stored := t.inode.syncedBytes
	for _, change := range t.inode.changes {
		stored = change.applyTo(stored)
	}
	stored = stored.Subtract(wire.Ranges{{Start: uint32(t.info.Size), End: math.MaxUint32}})
	if len(stored) == 0 {
		return nil
	}
	return slices.Compact([]uint32{stored[0].Start, stored[len(stored)-1].End - 1})
}

func invertByte(path string, offset int64) error {
	target, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer target.Close()
	var stored [1]byte
	if _, err := target.ReadAt(stored[:], offset); err != nil {
		return err
	}
	_, err = target.WriteAt([]byte{^stored[0]}, offset)
	return err
}
