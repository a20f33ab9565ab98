package chunkstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// maxNameSuffix limits the search for a free name of the form "name (N).ext".
const maxNameSuffix = 100_000

// loadLocation is called if there is no partial file. A name record then proves
// that the file was published: the record is durable before the rename.
func (f *file) loadLocation() error {
	name, err := readFileIfExists(f.session.files, f.session.getNameRecordPath(f.id))
	if len(name) > 0 {
		f.location, f.durable = filepath.Join(f.session.outputDirectory, string(name)), f.info.ListChunks()
	}
	return err
}

// Publish fails with [store.ErrDigestMismatch] if the bytes have changed since Verify.
func (f *file) Publish(epoch wire.Epoch) (string, error) {
	f.fence.namesMutex.Lock()
	defer f.fence.namesMutex.Unlock()
	if err := f.checkWriter(epoch); err != nil {
		return "", err
	}
	if f.location == "" {
		if err := f.moveToOutputDirectory(); err != nil {
			return "", cmp.Or(f.session.checkOwner(), err)
		}
	}
	if err := f.session.files.SyncDirectory(f.session.outputDirectory); err != nil {
		return "", err
	}
	return f.location, nil
}

func (f *file) moveToOutputDirectory() error {
	if err := f.syncChunks(); err != nil {
		return err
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
		if err := f.renameToFreeName(); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
}

func (f *file) renameToFreeName() error {
	files := f.session.files
	location, err := f.findFreeLocation()
	if err != nil {
		return err
	}
	if err := replaceFile(files, f.session.getNameRecordPath(f.id), strings.NewReader(filepath.Base(location))); err != nil {
		return err
	}
	if err := f.verifyUnchanged(); err != nil {
		return err
	}
	if err := files.RenameExclusive(f.session.getPartialPath(f.id), location); err != nil {
		return err
	}
	f.location = location
	return nil
}

// verifyUnchanged verifies the digest again, directly before the rename: in an
// outage, hours can pass between Verify and Publish.
func (f *file) verifyUnchanged() error {
	before, err := f.partial.Stat()
	if err != nil {
		return err
	}
	if err := f.verifyDigest(); err != nil {
		return err
	}
	after, err := f.partial.Stat()
	if err == nil && !after.ModTime().Equal(before.ModTime()) {
		return fmt.Errorf("%w: the file was modified during verification", store.ErrDigestMismatch)
	}
	return err
}

func (f *file) findFreeLocation() (string, error) {
	extension := filepath.Ext(f.info.Name)
	name := f.info.Name
	for suffix := 1; suffix <= maxNameSuffix; suffix++ {
		location := filepath.Join(f.session.outputDirectory, name)
		if exists, err := checkExists(f.session.files, location); !exists {
			return location, err
		}
		name = fmt.Sprintf("%s (%d)%s", strings.TrimSuffix(f.info.Name, extension), suffix, extension)
	}
	return "", fmt.Errorf("chunkstore: %s already has %d files named %q", f.session.outputDirectory, maxNameSuffix, f.info.Name)
}
