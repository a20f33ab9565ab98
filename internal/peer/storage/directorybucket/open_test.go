package directorybucket

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
)

type syncRecorder struct {
	filesystem.Host
	syncedPaths []string
}

func (r *syncRecorder) SyncDirectory(path string) error {
	r.syncedPaths = append(r.syncedPaths, path)
	return r.Host.SyncDirectory(path)
}

func TestOpenSyncsTheParentOfEachDirectoryThatItCreates(t *testing.T) {
	existing, files := t.TempDir(), new(syncRecorder)
	root := filepath.Join(existing, "data", "storage")
	_, err := openWith(files, root)
	require.NoError(t, err)
	require.Equal(t, []string{existing, filepath.Dir(root), root}, files.syncedPaths)
}
