package logstore_test

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/logstore"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

func TestMarkerMatchesOnlyTheLatestDatabase(t *testing.T) {
	markers, directory := t.TempDir(), t.TempDir()
	// runProcess returns a copy of the disk after each write.
	runProcess := func(image *vfs.MemFS, isExpectedCurrent bool, writeCount int) (copies []*vfs.MemFS) {
		t.Helper()
		fs := image.CrashClone(vfs.CrashCloneCfg{})
		store, disk, err := logstore.Open(fs, "", true, discardLogger)
		require.NoError(t, err)
		isCurrent, err := store.OpenMarker(markers, directory)
		require.NoError(t, err)
		require.Equal(t, isExpectedCurrent, isCurrent)
		for range writeCount {
			disk.SetIdentity(&schema.Identity{Node: 1})
			require.NoError(t, store.Write(disk.TakeOperations()))
			copies = append(copies, fs.CrashClone(vfs.CrashCloneCfg{}))
		}
		require.NoError(t, store.Close())
		return copies
	}
	first := runProcess(vfs.NewCrashableMem(), false, 1)
	runProcess(first[0], true, 0)
	second := runProcess(first[0], true, 5)
	// An earlier write of the latest run, and then a later write of an earlier run.
	runProcess(second[1], false, 1)
	third := runProcess(second[4], false, 1)
	runProcess(third[0], true, 0)

	require.NoError(t, os.Remove(directory))
	directory = t.TempDir()
	runProcess(third[0], false, 1)
	entries, err := os.ReadDir(markers)
	require.NoError(t, err)
	require.Len(t, entries, 1, "the marker of the removed directory remains")
}
