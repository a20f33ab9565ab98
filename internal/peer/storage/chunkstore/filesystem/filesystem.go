// Package filesystem is the part of a file system that the chunk store uses, so
// that a load test can replace it with one that injects faults.
package filesystem

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/galewright/galewright/internal/platform/durablefile"
)

// FileSystem has the semantics of the functions of package os with the same names.
// A new, renamed or removed name is durable only after SyncDirectory of its parent.
type FileSystem interface {
	OpenFile(path string, flags int) (File, error)
	MkdirAll(path string, mode fs.FileMode) error
	ReadDir(path string) ([]fs.DirEntry, error)
	Lstat(path string) (fs.FileInfo, error)
	Rename(oldPath, newPath string) error
	// RenameExclusive renames a file, or fails with [fs.ErrExist] if newPath exists.
	RenameExclusive(oldPath, newPath string) error
	Remove(path string) error
	RemoveAll(path string) error
	SyncDirectory(path string) error
}

// File is an open file. Writes and truncation are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Stat() (fs.FileInfo, error)
	Truncate(size int64) error
	Sync() error
	// TryLock takes an advisory lock that excludes every other handle of the file,
	// in any process. It returns false if another handle holds the lock.
	TryLock() (bool, error)
	Unlock() error
}

// Host is the operating system's [FileSystem].
type Host struct{}

type hostFile struct{ *os.File }

// OpenFile implements [FileSystem].
func (Host) OpenFile(path string, flags int) (File, error) {
	// Unlike os.OpenFile, os.Root lets Windows rename and remove the open file.
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	file, err := root.OpenFile(filepath.Base(path), flags, 0o666)
	if err != nil {
		return nil, err
	}
	return hostFile{file}, nil
}

// MkdirAll implements [FileSystem].
func (Host) MkdirAll(path string, mode fs.FileMode) error { return os.MkdirAll(path, mode) }

// ReadDir implements [FileSystem].
func (Host) ReadDir(path string) ([]fs.DirEntry, error) { return os.ReadDir(path) }

// Lstat implements [FileSystem].
func (Host) Lstat(path string) (fs.FileInfo, error) { return os.Lstat(path) }

// Rename implements [FileSystem].
func (Host) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements [FileSystem].
func (Host) Remove(path string) error { return os.Remove(path) }

// RemoveAll implements [FileSystem].
func (Host) RemoveAll(path string) error { return os.RemoveAll(path) }

// RenameExclusive implements [FileSystem].
func (Host) RenameExclusive(oldPath, newPath string) error {
	if err := renameExclusive(oldPath, newPath); err != nil {
		return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
	}
	return nil
}

// SyncDirectory implements [FileSystem].
func (Host) SyncDirectory(path string) error { return durablefile.SyncDirectory(path) }
