//go:build unix

package filesystem

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const directorySyncFlags = os.O_RDONLY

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

// renameExclusive needs both methods: NFS has no exclusive rename, and FAT no hard links.
func renameExclusive(oldPath, newPath string) error {
	err := renameNoReplace(oldPath, newPath)
	if !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if err := unix.Link(oldPath, newPath); err != nil {
		return err
	}
	return unix.Unlink(oldPath)
}
