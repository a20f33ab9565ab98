package recordingbuffer

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenListsItsOwnChunksAndRemovesOnlyOtherExpiredBuffers(t *testing.T) {
	root := t.TempDir()
	createBuffer := func(sessionID string) Directory {
		directory, names, err := Open(root, sessionID)
		require.NoError(t, err)
		require.Empty(t, names)
		require.NoDirExists(t, directory.path)
		require.NoError(t, directory.WriteChunk("a", []byte("first ")))
		require.NoError(t, directory.WriteChunk("b", []byte(sessionID)))
		return directory
	}
	own, expired, recent, foreign := createBuffer("own"), createBuffer("expired"), createBuffer("recent"), filepath.Join(root, "recording-notes")
	require.NoError(t, os.Mkdir(foreign, 0o700))
	for _, path := range []string{own.path, expired.path, foreign} {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-Retention-time.Hour)))
	}

	own, names, err := Open(root, "own")
	require.NoError(t, err)
	content, err := own.ReadChunks(names)
	require.NoError(t, err)
	require.Equal(t, "first own", string(content))
	require.NoDirExists(t, expired.path)
	require.DirExists(t, recent.path)
	require.DirExists(t, foreign)

	require.NoError(t, own.DeleteChunk("b"))
	_, err = own.ReadChunks(names)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
