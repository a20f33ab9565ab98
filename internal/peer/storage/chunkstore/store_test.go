package chunkstore_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

const (
	transferID = 7
	content    = "aaaabbbbccccdd"
	chunkSize  = 4
)

var allChunks = wire.Ranges{{Start: 0, End: 4}}

func newFileInfo(name, text string) *wire.FileInfo {
	digest := sha256.Sum256([]byte(text))
	return &wire.FileInfo{Name: name, Size: uint64(len(text)), ChunkSize: chunkSize, Digest: digest[:]}
}

func openSession(t *testing.T, opened store.Store) store.Session {
	t.Helper()
	session, err := opened.OpenSession("../session", wire.Role_EXPERT)
	require.NoError(t, err)
	return session
}

func openFile(t *testing.T, session store.Session, epoch wire.Epoch) (store.File, wire.Ranges) {
	t.Helper()
	file, durable, err := session.OpenFile(epoch, transferID, newFileInfo("scan.bin", content))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file, durable
}

func writeText(file store.File, epoch wire.Epoch, index uint32, text string) error {
	return file.WriteChunk(epoch, index, []byte(text), sha256.Sum256([]byte(text)))
}

func writeChunk(file store.File, epoch wire.Epoch, index uint32) error {
	rest := content[index*chunkSize:]
	return writeText(file, epoch, index, rest[:min(len(rest), chunkSize)])
}

func writeAndSync(t *testing.T, file store.File, epoch wire.Epoch, indexes ...uint32) wire.Ranges {
	t.Helper()
	for _, index := range indexes {
		require.NoError(t, writeChunk(file, epoch, index))
	}
	durable, err := file.Sync()
	require.NoError(t, err)
	return durable
}

func requireFileContent(t *testing.T, path, expected string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func publishAndCompare(t *testing.T, file store.File, epoch wire.Epoch) string {
	t.Helper()
	require.NoError(t, file.Verify())
	location, err := file.Publish(epoch)
	require.NoError(t, err)
	requireFileContent(t, location, content)
	return location
}

func TestStateAndChunksOutlastTheInstance(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "directory")
	first := openSession(t, chunkstore.New(directory))
	state, err := first.LoadState()
	require.NoError(t, err)
	require.Nil(t, state)
	require.NoError(t, first.SaveState([]byte("unmuted")))
	require.NoError(t, first.SaveState([]byte("muted")))
	file, _ := openFile(t, first, 1)
	saved := writeAndSync(t, file, 1, 3, 1)
	require.Equal(t, wire.Ranges{{Start: 1, End: 2}, {Start: 3, End: 4}}, saved)
	require.NoError(t, file.Close())
	require.NoError(t, first.Close())

	second := openSession(t, chunkstore.New(directory))
	state, err = second.LoadState()
	require.NoError(t, err)
	require.Equal(t, "muted", string(state))
	file, durable := openFile(t, second, 2)
	require.Equal(t, saved, durable)
	_, err = file.Publish(2)
	require.ErrorIs(t, err, store.ErrDigestMismatch)
	require.Equal(t, allChunks, writeAndSync(t, file, 2, 0, 2))
	require.Equal(t, filepath.Join(directory, "scan.bin"), publishAndCompare(t, file, 2))
}

func TestConcurrentInstancesGetOneStoreIDAndDistinctStartCounts(t *testing.T) {
	directory := t.TempDir()
	var storeIDs [8]string
	var startCounts [8]uint64
	var group sync.WaitGroup
	for index := range storeIDs {
		group.Go(func() {
			session, err := chunkstore.New(directory).OpenSession("session", wire.Role_FIELD)
			if assert.NoError(t, err) {
				storeIDs[index], startCounts[index] = session.GetIdentity()
			}
		})
	}
	group.Wait()
	require.ElementsMatch(t, []uint64{1, 2, 3, 4, 5, 6, 7, 8}, startCounts)
	require.Subset(t, storeIDs[:1], storeIDs)
	otherID, _ := openSession(t, chunkstore.New(t.TempDir())).GetIdentity()
	require.NotEqual(t, storeIDs[0], otherID)
}

func TestPublishNeverReplacesAFileOrFollowsALink(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "scan.bin"), []byte("existing"), 0o600))
	require.NoError(t, os.Symlink("absent", filepath.Join(directory, "scan (1).bin")))
	session := openSession(t, chunkstore.New(directory))
	file, _ := openFile(t, session, 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	location := publishAndCompare(t, file, 1)
	require.Equal(t, "scan (2).bin", filepath.Base(location))
	require.Equal(t, location, publishAndCompare(t, file, 1))
	require.NoError(t, session.RemoveFile(transferID))
	requireFileContent(t, location, content)
	requireFileContent(t, filepath.Join(directory, "scan.bin"), "existing")
}

func TestEmptyFileIsPublished(t *testing.T) {
	file, _, err := openSession(t, chunkstore.New(t.TempDir())).OpenFile(1, transferID, newFileInfo("empty", ""))
	require.NoError(t, err)
	defer file.Close()
	location, err := file.Publish(1)
	require.NoError(t, err)
	requireFileContent(t, location, "")
}

func TestUnsafeNamesAndMalformedChunksAreRejected(t *testing.T) {
	session := openSession(t, chunkstore.New(t.TempDir()))
	for _, name := range []string{"", "../scan", "a/b", `a\b`, ".galewright", "NUL"} {
		_, _, err := session.OpenFile(1, transferID, newFileInfo(name, content))
		require.ErrorIs(t, err, wire.ErrUnsafeFileName, name)
	}
	file, _ := openFile(t, session, 1)
	require.ErrorIs(t, writeText(file, 1, 4, "eeee"), wire.ErrMalformed)
	require.ErrorIs(t, writeText(file, 1, 3, "dddd"), wire.ErrMalformed)
}

func TestRemoveFileDiscardsChunksAndRevokesTheHandle(t *testing.T) {
	session := openSession(t, chunkstore.New(t.TempDir()))
	require.NoError(t, session.RemoveFile(transferID))
	file, _ := openFile(t, session, 1)
	writeAndSync(t, file, 1, 0)
	require.NoError(t, session.RemoveFile(transferID))
	require.ErrorIs(t, writeChunk(file, 1, 1), store.ErrStaleEpoch)
	_, durable := openFile(t, session, 1)
	require.Empty(t, durable)
}

// BenchmarkReceiveFile stores, verifies and publishes files, with one sync per 16 MiB.
func BenchmarkReceiveFile(b *testing.B) {
	chunk := bytes.Repeat([]byte{1}, wire.ChunkSize)
	chunkDigest := sha256.Sum256(chunk)
	for _, chunkCount := range []int{1, 4096} {
		b.Run(fmt.Sprintf("chunks=%d", chunkCount), func(b *testing.B) {
			session, err := chunkstore.New(b.TempDir()).OpenSession("session", wire.Role_EXPERT)
			require.NoError(b, err)
			info := newFileInfo("scan.bin", strings.Repeat(string(chunk), chunkCount))
			info.ChunkSize = wire.ChunkSize
			b.SetBytes(int64(info.Size))
			for b.Loop() {
				file, _, err := session.OpenFile(1, transferID, info)
				require.NoError(b, err)
				for index := range uint32(chunkCount) {
					require.NoError(b, file.WriteChunk(1, index, chunk, chunkDigest))
					if index%256 == 0 {
						_, err = file.Sync()
						require.NoError(b, err)
					}
				}
				require.NoError(b, file.Verify())
				location, err := file.Publish(1)
				require.NoError(b, errors.Join(err, file.Close(), session.RemoveFile(transferID), os.Remove(location)))
			}
		})
	}
}

func TestPublishCreatesDirectoriesAndFollowsNoLink(t *testing.T) {
	for sent, expected := range map[string]string{
		"blade/root": "blade/root", "link/a": "link (1)/a", "file": "file (1)",
	} {
		directory, outside := t.TempDir(), t.TempDir()
		require.NoError(t, os.Symlink(outside, filepath.Join(directory, "link")))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o600))
		info := newFileInfo("scan.bin", content)
		info.Directory = sent
		// The second instance finds the published file.
		for range 2 {
			file, _, err := openSession(t, chunkstore.New(directory)).OpenFile(1, transferID, info)
			require.NoError(t, err)
			writeAndSync(t, file, 1, 0, 1, 2, 3)
			require.Equal(t, filepath.Join(directory, expected, "scan.bin"), publishAndCompare(t, file, 1))
			require.NoError(t, file.Close())
		}
	}
}
