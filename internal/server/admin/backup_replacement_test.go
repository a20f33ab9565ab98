package admin_test

import (
	"archive/zip"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
)

func TestBackupOfAClusterThatAwaitsItsRestoreReplacesNoEarlierOne(t *testing.T) {
	t.Parallel()
	openArchive := func(backup []byte) *zip.Reader {
		archive, err := zip.NewReader(bytes.NewReader(backup), int64(len(backup)))
		require.NoError(t, err)
		return archive
	}
	source, target := startFixture(t, 1, admin.Config{}), startFixture(t, 1, admin.Config{})
	source.changeSessions(0, 1, source.GetNode(1).CreateSession)
	backup, empty := source.takeBackup(), openArchive(target.takeBackup())
	require.NoError(t, api.CheckBackupReplacement(empty, empty))
	require.ErrorContains(t, api.CheckBackupReplacement(openArchive(backup), empty), "has never held a session")
	require.NoError(t, target.restoreBackup(backup))
	require.NoError(t, api.CheckBackupReplacement(openArchive(backup), openArchive(target.takeBackup())))
}
