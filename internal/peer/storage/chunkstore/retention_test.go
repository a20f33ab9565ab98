package chunkstore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

func listMetadata(t *testing.T, directory, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, ".galewright", pattern))
	require.NoError(t, err)
	return paths
}

// endOtherSession ends a session with another ID, age after those that are marked as ended.
func endOtherSession(t *testing.T, directory string, age time.Duration) {
	t.Helper()
	for _, marker := range listMetadata(t, directory, "ended/*") {
		require.NoError(t, os.Chtimes(marker, time.Now(), time.Now().Add(-age)))
	}
	other, err := chunkstore.New(directory).OpenSession(fmt.Sprint("other-", age), wire.Role_EXPERT)
	require.NoError(t, err)
	require.NoError(t, other.MarkEnded())
}

func TestOnlyEndedSessionsAreRemovedAfterRetention(t *testing.T) {
	directory := t.TempDir()
	live, err := chunkstore.New(directory).OpenSession("live", wire.Role_EXPERT)
	require.NoError(t, err)
	ended := openSession(t, chunkstore.New(directory))
	file, _ := openFile(t, ended, 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	location := publishAndCompare(t, file, 1)
	require.NoError(t, file.Close())
	require.NoError(t, ended.MarkEnded())

	endOtherSession(t, directory, 23*time.Hour)
	require.Len(t, listMetadata(t, directory, "v1-*"), 3)
	endOtherSession(t, directory, 25*time.Hour)
	require.Len(t, listMetadata(t, directory, "v1-*"), 2)
	require.Len(t, listMetadata(t, directory, "ended/*"), 1)
	require.ErrorIs(t, ended.SaveState(nil), store.ErrReplaced)
	require.NoError(t, live.SaveState(nil))
	requireFileContent(t, location, content)
}

func TestSessionIDIsReusableAfterInterruptedRemoval(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, openSession(t, chunkstore.New(directory)).MarkEnded())
	require.NoError(t, os.RemoveAll(listMetadata(t, directory, "v1-*/*")[0]))

	reused := openSession(t, chunkstore.New(directory))
	endOtherSession(t, directory, 25*time.Hour)
	require.NoError(t, reused.SaveState(nil))
}

func TestEndOfSessionRemovesPartialFiles(t *testing.T) {
	directory := t.TempDir()
	file, _ := openFile(t, openSession(t, chunkstore.New(directory)), 1)
	writeAndSync(t, file, 1, 0)
	require.Len(t, listMetadata(t, directory, "v1-*/*/*.part"), 1)
	require.NoError(t, openSession(t, chunkstore.New(directory)).MarkEnded())
	require.Empty(t, listMetadata(t, directory, "v1-*/*/*.part"))
}

func TestFullDiskRemovesNoPartialFileOfAnyAge(t *testing.T) {
	const day = 24 * time.Hour
	directory := t.TempDir()
	countPartialsAfter := func(age time.Duration) int {
		for _, path := range append(listMetadata(t, directory, "v1-*"), listMetadata(t, directory, "v1-*/*/*")...) {
			require.NoError(t, os.Chtimes(path, time.Now(), time.Now().Add(-age)))
		}
		failWriteOfOtherSession(t, directory)
		return len(listMetadata(t, directory, "v1-*/*/*.part"))
	}
	session := openSession(t, chunkstore.New(directory))
	require.NoError(t, session.SaveState([]byte("muted")))
	file, _ := openFile(t, session, 1)
	saved := writeAndSync(t, file, 1, 0)

	require.Equal(t, 1, countPartialsAfter(8*day), "the instance is running")
	require.NoError(t, file.Close())
	require.Equal(t, 1, countPartialsAfter(6*day))
	require.Equal(t, 1, countPartialsAfter(1000*day))

	returned := openSession(t, chunkstore.New(directory))
	state, err := returned.LoadState()
	require.NoError(t, err)
	require.Equal(t, "muted", string(state))
	file, durable := openFile(t, returned, 2)
	require.Equal(t, saved, durable)
	writeAndSync(t, file, 2, 1, 2, 3)
	publishAndCompare(t, file, 2)
}

func TestDeletedPartialFileNeverCountsAsPublished(t *testing.T) {
	directory := t.TempDir()
	file, _ := openFile(t, openSession(t, chunkstore.New(directory)), 1)
	writeAndSync(t, file, 1, 0, 1, 2, 3)
	require.NoError(t, os.Remove(listMetadata(t, directory, "v1-*/*/*.part")[0]))
	_, err := file.Publish(1)
	require.ErrorIs(t, err, os.ErrNotExist)
	_, durable := openFile(t, openSession(t, chunkstore.New(directory)), 2)
	require.Empty(t, durable)
}
