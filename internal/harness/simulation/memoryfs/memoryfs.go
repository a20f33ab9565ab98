// Package memoryfs is an in-memory disk for the simulation. Its operations fail at
// random, and a power loss may discard whatever was not synced. It is not safe for
// concurrent use.
package memoryfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/wire"
)

// errInjected is the error of an operation that fails because of a fault.
var errInjected = errors.New("memoryfs: injected I/O error")

// Disk implements [filesystem.FileSystem] for absolute paths. As in a journaling
// file system, syncing any directory makes all names durable.
type Disk struct {
	// FailureRatio is the probability that a modifying operation fails.
	FailureRatio float64
	// IsFull makes each write of data fail.
	IsFull bool

	random              *rand.Rand
	names, durableNames map[string]*inode
	// onPowerLoss is nil unless the power fails after remainingCount modifying operations.
	onPowerLoss    func()
	remainingCount int
}

type inode struct {
	isDirectory  bool
	data, synced []byte
	// dirty holds the offsets that the next sync writes.
	dirty wire.Ranges
}

// New returns an empty disk.
func New(random *rand.Rand) *Disk {
	return &Disk{random: random, names: map[string]*inode{}, durableNames: map[string]*inode{}}
}

// FailAfter lets operationCount modifying operations run. Each later one calls
// onPowerLoss and fails, until Crash. A nil onPowerLoss cancels the fault.
func (d *Disk) FailAfter(operationCount int, onPowerLoss func()) {
	d.remainingCount, d.onPowerLoss = operationCount, onPowerLoss
}

// Crash keeps or discards the unsynced names, and the unsynced data of each file.
func (d *Disk) Crash() {
	if d.random.IntN(2) == 0 {
		d.names = d.durableNames
	}
	d.durableNames, d.onPowerLoss = maps.Clone(d.names), nil
	for _, path := range d.ListPaths() {
		if node := d.names[path]; d.random.IntN(2) == 0 {
			node.discardUnsyncedData()
		}
	}
}

// ListPaths returns the paths of all files and directories, sorted.
func (d *Disk) ListPaths() []string { return slices.Sorted(maps.Keys(d.names)) }

// ReadDurable returns what would survive a power loss of the only file whose path ends in the elements pathSuffix.
func (d *Disk) ReadDurable(pathSuffix string) (content []byte, found bool) {
	for path, node := range d.durableNames {
		if strings.HasSuffix(filepath.ToSlash(path), "/"+pathSuffix) {
			return node.synced, true
		}
	}
	return nil, false
}

// applyChange calls change unless a fault makes the operation fail.
func (d *Disk) applyChange(change func()) error {
	if d.remainingCount--; d.onPowerLoss != nil && d.remainingCount < 0 {
		d.onPowerLoss()
		return errInjected
	}
	if d.random.Float64() < d.FailureRatio {
		return errInjected
	}
	change()
	return nil
}

// OpenFile implements [filesystem.FileSystem].
func (d *Disk) OpenFile(path string, flags int) (filesystem.File, error) {
	if d.names[path] == nil {
		if flags&os.O_CREATE == 0 || d.names[filepath.Dir(path)] == nil {
			return nil, fs.ErrNotExist
		}
		if err := d.applyChange(func() { d.names[path] = &inode{} }); err != nil {
			return nil, err
		}
	}
	return file{d, d.names[path]}, nil
}

// MkdirAll implements [filesystem.FileSystem].
func (d *Disk) MkdirAll(path string, _ fs.FileMode) error {
	return d.applyChange(func() {
		for ; d.names[path] == nil; path = filepath.Dir(path) {
			d.names[path] = &inode{isDirectory: true}
		}
	})
}

// ReadDir implements [filesystem.FileSystem].
func (d *Disk) ReadDir(directory string) ([]fs.DirEntry, error) {
	var entries []fs.DirEntry
	for _, path := range d.ListPaths() {
		if filepath.Dir(path) == directory {
			entries = append(entries, fs.FileInfoToDirEntry(fileInfo{name: filepath.Base(path), inode: d.names[path]}))
		}
	}
	return entries, nil
}

// Lstat implements [filesystem.FileSystem].
func (d *Disk) Lstat(path string) (fs.FileInfo, error) {
	if d.names[path] == nil {
		return nil, fs.ErrNotExist
	}
	return fileInfo{name: filepath.Base(path), inode: d.names[path]}, nil
}

// Rename implements [filesystem.FileSystem].
func (d *Disk) Rename(oldPath, newPath string) error {
	if d.names[oldPath] == nil {
		return fs.ErrNotExist
	}
	return d.applyChange(func() {
		for suffix, node := range d.unlinkTree(oldPath) {
			d.names[newPath+suffix] = node
		}
	})
}

// RenameExclusive implements [filesystem.FileSystem].
func (d *Disk) RenameExclusive(oldPath, newPath string) error {
	if d.names[newPath] != nil {
		return fs.ErrExist
	}
	return d.Rename(oldPath, newPath)
}

// Remove implements [filesystem.FileSystem].
func (d *Disk) Remove(path string) error {
	if entries, _ := d.ReadDir(path); len(entries) > 0 {
		return syscall.ENOTEMPTY
	}
	return d.RemoveAll(path)
}

// RemoveAll implements [filesystem.FileSystem].
func (d *Disk) RemoveAll(path string) error { return d.applyChange(func() { d.unlinkTree(path) }) }

// SyncDirectory implements [filesystem.FileSystem].
func (d *Disk) SyncDirectory(string) error {
	return d.applyChange(func() { d.durableNames = maps.Clone(d.names) })
}

// unlinkTree removes root and everything below it, and returns them by the path after root.
func (d *Disk) unlinkTree(root string) map[string]*inode {
	removed := map[string]*inode{}
	for path, node := range d.names {
		if suffix, found := strings.CutPrefix(path, root); found && (suffix == "" || suffix[0] == filepath.Separator) {
			removed[suffix] = node
			delete(d.names, path)
		}
	}
	return removed
}
