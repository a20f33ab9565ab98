package filesystem

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// RenameWithWhiteout implements [WhiteoutRenamer].
func (Host) RenameWithWhiteout(oldPath, newPath string) error {
	err := unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE|unix.RENAME_WHITEOUT)
	if err == nil {
		return nil
	}
	// The file system has no whiteouts, a kernel before 5.8 or a security module forbids them, or no inode is free.
	for _, cause := range []error{unix.EINVAL, unix.EPERM, unix.EACCES, unix.ENOSPC, unix.EDQUOT} {
		if errors.Is(err, cause) {
			return errors.ErrUnsupported
		}
	}
	return &os.LinkError{Op: "rename", Old: oldPath, New: newPath, Err: err}
}
