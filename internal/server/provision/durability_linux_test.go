package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loopdisk"
)

func TestGeneratedFilesSurviveAPowerLoss(t *testing.T) {
	disk := loopdisk.Mount(t)
	clusterPath := filepath.Join(disk.Directory, clusterFile)
	require.NoError(t, os.WriteFile(clusterPath, []byte(sampleCluster), 0o600))
	_, err := Generate(clusterPath)
	require.NoError(t, err)
	readOutput := func(root string) string {
		return readFiles(t, filepath.Join(root, keyringFile)) + readFiles(t, root+"/nodes/*/*") + readFiles(t, root+"/operator/*")
	}
	expected := readOutput(disk.Directory)
	restarted := disk.LosePower(t)
	require.Equal(t, expected, readOutput(restarted.Directory))
	temporaryPaths, err := filepath.Glob(restarted.Directory + "/operator/*[0-9]")
	require.NoError(t, err)
	require.Empty(t, temporaryPaths)
}
