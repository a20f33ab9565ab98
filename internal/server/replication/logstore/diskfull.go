package logstore

import (
	"errors"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskFullRetryInterval separates attempts to write to a full disk.
const diskFullRetryInterval = 100 * time.Millisecond

// retryingFS blocks while the disk is full, an error that is fatal to Pebble. The
// node then treats the disk as slow. A failed sync is not retried, because the
// kernel may have discarded the pages.
type retryingFS struct {
	vfs.FS
	logger *slog.Logger
}

func (fs retryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs retryingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openFile(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs retryingFS) Unwrap() vfs.FS { return fs.FS }

func (fs retryingFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := fs.retryWhileFull(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return retryingFile{file, fs}, nil
}

func (fs retryingFS) retryWhileFull(operation func() error) error {
	for attempt := 0; ; attempt++ {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		if attempt == 0 {
			fs.logger.Error("the disk is full; writes wait for free space", "error", err)
		}
		time.Sleep(diskFullRetryInterval)
	}
}

type retryingFile struct {
	vfs.File
	fs retryingFS
}

func (f retryingFile) Write(data []byte) (written int, err error) {
	err = f.fs.retryWhileFull(func() error {
		count, err := f.File.Write(data[written:])
		written += count
		return err
	})
	return written, err
}
