package chunkstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
)

// Verify creates an empty pending record. Publish durably writes the chosen path to it, moves the
// file there, and renames the record to the name record. A name record without a partial file so
// proves the publication, whatever the user has done with the file since. So does a whiteout in place
// of the partial file, which the move itself leaves until then. A pending record proves nothing, but says where to look.

// markVerified records that no chunk will be sent again. A full disk must not fail the verification.
func (f *file) markVerified() {
	if record, err := f.session.files.OpenFile(f.session.getPendingRecordPath(f.id), os.O_RDWR|os.O_CREATE); err == nil {
		_ = record.Close()
	}
}

func isVerified(files filesystem.FileSystem, partialPath string) bool {
	exists, err := checkExists(files, replaceSuffix(partialPath, pendingRecordSuffix))
	return exists || err != nil
}

// ignoreAbsence returns nil if err says that a path does not exist.
func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

// loadLocation sets f.location if the file has been given its final name.
func (f *file) loadLocation() (err error) {
	if f.location, err = f.findLocation(); f.location != "" {
		f.durable = f.info.ListChunks()
	}
	return err
}

func (f *file) findLocation() (string, error) {
	files := f.session.files
	namePath, pendingPath := f.session.getNameRecordPath(f.id), f.session.getPendingRecordPath(f.id)
	partialStatus, err := files.Lstat(f.session.getPartialPath(f.id))
	if ignoreAbsence(err) != nil {
		return "", err
	}
	hasWhiteout := err == nil && filesystem.IsWhiteout(partialStatus.Mode())
	hasPartial := err == nil && !hasWhiteout
	location, err := f.readLocation(namePath)
	if err != nil || location != "" && !hasPartial {
		return location, err
	}
	if location != "" {
		// Earlier releases wrote the name record before they moved the file.
		err = files.Rename(namePath, pendingPath)
	} else {
		location, err = f.readLocation(pendingPath)
	}
	if err != nil || location == "" {
		return "", err
	}
	if hasWhiteout {
		return location, nil
	}
	var isPublished bool
	if hasPartial {
		isPublished, err = f.finishMove(location, partialStatus)
	} else {
		isPublished, err = f.isStoredAt(location)
	}
	if err != nil || !isPublished {
		return "", ignoreAbsence(err)
	}
	return location, nil
}

// readLocation returns "" for an absent or empty record.
func (f *file) readLocation(recordPath string) (string, error) {
	name, err := readFileIfExists(f.session.files, recordPath)
	if err != nil || len(name) == 0 {
		return "", err
	}
	return filepath.Join(f.session.outputDirectory, string(name)), nil
}

// finishMove removes the partial file if location is a link to it, or its copy on another device.
// RenameExclusive may link and then unlink.
func (f *file) finishMove(location string, partialStatus fs.FileInfo) (isMoved bool, err error) {
	status, err := f.session.files.Lstat(location)
	if err != nil {
		return false, err
	}
	if !os.SameFile(status, partialStatus) {
		isCopied, err := checkExists(f.session.files, replaceSuffix(f.session.getPartialPath(f.id), copyMarkerSuffix))
		if isCopied {
			isCopied, err = f.isStoredAt(location)
		}
		if !isCopied {
			return false, err
		}
	}
	return true, f.removePublishedPartial(location)
}

func (f *file) removePublishedPartial(location string) error {
	if err := f.session.files.SyncDirectory(filepath.Dir(location)); err != nil {
		return err
	}
	return f.session.files.Remove(f.session.getPartialPath(f.id))
}

func (f *file) isStoredAt(location string) (bool, error) {
	status, err := f.session.files.Lstat(location)
	if err != nil || !status.Mode().IsRegular() || status.Size() != int64(f.info.Size) {
		return false, err
	}
	stored, err := f.session.files.OpenFile(location, os.O_RDONLY)
	if err != nil {
		return false, err
	}
	defer stored.Close()
	if err = f.verifyDigest(stored); errors.Is(err, store.ErrDigestMismatch) {
		return false, nil
	}
	return err == nil, err
}

// commitLocation makes the final name and the name record durable.
func (f *file) commitLocation() error {
	files := f.session.files
	// A repeated call finds no pending record.
	if err := files.Rename(f.session.getPendingRecordPath(f.id), f.session.getNameRecordPath(f.id)); ignoreAbsence(err) != nil {
		return err
	}
	// The user may have moved the file's directory.
	if err := files.SyncDirectory(filepath.Dir(f.location)); ignoreAbsence(err) != nil {
		return err
	}
	if err := files.SyncDirectory(f.session.instanceDirectory); err != nil {
		return err
	}
	f.removeWhiteout()
	return nil
}

// removeWhiteout spares programs that copy the output directory a device file. One that stays changes no outcome.
func (f *file) removeWhiteout() {
	files, partialPath := f.session.files, f.session.getPartialPath(f.id)
	if status, err := files.Lstat(partialPath); err == nil && filesystem.IsWhiteout(status.Mode()) {
		_ = files.Remove(partialPath)
	}
}
