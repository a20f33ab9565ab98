package volatilefs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/volatilefs"
)

func TestOnlySyncedDataReachesTheKernel(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := volatilefs.New().Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	hintSync := func() error {
		_, err := file.SyncTo(1)
		return err
	}
	for _, step := range []struct {
		data     string
		finish   func() error
		expected string
	}{
		{"a", hintSync, ""}, {"b", file.Sync, "ab"}, {"c", file.SyncData, "abc"}, {"d", hintSync, "abc"},
		{"e", file.Close, "abcde"},
	} {
		_, err := file.Write([]byte(step.data))
		require.NoError(t, err)
		require.NoError(t, step.finish())
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, step.expected, string(content))
	}
}
