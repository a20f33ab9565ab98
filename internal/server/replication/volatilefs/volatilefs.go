// Package volatilefs makes killing a process equivalent to cutting its power, for
// fault injection: file data stays in process memory until it is synced, instead
// of reaching the kernel's page cache. Directory operations are not deferred.
package volatilefs

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// New wraps the host's file system.
func New() vfs.FS { return fileSystem{vfs.Default} }

type fileSystem struct{ vfs.FS }

func (fs fileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.Create(name, category))
}

func (fs fileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs fileSystem) Unwrap() vfs.FS { return fs.FS }

func wrapFile(inner vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: inner}, nil
}

// file buffers sequential writes. Pebble neither reads nor seeks in a file that it is writing.
type file struct {
	vfs.File
	mutex    sync.Mutex // protects unsynced
	unsynced []byte
}

func (f *file) Write(data []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unsynced = append(f.unsynced, data...)
	return len(data), nil
}

func (f *file) flush() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count, err := f.File.Write(f.unsynced)
	f.unsynced = append(f.unsynced[:0], f.unsynced[count:]...)
	return err
}

func (f *file) Sync() error { return errors.Join(f.flush(), f.File.Sync()) }

func (f *file) SyncData() error { return errors.Join(f.flush(), f.File.SyncData()) }

// SyncTo is only a hint, and reports that nothing became durable.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// Close passes the remaining data to the kernel, so that readers find it.
func (f *file) Close() error { return errors.Join(f.flush(), f.File.Close()) }
