package faultfs

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
)

// namespace tracks the names on a disk. As on ext4 and XFS, changes to names become
// durable in order: syncing a directory commits every change up to its own last one.
// Unlike there, syncing a file commits no name.
type namespace struct {
	// inodes holds the files by current path.
	inodes map[string]*inode
	// nameChanges holds the uncommitted changes, which follow committedNameCount others.
	nameChanges        []nameChange
	committedNameCount int
	trashCount         int
}

// nameChange is a creation (no oldPath) or a rename. A removal is a rename to a
// trash path, which is deleted when the change is committed.
type nameChange struct {
	oldPath, newPath string
	isRemoval        bool
}

func (c nameChange) changesDirectory(directory string) bool {
	return (c.oldPath != "" && filepath.Dir(c.oldPath) == directory) ||
		(!c.isRemoval && filepath.Dir(c.newPath) == directory)
}

// moveInodes updates the inodes at or below oldPath. An empty newPath unlinks them.
func (n *namespace) moveInodes(oldPath, newPath string) {
	for _, node := range slices.Collect(maps.Values(n.inodes)) {
		suffix, hasPrefix := strings.CutPrefix(node.path, oldPath)
		if !hasPrefix || (suffix != "" && suffix[0] != filepath.Separator) {
			continue
		}
		delete(n.inodes, node.path)
		node.path = ""
		if newPath != "" {
			node.path = newPath + suffix
			n.inodes[node.path] = node
		}
	}
}

// recordNameChange records a change that has been made on the real file system.
func (d *Disk) recordNameChange(change nameChange) {
	d.nameChanges = append(d.nameChanges, change)
	if change.oldPath != "" {
		d.moveInodes(change.oldPath, change.newPath)
	}
	d.bindTransfer(change.newPath)
}

func (d *Disk) commitNameChanges(count int) (err error) {
	for ; d.committedNameCount < count; d.committedNameCount++ {
		if change := d.nameChanges[0]; change.isRemoval {
			d.moveInodes(change.newPath, "")
			err = errors.Join(err, os.RemoveAll(change.newPath))
		}
		d.nameChanges = d.nameChanges[1:]
	}
	return err
}

func (d *Disk) undoNameChanges() (err error) {
	for _, change := range slices.Backward(d.nameChanges) {
		if change.oldPath == "" {
			err = errors.Join(err, os.RemoveAll(change.newPath))
		} else {
			err = errors.Join(err, os.Rename(change.newPath, change.oldPath))
		}
		d.moveInodes(change.newPath, change.oldPath)
		d.bindTransfer(change.oldPath)
	}
	d.nameChanges = nil
	return err
}

func (d *Disk) moveToTrash(path string) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	d.trashCount++
	trashPath := filepath.Join(d.directory, fmt.Sprintf(".trash-%d", d.trashCount))
	if err := os.Rename(path, trashPath); err != nil {
		return err
	}
	d.recordNameChange(nameChange{oldPath: path, newPath: trashPath, isRemoval: true})
	return nil
}

func (d *Disk) createDirectories(path string, mode fs.FileMode) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.checkSpace(); err != nil {
		return err
	}
	if len(path) <= len(d.directory) {
		// The disk's own directory and its parents outlast a crash.
		return os.MkdirAll(path, mode)
	}
	if err := d.createDirectories(filepath.Dir(path), mode); err != nil {
		return err
	}
	if err := os.Mkdir(path, mode); err != nil {
		return err
	}
	d.recordNameChange(nameChange{newPath: path})
	return nil
}

func (m mount) MkdirAll(path string, mode fs.FileMode) error {
	return m.runLocked(func() error { return m.disk.createDirectories(path, mode) })
}

func (m mount) ReadDir(path string) (entries []fs.DirEntry, err error) {
	err = m.runLocked(func() error {
		entries, err = os.ReadDir(path)
		return err
	})
	return entries, err
}

func (m mount) Lstat(path string) (status fs.FileInfo, err error) {
	err = m.runLocked(func() error {
		status, err = os.Lstat(path)
		return err
	})
	return status, err
}

func (m mount) Rename(oldPath, newPath string) error {
	return m.applyRename(oldPath, newPath, func(oldPath, newPath string) error {
		if m.disk.inodes[oldPath] != nil {
			if err := m.disk.moveToTrash(newPath); err != nil {
				return err
			}
		}
		return os.Rename(oldPath, newPath)
	})
}

func (m mount) RenameExclusive(oldPath, newPath string) error {
	return m.applyRename(oldPath, newPath, m.disk.host.RenameExclusive)
}

func (m mount) RenameWithWhiteout(oldPath, newPath string) error {
	renamer, isRenamer := filesystem.FileSystem(m.disk.host).(filesystem.WhiteoutRenamer)
	if !isRenamer {
		return errors.ErrUnsupported
	}
	return m.applyRename(oldPath, newPath, renamer.RenameWithWhiteout)
}

func (m mount) applyRename(oldPath, newPath string, rename func(oldPath, newPath string) error) error {
	return m.runLocked(func() error {
		if err := rename(oldPath, newPath); err != nil {
			return err
		}
		m.disk.recordNameChange(nameChange{oldPath: oldPath, newPath: newPath})
		return nil
	})
}

func (m mount) Remove(path string) error {
	return m.runLocked(func() error {
		if entries, _ := os.ReadDir(path); len(entries) > 0 {
			return syscall.ENOTEMPTY
		}
		return m.disk.moveToTrash(path)
	})
}

func (m mount) RemoveAll(path string) error {
	return m.runLocked(func() error { return m.disk.moveToTrash(path) })
}

func (m mount) SyncDirectory(path string) error {
	d := m.disk
	countChanges := func() int {
		count := len(d.nameChanges)
		for count > 0 && !d.nameChanges[count-1].changesDirectory(path) {
			count--
		}
		return d.committedNameCount + count
	}
	return m.runSync(countChanges, func() error { return d.host.SyncDirectory(path) }, d.commitNameChanges)
}
