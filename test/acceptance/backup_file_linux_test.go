package acceptance

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loopdisk"
	"github.com/galewright/galewright/internal/server/admin/api"
)

func TestBackupIsPrivateAndSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	disk := loopdisk.Mount(t)
	path := filepath.Join(disk.Directory, "registry.zip")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	runJSONCommand[api.BackupManifest](startOperatorCluster(t), "cluster", "backup", path)

	path = filepath.Join(disk.LosePower(t).Directory, "registry.zip")
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}
