package chunkstore_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// interruptedRenameFileSystem performs step in place of RenameExclusive, and then fails.
type interruptedRenameFileSystem struct {
	filesystem.Host
	step func(oldPath, newPath string) error
}

func (s interruptedRenameFileSystem) RenameExclusive(oldPath, newPath string) error {
	if err := s.step(oldPath, newPath); err != nil {
		return err
	}
	return syscall.EIO
}

func (s interruptedRenameFileSystem) RenameWithWhiteout(oldPath, newPath string) error {
	return s.RenameExclusive(oldPath, newPath)
}

func interruptPublish(t *testing.T, directory string, step func(oldPath, newPath string) error) store.File {
	t.Helper()
	file, _ := openFile(t, openSession(t, chunkstore.NewOnFileSystem(interruptedRenameFileSystem{step: step}, directory)), 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	_, err := file.Publish(1)
	require.ErrorIs(t, err, syscall.EIO)
	return file
}

func TestInterruptedRenamePublishesOneFile(t *testing.T) {
	for _, step := range []func(string, string) error{os.Link, os.Rename} {
		for _, restarts := range []bool{false, true} {
			directory := t.TempDir()
			file := interruptPublish(t, directory, step)
			if restarts {
				file, _ = openFile(t, openSession(t, chunkstore.New(directory)), 1)
			}
			location, err := file.Publish(1)
			require.NoError(t, err)
			require.Equal(t, "scan.bin", filepath.Base(location))
			requireFileContent(t, location, content)
			require.Empty(t, listMetadata(t, directory, "v1-*/*/*.part"))
		}
	}
}

func TestPartialFileDeletedAfterAnInterruptedPublishIsNotPublished(t *testing.T) {
	directory := t.TempDir()
	// Another program takes the name, with content of the same size.
	interruptPublish(t, directory, func(_, newPath string) error {
		return os.WriteFile(newPath, make([]byte, len(content)), 0o600)
	})
	require.NoError(t, os.Remove(listMetadata(t, directory, "v1-*/*/*.part")[0]))
	_, durable := openFile(t, openSession(t, chunkstore.New(directory)), 2)
	require.Empty(t, durable)
}

func TestPublishCanBeRepeatedAfterTheDirectoryWasMoved(t *testing.T) {
	directory, info := t.TempDir(), newFileInfo("scan.bin", content)
	info.Directory = "site/blade"
	publishFile := func() {
		file, _, err := openSession(t, chunkstore.New(directory)).OpenFile(1, transferID, info)
		require.NoError(t, err)
		defer file.Close()
		writeAndSync(t, file, 1, 0, 1, 2, 3)
		_, err = file.Publish(1)
		require.NoError(t, err)
	}
	publishFile()
	require.NoError(t, os.Rename(filepath.Join(directory, "site"), filepath.Join(directory, "moved")))
	publishFile()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "site"), nil, 0o600))
	publishFile()
}

// limitedFileSystem allows *freeCount more open files.
type limitedFileSystem struct {
	filesystem.Host
	freeCount *int
}

type limitedFile struct {
	filesystem.File
	freeCount *int
}

func (s limitedFileSystem) OpenFile(path string, flags int) (filesystem.File, error) {
	if *s.freeCount == 0 {
		return nil, syscall.EMFILE
	}
	file, err := s.Host.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	*s.freeCount--
	return limitedFile{file, s.freeCount}, nil
}

func (f limitedFile) Close() error {
	*f.freeCount++
	return f.File.Close()
}

func TestWaitingFilesHoldNoDescriptors(t *testing.T) {
	freeCount := 4
	session := openSession(t, chunkstore.NewOnFileSystem(limitedFileSystem{freeCount: &freeCount}, t.TempDir()))
	files := make([]store.File, 2*freeCount)
	for index := range files {
		file, _, err := session.OpenFile(1, wire.TransferID(index+1), newFileInfo("scan.bin", content))
		require.NoError(t, err)
		files[index] = file
	}
	for _, file := range files {
		writeAndSync(t, file, 1, 0, 1, 2, 3)
	}
	for _, file := range files {
		require.NoError(t, file.Verify())
	}
	for _, file := range files {
		publishAndCompare(t, file, 1)
		require.NoError(t, file.Close())
	}
}

// fullFileSystem can create no file.
type fullFileSystem struct{ filesystem.Host }

func (s fullFileSystem) OpenFile(path string, flags int) (filesystem.File, error) {
	if _, err := os.Lstat(path); err != nil && flags&os.O_CREATE != 0 {
		return nil, syscall.ENOSPC
	}
	return s.Host.OpenFile(path, flags)
}

// failWriteOfOtherSession lets another session find the disk full.
func failWriteOfOtherSession(t *testing.T, directory string) {
	t.Helper()
	other, err := chunkstore.NewOnFileSystem(fullFileSystem{}, directory).OpenSession("other", wire.Role_EXPERT)
	require.NoError(t, err)
	require.ErrorIs(t, other.SaveState(nil), syscall.ENOSPC)
}

// reopenAfterEightDays returns the durable chunks after other sessions have applied the retention.
func reopenAfterEightDays(t *testing.T, directory string, file store.File, isDiskFull bool) wire.Ranges {
	t.Helper()
	require.NoError(t, file.Close())
	setMetadataAge(t, directory, 8*24*time.Hour, "v1-*", "v1-*/*/*")
	if endOtherSession(t, directory, 0); isDiskFull {
		failWriteOfOtherSession(t, directory)
	}
	_, durable := openFile(t, openSession(t, chunkstore.New(directory)), 2)
	return durable
}

func TestVerifiedFileIsNeverRemovedAsAbandoned(t *testing.T) {
	directory := t.TempDir()
	file, _ := openFile(t, openSession(t, chunkstore.New(directory)), 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	require.NoError(t, file.Verify())
	require.Equal(t, allChunks, reopenAfterEightDays(t, directory, file, true))
}

func requireChunksAfterEightDays(t *testing.T, isDiskFull bool) {
	directory := t.TempDir()
	file, _ := openFile(t, openSession(t, chunkstore.New(directory)), 1)
	saved := writeAndSync(t, file, 1, 0, 1)
	require.Equal(t, saved, reopenAfterEightDays(t, directory, file, isDiskFull), "saved chunks of a live session were deleted")
}

func TestSavedChunksOutlastAnAbsenceOfEightDays(t *testing.T) { requireChunksAfterEightDays(t, false) }

func TestSavedChunksOutlastAnAbsenceOfEightDaysOnAFullDisk(t *testing.T) {
	requireChunksAfterEightDays(t, true)
}

// Without a whiteout, the disk is then the same as after a publication whose file was moved to the same path.
func TestPartialFileMovedAfterAnInterruptedPublishIsNotPublished(t *testing.T) {
	directory := t.TempDir()
	interruptPublish(t, directory, func(_, _ string) error { return nil })
	require.NoError(t, os.Rename(listMetadata(t, directory, "v1-*/*/*.part")[0], filepath.Join(directory, "moved.bin")))
	_, durable := openFile(t, openSession(t, chunkstore.New(directory)), 2)
	require.Empty(t, durable)
}
