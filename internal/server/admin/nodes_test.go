package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
)

func checkNodeDrain(t *testing.T, f *fixture, client *validatingClient) {
	socket := f.OpenSocket(2)
	callOperation[any](client, "PUT /v1/cluster/nodes/2/drain", "", 202)
	cluster, err := f.newClient().SetNodeDraining(t.Context(), "2", true)
	require.NoError(t, err)
	require.Zero(t, cluster.Nodes[1].LeaderCount)
	require.Equal(t, wire.ErrorCode_NODE_OVERLOADED, socket.ReceiveError().Code)
	require.Contains(t, sendRequest(t, "GET", f.adminURLs[2]+"/readyz", "", "").body, "draining")

	callOperation[any](client, "DELETE /v1/cluster/nodes/2/drain", "", 202)
	testsupport.WaitUntil(t, "the node leads shards again", func() bool {
		node := callOperation[api.Cluster](client, "GET /v1/cluster", "", 200).Nodes[1]
		return node.Ready && node.LeaderCount > 0
	})
	f.JoinSession("after-drain", 2, 2)
}

func TestRestartedNodeStillListsDeadRelay(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3, admin.Config{})
	f.StartRelay("relay-1").Close()
	f.RestartNode(1)
	f.waitForDeadRelay(t)
}

func (f *fixture) waitForDeadRelay(t *testing.T) {
	testsupport.WaitUntil(t, "the relay is listed as down", func() bool {
		cluster, err := f.newClient().InspectCluster(t.Context())
		return err == nil && len(cluster.Relays) == 1 && cluster.Relays[0].State == api.RelayDown
	})
}

func TestRestartOfAllNodesStillListsDeadRelay(t *testing.T) {
	t.Parallel()
	var config signaling.Config
	f := startFixture(t, 1, admin.Config{}, func(node *signaling.Config) { config = *node })
	f.StartRelay("relay-1").Close()
	testsupport.WaitUntil(t, "the relay is stored", func() bool {
		_, err := config.FS.Stat(config.FS.PathJoin(config.Directory, "relays.json"))
		return err == nil
	})
	f.RestartNode(1)
	f.waitForDeadRelay(t)
}

func TestSecondNodeWithOneIDIsNamed(t *testing.T) {
	t.Parallel()
	var config signaling.Config
	f := startFixture(t, 3, admin.Config{}, func(node *signaling.Config) { config = *node })
	config.FS, config.Directory = nil, t.TempDir()
	config.ClientListener, config.RelayListener = testsupport.Listen(t), testsupport.Listen(t)
	config.MeshListener = testsupport.Listen(t)
	config.Members = []replication.Member{
		config.Members[0], config.Members[1], {ID: 3, Address: config.MeshListener.Addr().String()},
	}
	duplicate, err := signaling.Start(config)
	require.NoError(t, err)
	defer duplicate.Close()
	isNamed := func() bool {
		cluster, err := f.newClient().InspectCluster(t.Context())
		require.NoError(t, err)
		require.False(t, cluster.Nodes[1].Duplicated)
		return cluster.Nodes[2].Duplicated
	}
	testsupport.WaitUntil(t, "the duplicate is named", isNamed)
	require.NoError(t, duplicate.Close())
	testsupport.WaitUntil(t, "the duplicate is no longer named", func() bool { return !isNamed() })
}
