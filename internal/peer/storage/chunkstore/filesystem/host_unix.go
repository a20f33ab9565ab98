//go:build unix

package filesystem

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func (f hostFile) TryLock() (bool, error) {
	err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return false, nil
	}
	return err == nil, os.NewSyscallError("flock", err)
}

func (f hostFile) Unlock() error {
	return os.NewSyscallError("flock", unix.Flock(int(f.Fd()), unix.LOCK_UN))
}

// renameExclusive needs three methods: NFS has no exclusive rename, FAT no hard links, and exFAT on FUSE neither.
func renameExclusive(oldPath, newPath string) error {
	err := renameNoReplace(oldPath, newPath)
	if !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if err := unix.Link(oldPath, newPath); errors.Is(err, unix.EPERM) || errors.Is(err, errors.ErrUnsupported) {
		return renameUnderLock(oldPath, newPath)
	} else if err != nil {
		return err
	}
	return unix.Unlink(oldPath)
}

// renameUnderLock is exclusive among the callers of this function, in any process.
func renameUnderLock(oldPath, newPath string) error {
	directory, err := os.Open(filepath.Dir(newPath))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Lstat(newPath); !errors.Is(err, os.ErrNotExist) {
		return cmp.Or(err, os.ErrExist)
	}
	return unix.Rename(oldPath, newPath)
}
