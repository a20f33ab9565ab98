package memoryfs

import (
	"bytes"
	"io/fs"
	"slices"
	"time"
)

// file implements filesystem.File. Its lock is always free, because store operations never overlap.
type file struct {
	disk *Disk
	*inode
}

func (f file) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (f file) WriteAt(data []byte, offset int64) (length int, err error) {
	if f.disk.IsFull {
		return 0, errInjected
	}
	err = f.disk.applyChange(func() {
		f.extendTo(int(offset) + len(data))
		length = copy(f.data[offset:], data)
		f.dirty = f.dirty.Add(uint32(offset), uint32(offset)+uint32(length))
	})
	return length, err
}

func (f file) Truncate(size int64) error {
	return f.disk.applyChange(func() {
		f.extendTo(int(size))
		f.data = f.data[:size]
	})
}

func (f file) extendTo(size int) {
	if size > len(f.data) {
		f.dirty = f.dirty.Add(uint32(len(f.data)), uint32(size))
		f.data = append(f.data, make([]byte, size-len(f.data))...)
	}
}

// Sync marks the data clean even if it fails, as Linux does, so that no later Sync writes it.
func (f file) Sync() error {
	dirty := f.dirty
	f.dirty = nil
	return f.disk.applyChange(func() {
		synced := make([]byte, len(f.data))
		copy(synced, f.synced)
		for _, span := range dirty {
			if start := int(span.Start); start < len(synced) {
				copy(synced[start:], f.data[start:min(int(span.End), len(synced))])
			}
		}
		f.synced = synced
	})
}

// blockSize is scaled down like the simulation's chunks.
const blockSize = 64

// discardUnsyncedData tears an unsynced truncation, as ext4 and XFS can:
// the file keeps its old size, but the rest of its new last block is zero.
func (n *inode) discardUnsyncedData() {
	for offset := len(n.data); offset < len(n.synced) && offset%blockSize != 0; offset++ {
		n.synced[offset] = 0
	}
	n.data, n.dirty = slices.Clone(n.synced), nil
}

func (f file) Stat() (fs.FileInfo, error) { return fileInfo{inode: f.inode}, nil }
func (file) TryLock() (bool, error)       { return true, nil }
func (file) Unlock() error                { return nil }
func (file) Close() error                 { return nil }

type fileInfo struct {
	name string
	*inode
}

func (i fileInfo) Name() string { return i.name }
func (i fileInfo) Size() int64  { return int64(len(i.data)) }
func (i fileInfo) IsDir() bool  { return i.isDirectory }

func (fileInfo) Sys() any { return nil }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir
	}
	return 0
}

// modificationTime makes every file recent, because the store measures retention on the real clock.
var modificationTime = time.Now()

func (fileInfo) ModTime() time.Time { return modificationTime }
