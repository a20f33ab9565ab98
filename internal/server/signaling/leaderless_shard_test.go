package signaling_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/mesh"
)

func TestNodeStaysReadyWhileOnlySomeShardsHaveNoLeader(t *testing.T) {
	t.Parallel()
	const nodeCount = 7
	cluster := signalingtest.Start(t, nodeCount)
	voters := cluster.GetNode(1).GetReplication().GetStatus().Shards[0].Voters
	node, stopped := cluster.GetNode(voters[4]), voters[:3]
	for _, id := range stopped {
		require.NoError(t, cluster.GetNode(id).Close())
	}
	testsupport.WaitUntil(t, "the node is ready without a leader for shard 0", func() bool {
		return node.GetReplication().GetStatus().Shards[0].Leader == 0 && node.IsReady()
	})
	for id := mesh.NodeID(1); id <= nodeCount; id++ {
		if id != voters[4] && !slices.Contains(stopped, id) {
			require.NoError(t, cluster.GetNode(id).Close())
		}
	}
	testsupport.WaitUntil(t, "the isolated node is not ready", func() bool { return !node.IsReady() })
}
