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
	err = f.disk.applyChange(func() {
		f.extendTo(int(offset) + len(data))
		length = copy(f.data[offset:], data)
	})
	return length, err
}

func (f file) Truncate(size int64) error {
	return f.disk.applyChange(func() {
		f.extendTo(int(size))
		f.data = f.data[:size]
	})
}

func (f file) extendTo(size int) { f.data = append(f.data, make([]byte, max(0, size-len(f.data)))...) }

func (f file) Sync() error { return f.disk.applyChange(func() { f.synced = slices.Clone(f.data) }) }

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
