package chunkstore_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/wire"
)

// badBlockFileSystem fails each read that covers badOffset.
type badBlockFileSystem struct {
	filesystem.Host
	badOffset int64
}

type badBlockFile struct {
	filesystem.File
	badOffset int64
}

func (s badBlockFileSystem) OpenFile(path string, flags int) (filesystem.File, error) {
	file, err := s.Host.OpenFile(path, flags)
	if err != nil || filepath.Base(path) != chunkstore.FormatPartialName(transferID) {
		return file, err
	}
	return badBlockFile{file, s.badOffset}, nil
}

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.badOffset && f.badOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestUnreadableChunkIsMissingUnlessTheFileIsVerified(t *testing.T) {
	for index := range uint32(4) {
		directory := t.TempDir()
		damaged := chunkstore.NewOnFileSystem(badBlockFileSystem{badOffset: int64(index) * chunkSize}, directory)
		file, _ := openFile(t, openSession(t, chunkstore.New(directory)), 1)
		writeAndSync(t, file, 1, 0, 1, 2, 3)
		_, durable := openFile(t, openSession(t, damaged), 1)
		require.Equal(t, allChunks.Subtract(wire.Ranges{}.Add(index, index+1)), durable)

		// No sender repeats a chunk of a verified file, so its read must be retried.
		file, _ = openFile(t, openSession(t, chunkstore.New(directory)), 1)
		require.NoError(t, file.Verify())
		_, _, err := openSession(t, damaged).OpenFile(1, transferID, newFileInfo("scan.bin", content))
		require.ErrorIs(t, err, syscall.EIO)
	}
}

// mountPointFileSystem has each directory on another device. Remove fails with removeErr, if that is set.
type mountPointFileSystem struct {
	filesystem.FileSystem
	removeErr error
}

func (s mountPointFileSystem) RenameExclusive(oldPath, newPath string) error {
	if filepath.Dir(oldPath) != filepath.Dir(newPath) {
		return syscall.EXDEV
	}
	return s.FileSystem.RenameExclusive(oldPath, newPath)
}

func (s mountPointFileSystem) Remove(path string) error {
	if s.removeErr != nil {
		return s.removeErr
	}
	return s.FileSystem.Remove(path)
}

func TestFileIsPublishedOnceOnAnotherDevice(t *testing.T) {
	for _, removeErrs := range [][]error{{nil}, {syscall.EIO, nil}} {
		directory, info := t.TempDir(), newFileInfo("scan.bin", content)
		disk := newDisk(directory)
		info.Directory = "site"
		for _, removeErr := range removeErrs {
			session := openSession(t, chunkstore.NewOnFileSystem(mountPointFileSystem{disk.Mount(), removeErr}, directory))
			file, _, err := session.OpenFile(1, transferID, info)
			require.NoError(t, err)
			writeAndSync(t, file, 1, 0, 1, 2, 3)
			_, err = file.Publish(1)
			require.ErrorIs(t, err, removeErr)
			require.NoError(t, disk.Crash())
		}
		entries, err := os.ReadDir(filepath.Join(directory, "site"))
		require.NoError(t, err)
		require.Len(t, entries, 1)
		requireFileContent(t, filepath.Join(directory, "site", "scan.bin"), content)
		require.Empty(t, listMetadata(t, directory, "v1-*/*/*.part"))
	}
}
