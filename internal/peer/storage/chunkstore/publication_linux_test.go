package chunkstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
)

// uncommittedFileSystem stops a publication between the move of the file and its name record.
type uncommittedFileSystem struct{ filesystem.Host }

func (s uncommittedFileSystem) Rename(oldPath, newPath string) error {
	if filepath.Ext(newPath) == ".name" {
		return errors.ErrUnsupported
	}
	return s.Host.Rename(oldPath, newPath)
}

func TestFileThatIsMovedAfterAnInterruptedPublishStaysPublished(t *testing.T) {
	directory := t.TempDir()
	probe := filepath.Join(t.TempDir(), "probe")
	require.NoError(t, os.WriteFile(probe, nil, 0o600))
	if err := (filesystem.Host{}).RenameWithWhiteout(probe, probe+".moved"); errors.Is(err, errors.ErrUnsupported) {
		t.Skipf("the file system of %s has no whiteouts", directory)
	}
	file, _ := openFile(t, openSession(t, chunkstore.NewOnFileSystem(uncommittedFileSystem{}, directory)), 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	_, err := file.Publish(1)
	require.ErrorIs(t, err, errors.ErrUnsupported)
	require.NoError(t, os.Rename(filepath.Join(directory, "scan.bin"), filepath.Join(directory, "moved.bin")))

	// The session's end deletes partial files, and must not take the whiteout for one.
	require.NoError(t, openSession(t, chunkstore.New(directory)).MarkEnded())
	for range 2 {
		file, durable := openFile(t, openSession(t, chunkstore.New(directory)), 2)
		require.Equal(t, allChunks, durable, "the store has forgotten the publication")
		require.NoError(t, file.Verify())
		location, err := file.Publish(2)
		require.NoError(t, err)
		require.Equal(t, "scan.bin", filepath.Base(location))
		require.NoFileExists(t, location, "the file was published again")
		require.Empty(t, listMetadata(t, directory, "v1-*/*/*.part"))
	}
}
