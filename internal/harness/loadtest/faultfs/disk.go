// Package faultfs is the disk of a simulated peer: real files, on which a crash
// loses everything that was not synced, and into which faults can be injected.
//
// Every change goes to the real file system at once and leaves an undo record.
// A sync discards the records that it covers, and a crash applies the rest.
package faultfs

import (
	"errors"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
)

// ErrCrashed is returned to an instance that was started before the last crash.
var ErrCrashed = errors.New("faultfs: the peer has crashed")

// Faults are the lasting faults of a disk. The zero value has none.
type Faults struct {
	// Paused blocks every operation.
	Paused bool
	// Full makes writes and the creation of files fail with ENOSPC.
	Full bool
	// SyncDelay is added to each sync of a file or a directory.
	SyncDelay time.Duration
	// SyncFails makes each sync of a file fail with EIO. As on Linux, the writes that
	// it covers stay readable until a crash, and no later sync makes them durable.
	SyncFails bool
	// TornBlockSize, if not 0, makes a crash tear each unsynced truncation, as on ext4
	// and XFS: the file keeps its old size, but the rest of its new last block is zero.
	TornBlockSize int64
}

// Options configures a [Disk].
type Options struct {
	// SkipDeviceSync omits the real fsync calls, which a simulated crash does not
	// depend on. It is off so that peers wait for a real device. Turn it on, and
	// report it, when thousands of peers would saturate the one device that they
	// share (journal/chunk-store.md).
	SkipDeviceSync bool
}

// Disk is the storage of one peer, shared by all its instances. Its methods are
// safe for concurrent use.
type Disk struct {
	directory string
	options   Options
	host      filesystem.Host

	// mutex protects the fields below and all inodes. It is held during every real
	// file operation except a sync.
	mutex        sync.Mutex
	stateChanged sync.Cond
	faults       Faults
	crashCount   int
	beforeWrite  func()
	openFiles    map[*file]struct{}
	namespace
	// transfers holds incoming files by the base name of their partial file.
	transfers map[string]*transfer
}

// NewDisk returns a disk that keeps its files in directory, which must be empty or absent.
func NewDisk(directory string, options Options) *Disk {
	d := &Disk{
		directory: filepath.Clean(directory),
		options:   options,
		openFiles: map[*file]struct{}{},
		namespace: namespace{inodes: map[string]*inode{}},
		transfers: map[string]*transfer{},
	}
	d.stateChanged.L = &d.mutex
	return d
}

// SetFaults replaces the lasting faults.
func (d *Disk) SetFaults(faults Faults) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults = faults
	d.stateChanged.Broadcast()
}

// BlockNextWrite makes the next write to any file close blocked and then wait for release.
func (d *Disk) BlockNextWrite() (blocked <-chan struct{}, release func()) {
	started, released := make(chan struct{}), make(chan struct{})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.beforeWrite = func() {
		close(started)
		<-released
	}
	return started, sync.OnceFunc(func() { close(released) })
}

// Crash undoes all unsynced changes. Stores and file systems created before it fail
// with [ErrCrashed] from now on. An error means that the real file system failed.
func (d *Disk) Crash() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.crashCount++
	d.stateChanged.Broadcast()
	var errs []error
	for open := range d.openFiles {
		errs = append(errs, open.File.Close())
	}
	clear(d.openFiles)
	for _, node := range d.inodes {
		errs = append(errs, node.undoChanges(d.faults.TornBlockSize))
	}
	return errors.Join(append(errs, d.undoNameChanges())...)
}

// mount is the view of a disk from one run of the peer, up to the next crash.
type mount struct {
	disk       *Disk
	crashCount int
}

// Mount returns a file system that works until the next crash. It supports no flags
// of OpenFile besides the access mode and O_CREATE.
func (d *Disk) Mount() filesystem.FileSystem {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return mount{disk: d, crashCount: d.crashCount}
}

// runLocked waits for the end of a pause and runs operation with the mutex held.
func (m mount) runLocked(operation func() error) error {
	d := m.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.faults.Paused && m.crashCount == d.crashCount {
		d.stateChanged.Wait()
	}
	if m.crashCount != d.crashCount {
		return ErrCrashed
	}
	return operation()
}

func (d *Disk) checkSpace() error {
	if d.faults.Full {
		return syscall.ENOSPC
	}
	return nil
}

// runSync makes the changes that exist at its start durable at its end. countChanges
// and commitChanges run with the mutex held.
func (m mount) runSync(countChanges func() int, syncDevice func() error, commitChanges func(count int) error) error {
	var count int
	var delay time.Duration
	if err := m.runLocked(func() error {
		count, delay = countChanges(), m.disk.faults.SyncDelay
		return nil
	}); err != nil {
		return err
	}
	var syncErr error
	if !m.disk.options.SkipDeviceSync {
		syncErr = syncDevice()
	}
	time.Sleep(delay)
	return m.runLocked(func() error {
		if syncErr != nil {
			return syncErr
		}
		return commitChanges(count)
	})
}
