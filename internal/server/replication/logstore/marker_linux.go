package logstore

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// CreateMarkerDirectory returns a directory for [Store.OpenMarker] that is in memory and that only this user can write.
func CreateMarkerDirectory() (string, error) {
	path := fmt.Sprint("/dev/shm/galewright-", os.Geteuid())
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if unix.Lstat(path, &status) != nil || int(status.Uid) != os.Geteuid() || status.Mode&(unix.S_IFMT|0o077) != unix.S_IFDIR ||
		unix.Statfs(path, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		return "", fmt.Errorf("%s is not a private directory of this user on tmpfs", path)
	}
	return path, nil
}
