package faultfs

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/wire"
)

func writeText(t *testing.T, disk *Disk, name, text string, offset int64) filesystem.File {
	file, err := disk.Mount().OpenFile(filepath.Join(disk.directory, name), os.O_RDWR|os.O_CREATE)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(text), offset)
	require.NoError(t, err)
	return file
}

// crashAndReadFiles returns the content of each file that survives a crash, by name.
func crashAndReadFiles(t *testing.T, disk *Disk) map[string]string {
	require.NoError(t, disk.Crash())
	entries, err := os.ReadDir(disk.directory)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(disk.directory, entry.Name()))
		require.NoError(t, err)
		contents[entry.Name()] = string(content)
	}
	return contents
}

// newDiskWithFile returns a disk on which the file "a" durably holds "synced".
func newDiskWithFile(t *testing.T) *Disk {
	disk := NewDisk(t.TempDir(), Options{})
	require.NoError(t, writeText(t, disk, "a", "synced", 0).Sync())
	require.NoError(t, disk.Mount().SyncDirectory(disk.directory))
	return disk
}

func TestCrashUndoesUnsyncedWritesAndNames(t *testing.T) {
	disk := newDiskWithFile(t)
	files := disk.Mount()
	stale := writeText(t, disk, "a", "overwritten", 3)
	require.NoError(t, stale.Truncate(1))
	require.NoError(t, writeText(t, disk, "b", "name not synced", 0).Sync())
	require.NoError(t, files.MkdirAll(filepath.Join(disk.directory, "c", "d"), 0o700))
	require.NoError(t, files.RemoveAll(filepath.Join(disk.directory, "a")))
	require.Equal(t, map[string]string{"a": "synced"}, crashAndReadFiles(t, disk))

	_, err := stale.WriteAt([]byte("late"), 0)
	require.ErrorIs(t, err, ErrCrashed)
	require.ErrorIs(t, files.SyncDirectory(disk.directory), ErrCrashed)
}

func TestRenameNeedsBothSyncs(t *testing.T) {
	for expected, synced := range map[string]struct{ file, directory bool }{
		"synced": {true, false}, "": {false, true}, "new": {true, true},
	} {
		disk := newDiskWithFile(t)
		if file := writeText(t, disk, "b", "new", 0); synced.file {
			require.NoError(t, file.Sync())
		}
		require.NoError(t, disk.Mount().Rename(filepath.Join(disk.directory, "b"), filepath.Join(disk.directory, "a")))
		if synced.directory {
			require.NoError(t, disk.Mount().SyncDirectory(disk.directory))
		}
		require.Equal(t, map[string]string{"a": expected}, crashAndReadFiles(t, disk))
	}
}

func TestSlowSyncCoversOnlyEarlierWritesAndOnlyIfItFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newDiskWithFile(t)
		disk.SetFaults(Faults{SyncDelay: 2 * time.Second})
		time.AfterFunc(time.Second, func() { writeText(t, disk, "a", "2", 1) })
		require.NoError(t, writeText(t, disk, "a", "1", 0).Sync())
		time.AfterFunc(time.Second, func() { require.NoError(t, disk.Crash()) })
		require.ErrorIs(t, writeText(t, disk, "a", "3", 2).Sync(), ErrCrashed)
		require.Equal(t, map[string]string{"a": "1ynced"}, crashAndReadFiles(t, disk))
	})
}

func TestPauseBlocksOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, start := newDiskWithFile(t), time.Now()
		disk.SetFaults(Faults{Paused: true})
		time.AfterFunc(time.Minute, func() { disk.SetFaults(Faults{}) })
		writeText(t, disk, "a", "late", 0)
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestDurableAndEditedChunksFollowTheWrites(t *testing.T) {
	disk := NewDisk(t.TempDir(), Options{SkipDeviceSync: true})
	session, err := disk.NewStore().OpenSession("session", wire.Role_EXPERT)
	require.NoError(t, err)
	file, _, err := session.OpenFile(1, 7, &wire.FileInfo{
		Name: "a", Size: 14, ChunkSize: 4, Digest: make([]byte, sha256.Size),
	})
	require.NoError(t, err)
	defer file.Close()
	writeChunk := func(index uint32, text string) {
		require.NoError(t, file.WriteChunk(1, index, []byte(text), sha256.Sum256([]byte(text))))
	}
	writeChunk(2, "cccc")
	writeChunk(3, "dd")
	require.Empty(t, disk.ListDurableChunks(7))
	_, err = file.Sync()
	require.NoError(t, err)
	writeChunk(1, "bbbb")
	require.Equal(t, wire.Ranges{{Start: 2, End: 4}}, disk.ListDurableChunks(7))

	edited, err := disk.EditUnfinishedFiles()
	require.NoError(t, err)
	require.Equal(t, map[wire.TransferID]wire.Ranges{7: {{Start: 1, End: 2}, {Start: 3, End: 4}}}, edited)
}
