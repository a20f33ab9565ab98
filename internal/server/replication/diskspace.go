package replication

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// minFreeDiskBytes is about one file of the log. With less, writes stall at the next file.
	minFreeDiskBytes = 16 << 20
	// diskSpaceInterval separates the checks of the free space.
	diskSpaceInterval = time.Second
)

// monitorDiskSpace finds a full disk before a write does, which on an idle node can take hours.
func (n *Node) monitorDiskSpace(fs vfs.FS, directory string) {
	for {
		// A file system that does not report its usage is found by its stalled writes.
		usage, err := fs.GetDiskUsage(directory)
		n.isDiskFull.Store(err == nil && usage.TotalBytes > 0 && usage.AvailBytes < minFreeDiskBytes)
		select {
		case <-n.done:
			return
		case <-time.After(diskSpaceInterval):
		}
	}
}
