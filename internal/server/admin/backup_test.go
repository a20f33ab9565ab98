package admin_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func checkShardBackup(t *testing.T, client *validatingClient) {
	for _, shard := range callOperation[api.Cluster](client, "GET /v1/cluster", "", 200).Shards {
		path, expectedStatus := fmt.Sprintf(" /v1/cluster/shards/%d/backup", shard.ID), 204
		for _, id := range []string{"a", "b", "after-drain"} {
			if uint32(nodewire.GetShard(id, 8)) == shard.ID {
				expectedStatus = 409
			}
		}
		body, err := json.Marshal(callOperation[api.ShardBackup](client, "POST"+path, "", 200))
		require.NoError(t, err)
		callOperation[any](client, "PUT"+path, string(body), expectedStatus)
	}
}

func (f *fixture) takeBackup() []byte {
	var archive bytes.Buffer
	_, err := f.newClient().WriteBackup(f.t.Context(), &archive)
	require.NoError(f.t, err)
	return archive.Bytes()
}

func (f *fixture) restoreBackup(backup []byte) error {
	archive, err := zip.NewReader(bytes.NewReader(backup), int64(len(backup)))
	require.NoError(f.t, err)
	_, err = f.newClient().RestoreBackup(f.t.Context(), archive)
	return err
}

func (f *fixture) inspectSession(id string) api.Session {
	session, err := api.CallSession[api.Session](f.t.Context(), f.newClient(), "GET", id, "", nil)
	require.NoError(f.t, err)
	return session
}

func setTwoShards(config *signaling.Config) { config.ShardCount = 2 }

func TestRestoreKeepsStateAndReusesNoEpoch(t *testing.T) {
	t.Parallel()
	source, target := startFixture(t, 1, admin.Config{}), startFixture(t, 3, admin.Config{}, setTwoShards)
	source.startRelay("relay-1")
	_, expert := source.joinWithHistory("s")
	// Each shard then needs more than one command.
	const sessionCount = 8000
	source.changeSessions(0, sessionCount, func(ctx context.Context, id string) (*signaling.SessionDetail, error) {
		return source.GetNode(1).CreateSession(ctx, id+strings.Repeat("x", 115))
	})
	expected, backup := source.inspectSession("s"), source.takeBackup()
	expert.Call(registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_WAIT, 0))

	restoredAt := time.Now()
	require.NoError(t, target.restoreBackup(backup))
	target.RestartNode(target.WaitForLeader(1, "s"))
	restored := target.inspectSession("s")
	require.Equal(t, expected.Transfers, restored.Transfers)
	require.Equal(t, expected.Attempts, restored.Attempts)
	all, err := target.newClient().ListAllSessions(t.Context(), nil)
	require.NoError(t, err)
	require.Len(t, all.Sessions, sessionCount+1)

	target.Connect(1, target.NewHello("s", token.RoleField))
	rejoined := target.Connect(2, target.NewHello("s", token.RoleExpert))
	rejoined.Call(registrytest.NewJoin())
	require.Greater(t, rejoined.Grant.Epoch, max(expert.Grant.Epoch, uint64(restoredAt.Unix())))
}

func TestRestoreRefusesDamagedBackupAndUnsuitableCluster(t *testing.T) {
	t.Parallel()
	source, target := startFixture(t, 1, admin.Config{}), startFixture(t, 1, admin.Config{})
	source.changeSessions(0, 500, source.GetNode(1).CreateSession)
	backup := source.takeBackup()
	require.ErrorContains(t, source.restoreBackup(backup), "already holds the session")
	require.ErrorContains(t, startFixture(t, 2, admin.Config{}).restoreBackup(backup), "--shards 2")
	response := sendRequest(t, "POST", source.adminURLs[1]+"/v1/cluster/shards/0/backup", readOnlyKey, "")
	require.Equal(t, 403, response.status)

	damaged := bytes.Clone(backup)
	damaged[bytes.Index(damaged, []byte("shard-1"))+100]++
	require.ErrorContains(t, target.restoreBackup(damaged), "damaged")
	require.NoError(t, target.restoreBackup(backup), "the damaged backup must have changed nothing")
}

// A scheduled backup can run between the start of the new cluster and the restore.
func TestRestoreRefusesABackupOfTheNewClusterItself(t *testing.T) {
	t.Parallel()
	source, target := startFixture(t, 1, admin.Config{}), startFixture(t, 1, admin.Config{})
	source.changeSessions(0, 1, source.GetNode(1).CreateSession)
	require.ErrorContains(t, target.restoreBackup(target.takeBackup()), "restore an earlier, dated file")
	require.NoError(t, target.restoreBackup(source.takeBackup()))
}
