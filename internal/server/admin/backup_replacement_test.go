package admin_test

import (
	"archive/zip"
	"bytes"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
)

func TestBackupOfAClusterThatAwaitsItsRestoreReplacesNoEarlierOne(t *testing.T) {
	t.Parallel()
	source, target := startFixture(t, 1, admin.Config{}), startFixture(t, 1, admin.Config{})
	source.changeSessions(0, 1, source.GetNode(1).CreateSession)
	backup, empty := source.takeBackup(), openArchive(t, target.takeBackup())
	require.NoError(t, api.CheckBackupReplacement(empty, empty))
	require.ErrorContains(t, api.CheckBackupReplacement(openArchive(t, backup), empty), "has never held a session")
	require.NoError(t, target.restoreBackup(backup))
	require.NoError(t, api.CheckBackupReplacement(openArchive(t, backup), openArchive(t, target.takeBackup())))
}

func TestBackupOfAUsedNewClusterReplacesNoEarlierOne(t *testing.T) {
	t.Parallel()
	source, target := startFixture(t, 1, admin.Config{}), startFixture(t, 1, admin.Config{})
	source.changeSessions(0, 1, source.GetNode(1).CreateSession)
	target.changeSessions(0, 2, target.GetNode(1).CreateSession)
	backup := openArchive(t, source.takeBackup())
	require.ErrorContains(t, api.CheckBackupReplacement(backup, openArchive(t, target.takeBackup())), "is of another cluster")
	require.NoError(t, api.CheckBackupReplacement(backup, openArchive(t, source.takeBackup())))
}

func TestBackupWithFewerShardsReplacesNoEarlierOne(t *testing.T) {
	used := registry.New()
	command, err := (&registry.Command{SessionId: "turbine", Create: true, FormatVersion: 4}).MarshalVT()
	require.NoError(t, err)
	used.Apply(command)
	snapshot, err := used.Snapshot()
	require.NoError(t, err)
	earlier := fstest.MapFS{"manifest.json": {Data: []byte(`{"shard_count": 2}`)}, "shard-0": {}, "shard-1": {Data: snapshot}}
	later := fstest.MapFS{"manifest.json": {Data: []byte(`{"shard_count": 1}`)}, "shard-0": {}}
	require.ErrorContains(t, api.CheckBackupReplacement(earlier, later), "shard 1 has never held a session")
}

func openArchive(t *testing.T, backup []byte) *zip.Reader {
	archive, err := zip.NewReader(bytes.NewReader(backup), int64(len(backup)))
	require.NoError(t, err)
	return archive
}

// A forced start from a disk that precedes the backup leaves the cluster in such an older state.
func TestBackupOfAnOlderStateReplacesNoNewerOne(t *testing.T) {
	knownissue.ExpectFailure(t, "the older state replaces the backup")
	t.Parallel()
	source := startFixture(t, 1, admin.Config{})
	source.changeSessions(0, 1, source.GetNode(1).CreateSession)
	older := openArchive(t, source.takeBackup())
	source.changeSessions(1, 2, source.GetNode(1).CreateSession)
	require.Error(t, api.CheckBackupReplacement(openArchive(t, source.takeBackup()), older), "the older state replaces the backup")
}
