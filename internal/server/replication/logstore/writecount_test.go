package logstore_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/logstore"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
	"github.com/galewright/galewright/internal/server/replication/schema"
)

const logPath = "data/log"

// fileDamages return the new content of a file, or nil to delete it.
var fileDamages = map[string]func(content []byte) []byte{
	"deleted": func([]byte) []byte { return nil },
	"emptied": func([]byte) []byte { return []byte{} },
	"halved":  func(content []byte) []byte { return content[:len(content)/2] },
	"zeroed":  func(content []byte) []byte { return make([]byte, len(content)) },
	"flipped": func(content []byte) []byte {
		if len(content) > 0 {
			content[len(content)/2] ^= 1
		}
		return content
	},
}

// cloneWithDamage returns the synced content of original, with damage applied to the files that match pattern.
func cloneWithDamage(t *testing.T, original *vfs.MemFS, pattern string, damage func([]byte) []byte) vfs.FS {
	t.Helper()
	fs := original.CrashClone(vfs.CrashCloneCfg{})
	names, err := fs.List(logPath)
	require.NoError(t, err)
	for _, name := range names {
		if isMatch, _ := filepath.Match(pattern, name); !isMatch {
			continue
		}
		path := fs.PathJoin(logPath, name)
		file, err := fs.Open(path)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close(), fs.Remove(path)))
		if content = damage(content); content != nil {
			file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(content)
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
	return fs
}

func TestSingleNodeOpensWithAllWritesOrNotAtAll(t *testing.T) {
	original := vfs.NewCrashableMem()
	require.NoError(t, writeTerms(t, original, "data", 10).Close())
	store := writeTerms(t, original, "data", 10)
	afterPowerLoss := original.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())
	for _, stopped := range []*vfs.MemFS{original, afterPowerLoss} {
		names, err := stopped.List(logPath)
		require.NoError(t, err)
		// The last pattern damages the count file together with the tables and the write-ahead logs.
		for _, pattern := range append(names, "[0-9W]*") {
			for kind, damage := range fileDamages {
				fs := cloneWithDamage(t, stopped, pattern, damage)
				for range 2 { // A service manager repeats a refused start.
					if term, err := readTerm(fs, "data", false); err == nil {
						require.EqualValues(t, 20, term, "%s %s", pattern, kind)
					} else {
						require.ErrorIs(t, err, raftlog.ErrCorrupt, "%s %s", pattern, kind)
					}
				}
			}
		}
	}
}

func TestShortLogOfAKilledMemberIsQuarantined(t *testing.T) {
	directory, copied := t.TempDir(), t.TempDir()
	store, disk, err := logstore.Open(vfs.Default, directory, true, discardLogger)
	require.NoError(t, err)
	disk.SetIdentity(&schema.Identity{Node: 1})
	for term := range uint64(10) {
		disk.GetLog(0).SetTerm(term+1, 0)
		require.NoError(t, store.Write(disk.TakeOperations()))
	}
	require.NoError(t, errors.Join(os.CopyFS(copied, os.DirFS(directory)), store.Close()))
	paths, err := filepath.Glob(filepath.Join(copied, "log", "*.log"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], 200))
	term, err := readTerm(vfs.Default, copied, true)
	require.NoError(t, err)
	require.Zero(t, term)
	require.FileExists(t, filepath.Join(copied, "log.corrupt", filepath.Base(paths[0])))
}

func TestDeclaredRollbackOpensAShortLog(t *testing.T) {
	original := vfs.NewCrashableMem()
	require.NoError(t, writeTerms(t, original, "data", 10).Close())
	fs := cloneWithDamage(t, original, "*.log", fileDamages["halved"])
	store, _, err := logstore.OpenRolledBack(fs, "data", false, discardLogger)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	term, err := readTerm(fs, "data", false)
	require.NoError(t, err)
	require.InDelta(t, 5, term, 1)
}

func TestPowerLossAtAnyOperationIsNoCorruption(t *testing.T) {
	original, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mutex sync.Mutex // protects random and images
	var images []vfs.FS
	fs := errorfs.Wrap(original, errorfs.InjectorFunc(func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, percent := range []int{0, 100} {
			images = append(images, original.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	}))
	for range 2 {
		require.NoError(t, writeTerms(t, fs, "data", 2).Close())
	}
	require.NotEmpty(t, images)
	for index, image := range images {
		_, err := readTerm(image, "data", false)
		require.NoError(t, err, "image %d of %d", index, len(images))
	}
}
