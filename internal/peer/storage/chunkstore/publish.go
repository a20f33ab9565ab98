package chunkstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// maxNameSuffix limits the search for a free name of the form "name (N).ext".
const maxNameSuffix = 100_000

// Publish fails with [store.ErrDigestMismatch] if the bytes have changed since Verify.
func (f *file) Publish(epoch wire.Epoch) (string, error) {
	return f.publishIn(f.info.Directory, epoch)
}

// publishIn returns the earlier location of a file that has one. directory is relative to the output directory.
func (f *file) publishIn(directory string, epoch wire.Epoch) (string, error) {
	f.fence.namesMutex.Lock()
	defer f.fence.namesMutex.Unlock()
	if err := f.checkWriter(epoch); err != nil {
		return "", err
	}
	defer f.releasePartial()
	var err error
	if f.location == "" {
		// An earlier call may have failed after the file got its final name.
		err = f.loadLocation()
	}
	if err == nil && f.location == "" {
		err = f.moveToOutputDirectory(directory)
	}
	if err == nil {
		err = f.commitLocation()
	}
	if err != nil {
		return "", cmp.Or(f.session.checkOwner(), err)
	}
	return f.location, nil
}

func (f *file) moveToOutputDirectory(directory string) error {
	if len(f.unsynced) > 0 {
		if err := f.syncChunks(); err != nil {
			return err
		}
	}
	if err := store.CheckComplete(f.info, f.durable); err != nil {
		return err
	}
	removeChunkDigests := func() error { return f.partial.Truncate(int64(f.info.Size)) }
	if err := f.modifyFenced(f.epoch, removeChunkDigests); err != nil {
		return err
	}
	if err := f.partial.Sync(); err != nil {
		return err
	}
	for {
		// Another process can take the free name before the rename.
		if err := f.renameToFreeName(directory); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}

func (f *file) renameToFreeName(directory string) error {
	files := f.session.files
	directory, err := f.session.createSubdirectory(directory)
	if err != nil {
		return err
	}
	relativePath, err := f.session.findFreePath(directory, f.info.Name, func(fs.FileInfo) bool { return false })
	if err != nil {
		return err
	}
	location := filepath.Join(f.session.outputDirectory, relativePath)
	if err := replaceFile(files, f.session.getPendingRecordPath(f.id), strings.NewReader(relativePath)); err != nil {
		return err
	}
	if err := f.verifyUnchanged(); err != nil {
		return err
	}
	if err = renamePartial(files, f.session.getPartialPath(f.id), location); errors.Is(err, syscall.EXDEV) {
		err = f.moveToOtherDevice(location)
	}
	if err == nil {
		f.location = location
	}
	return err
}

// renamePartial leaves a whiteout where the file system can.
func renamePartial(files filesystem.FileSystem, partialPath, location string) error {
	if renamer, isRenamer := files.(filesystem.WhiteoutRenamer); isRenamer {
		if err := renamer.RenameWithWhiteout(partialPath, location); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return files.RenameExclusive(partialPath, location)
}

// moveToOtherDevice publishes a copy below a mount point, which no rename can cross.
func (f *file) moveToOtherDevice(location string) error {
	files, partialPath := f.session.files, f.session.getPartialPath(f.id)
	if err := replaceFile(files, replaceSuffix(partialPath, copyMarkerSuffix), strings.NewReader("")); err != nil {
		return err
	}
	// Each instance has its own name, because a replaced one may still write. It cannot rename a removed copy.
	var copyPath string
	for startCount := range f.session.identity.startCount {
		instance := identity{f.session.identity.storeID, startCount + 1}
		copyPath = filepath.Join(filepath.Dir(location), fmt.Sprintf("%s.%s.%s", metadataDirectoryName, instance, f.id))
		if err := files.RemoveAll(copyPath); err != nil {
			return err
		}
	}
	err := cmp.Or(writeAndSync(files, copyPath, newFileReader(f.partial)), f.session.checkOwner())
	if err == nil {
		err = files.RenameExclusive(copyPath, location)
	}
	if err != nil {
		_ = files.RemoveAll(copyPath)
		return err
	}
	return f.removePublishedPartial(location)
}

// verifyUnchanged verifies the digest again, directly before the rename: in an
// outage, hours can pass between Verify and Publish.
func (f *file) verifyUnchanged() error {
	before, err := f.partial.Stat()
	if err != nil {
		return err
	}
	if err := f.verifyDigest(f.partial); err != nil {
		return err
	}
	after, err := f.partial.Stat()
	if err == nil && !after.ModTime().Equal(before.ModTime()) {
		return fmt.Errorf("%w: the file was modified during verification", store.ErrDigestMismatch)
	}
	return err
}

// createSubdirectory durably creates the sender's directory and returns its path below the output
// directory. An element that names a file or a symbolic link gets a suffix, so no link is followed.
func (s *session) createSubdirectory(directory string) (relativePath string, err error) {
	for element := range strings.FieldsFuncSeq(directory, func(character rune) bool { return character == '/' }) {
		if relativePath, err = s.findFreePath(relativePath, element, fs.FileInfo.IsDir); err != nil {
			return "", err
		}
		path := filepath.Join(s.outputDirectory, relativePath)
		if err := s.files.MkdirAll(path, 0o777); err != nil {
			return "", err
		}
		// If another transfer created the directory, it may not have synced it yet.
		if err := s.files.SyncDirectory(filepath.Dir(path)); err != nil {
			return "", err
		}
	}
	return relativePath, nil
}

// findFreePath returns the first of "name.ext", "name (1).ext" and so on in directory that is
// absent or reusable. directory and the result are relative to the output directory.
func (s *session) findFreePath(directory, name string, isReusable func(fs.FileInfo) bool) (string, error) {
	extension, candidate := filepath.Ext(name), name
	for suffix := 1; suffix <= maxNameSuffix; suffix++ {
		status, err := s.files.Lstat(filepath.Join(s.outputDirectory, directory, candidate))
		if errors.Is(err, fs.ErrNotExist) || err == nil && isReusable(status) {
			return filepath.Join(directory, candidate), nil
		} else if err != nil {
			return "", err
		}
		candidate = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(name, extension), suffix, extension)
	}
	return "", fmt.Errorf("chunkstore: %s already has %d files named %q", s.outputDirectory, maxNameSuffix, name)
}
