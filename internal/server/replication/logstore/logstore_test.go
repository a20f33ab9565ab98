package logstore_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/logstore"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

var discardLogger = slog.New(slog.DiscardHandler)

// writeTerms opens a store and raises the term of group 0 count times, one write each.
func writeTerms(t *testing.T, fs vfs.FS, directory string, count int) *logstore.Store {
	t.Helper()
	store, disk, err := logstore.Open(fs, directory, false, discardLogger)
	require.NoError(t, err)
	disk.SetIdentity(&schema.Identity{Node: 1})
	for range count {
		disk.GetLog(0).SetTerm(disk.GetLog(0).GetCurrentTerm()+1, 0)
		require.NoError(t, store.Write(disk.TakeOperations()))
	}
	return store
}

func readTerm(fs vfs.FS, directory string, hasPeers bool) (uint64, error) {
	store, disk, err := logstore.Open(fs, directory, hasPeers, discardLogger)
	if err != nil {
		return 0, err
	}
	return disk.GetLog(0).GetCurrentTerm(), store.Close()
}

func TestWritesSurvivePowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := writeTerms(t, fs, "new/data", 3)
	term, err := readTerm(fs.CrashClone(vfs.CrashCloneCfg{}), "new/data", false)
	require.NoError(t, err)
	require.Equal(t, uint64(3), term)
	require.NoError(t, store.Close())
}

func TestFullDiskDelaysWrites(t *testing.T) {
	var failuresLeft atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && failuresLeft.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	store, disk, err := logstore.Open(fs, "data", false, discardLogger)
	require.NoError(t, err)
	disk.SetIdentity(&schema.Identity{Node: 1})
	disk.GetLog(0).SetTerm(7, 0)
	failuresLeft.Store(3)
	require.NoError(t, store.Write(disk.TakeOperations()))
	require.Negative(t, failuresLeft.Load())
	require.NoError(t, store.Close())
	term, err := readTerm(fs, "data", false)
	require.NoError(t, err)
	require.Equal(t, uint64(7), term)
}

func TestDirectoryInUseIsNotQuarantined(t *testing.T) {
	directory := t.TempDir()
	store := writeTerms(t, vfs.Default, directory, 1)
	_, err := readTerm(vfs.Default, directory, true)
	require.Error(t, err)
	require.NoDirExists(t, filepath.Join(directory, "log.corrupt"))
	require.NoError(t, store.Close())
}

// Damage to any file must leave an empty or an older log, both of which the restart protocol repairs.
func TestDamagedFilesNeverPreventAStart(t *testing.T) {
	original := t.TempDir()
	for range 2 {
		require.NoError(t, writeTerms(t, vfs.Default, original, 10).Close())
	}
	files, err := os.ReadDir(filepath.Join(original, "log"))
	require.NoError(t, err)
	flipByte := func(percent int) func(string, []byte) error {
		return func(path string, content []byte) error {
			if len(content) > 0 {
				content[len(content)*percent/100] ^= 0x55
			}
			return os.WriteFile(path, content, 0o600)
		}
	}
	damages := map[string]func(path string, content []byte) error{
		"deleted":     func(path string, _ []byte) error { return os.Remove(path) },
		"truncated":   func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"flip at 1%":  flipByte(1),
		"flip at 50%": flipByte(50),
		"flip at 99%": flipByte(99),
	}
	quarantineCount := 0
	for _, file := range files {
		for name, damage := range damages {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
			path := filepath.Join(directory, "log", file.Name())
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, damage(path, content))
			if _, err = readTerm(vfs.Default, directory, false); err == nil {
				continue
			}
			quarantineCount++
			if assert.ErrorIs(t, err, raftlog.ErrCorrupt, "%s %s", file.Name(), name) {
				term, err := readTerm(vfs.Default, directory, true)
				require.NoError(t, err)
				require.Zero(t, term)
				require.DirExists(t, filepath.Join(directory, "log.corrupt"))
			}
		}
	}
	require.Positive(t, quarantineCount)
}

func TestOtherUsersCannotReadTheLog(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no permission bits")
	}
	directory := t.TempDir()
	require.NoError(t, writeTerms(t, vfs.Default, directory, 1).Close())
	info, err := os.Stat(filepath.Join(directory, "log"))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
}
