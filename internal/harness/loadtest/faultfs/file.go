package faultfs

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/wire"
)

// inode is the state of one file, whatever its name and its number of handles.
type inode struct {
	// path is empty once the file is unlinked.
	path string
	// The file survives a crash once this many name changes are committed.
	creationNameCount int
	// changes holds the unsynced changes, which follow syncedCount others.
	changes     []dataChange
	syncedCount int
	// syncedBytes holds the byte offsets that were written and then synced.
	syncedBytes wire.Ranges
	// deviceBytes holds, by offset, what the device has in place of the bytes that a failed sync dropped.
	deviceBytes map[int64]byte
}

// dataChange is the undo record of a write or a truncation of [start, end).
type dataChange struct {
	start, end int64
	isWrite    bool
	oldSize    int64
	// oldBytes is nil if the range held only zeros. It ends at oldSize.
	oldBytes []byte
	// isDropped is true for a write that a failed sync has covered.
	isDropped bool
}

// applyTo returns the written byte offsets after the change, given those before it.
func (c dataChange) applyTo(written wire.Ranges) wire.Ranges {
	if c.isWrite {
		return written.Add(uint32(c.start), uint32(c.end))
	}
	return written.Subtract(wire.Ranges{}.Add(uint32(c.start), uint32(c.end)))
}

func (n *inode) commitChanges(count int) error {
	for ; n.syncedCount < count; n.syncedCount++ {
		change := n.changes[0]
		if n.changes = n.changes[1:]; change.isDropped {
			n.recordDeviceBytes(change)
			continue
		}
		n.syncedBytes = change.applyTo(n.syncedBytes)
		maps.DeleteFunc(n.deviceBytes, func(offset int64, _ byte) bool { return change.start <= offset && offset < change.end })
	}
	return nil
}

func (n *inode) recordDeviceBytes(dropped dataChange) {
	if n.deviceBytes == nil {
		n.deviceBytes = map[int64]byte{}
	}
	oldBytes := make([]byte, dropped.end-dropped.start)
	copy(oldBytes, dropped.oldBytes)
	for offset := dropped.start; offset < dropped.end; offset++ {
		if _, isRecorded := n.deviceBytes[offset]; !isRecorded {
			n.deviceBytes[offset] = oldBytes[offset-dropped.start]
		}
	}
}

// dropWrites marks the unsynced writes among the first count changes.
func (n *inode) dropWrites(count int) {
	for index := range count - n.syncedCount {
		n.changes[index].isDropped = n.changes[index].isWrite
	}
}

func (n *inode) undoChanges(tornBlockSize int64) error {
	if len(n.changes) == 0 && len(n.deviceBytes) == 0 {
		return nil
	}
	target, err := os.OpenFile(n.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, change := range slices.Backward(n.changes) {
		if change.oldBytes == nil {
			change.oldBytes = make([]byte, change.end-change.start)
		}
		if !change.isWrite && tornBlockSize != 0 {
			tailSize := (tornBlockSize - change.start%tornBlockSize) % tornBlockSize
			clear(change.oldBytes[:min(int(tailSize), len(change.oldBytes))])
		}
		_, writeErr := target.WriteAt(change.oldBytes, change.start)
		err = errors.Join(err, writeErr, target.Truncate(change.oldSize))
	}
	for offset, value := range n.deviceBytes {
		_, writeErr := target.WriteAt([]byte{value}, offset)
		err = errors.Join(err, writeErr)
	}
	n.changes, n.deviceBytes = nil, nil
	return errors.Join(err, target.Close())
}

// file is an open handle. A crash closes the real one, which releases its lock.
type file struct {
	filesystem.File
	mount mount
	inode *inode
}

func (m mount) OpenFile(path string, flags int) (filesystem.File, error) {
	d, opened := m.disk, &file{mount: m}
	if err := m.runLocked(func() (err error) {
		if err := d.checkSpace(); err != nil && d.inodes[path] == nil && flags&os.O_CREATE != 0 {
			return err
		}
		if opened.File, err = d.host.OpenFile(path, flags); err != nil {
			return err
		}
		if d.inodes[path] == nil {
			d.inodes[path] = &inode{path: path, creationNameCount: d.committedNameCount + len(d.nameChanges) + 1}
			d.recordNameChange(nameChange{newPath: path})
		}
		opened.inode, d.openFiles[opened] = d.inodes[path], struct{}{}
		return nil
	}); err != nil {
		return nil, err
	}
	return opened, nil
}

// YieldBeforeRead lets other goroutines run. Peers hash whole files, as real ones would on their own
// processors. Without it, each such goroutine delays the link shaper's by a time slice of 10 to 20 ms.
func YieldBeforeRead() { runtime.Gosched() }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	YieldBeforeRead()
	return f.File.ReadAt(buffer, offset)
}

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// recordChange saves what is needed to undo a change of the bytes from start to end.
func (f *file) recordChange(change dataChange) error {
	status, err := f.Stat()
	if err != nil {
		return err
	}
	change.oldSize = status.Size()
	if !change.isWrite {
		change.end = max(change.start, change.oldSize)
	}
	buffer := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(change.end-change.start))[:change.end-change.start]
	length, err := f.File.ReadAt(*buffer, change.start)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if oldBytes := (*buffer)[:length]; bytes.Count(oldBytes, []byte{0}) < length {
		change.oldBytes = bytes.Clone(oldBytes)
	}
	f.inode.changes = append(f.inode.changes, change)
	return nil
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	d := f.mount.disk
	d.mutex.Lock()
	beforeWrite := d.beforeWrite
	d.beforeWrite = nil
	d.mutex.Unlock()
	if beforeWrite != nil {
		beforeWrite()
	}
	err = f.mount.runLocked(func() error {
		if err := d.checkSpace(); err != nil {
			return err
		}
		if err := f.recordChange(dataChange{start: offset, end: offset + int64(len(data)), isWrite: true}); err != nil {
			return err
		}
		length, err = f.File.WriteAt(data, offset)
		return err
	})
	return length, err
}

func (f *file) Truncate(size int64) error {
	return f.mount.runLocked(func() error {
		if err := f.recordChange(dataChange{start: size}); err != nil {
			return err
		}
		return f.File.Truncate(size)
	})
}

func (f *file) Sync() error {
	countChanges := func() int { return f.inode.syncedCount + len(f.inode.changes) }
	return f.mount.runSync(countChanges, f.File.Sync, func(count int) error {
		if f.mount.disk.faults.SyncFails {
			f.inode.dropWrites(count)
			return syscall.EIO
		}
		return f.inode.commitChanges(count)
	})
}

func (f *file) Close() error {
	d := f.mount.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.openFiles, f)
	return f.File.Close()
}
