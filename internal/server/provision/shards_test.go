package provision

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/daemon"
)

func formatCluster(nodeCount int) string {
	nodes := ""
	for id := 1; id <= nodeCount; id++ {
		nodes += fmt.Sprintf("{id: %d, host: 10.0.0.%d},", id, id)
	}
	return fmt.Sprintf("cluster-id: test\nsignaling: {nodes: [%s]}\n", nodes)
}

func TestShardCountFollowsTheFirstClusterFile(t *testing.T) {
	for firstNodeCount, expected := range map[int]string{3: `shards: "24"`, 20: `shards: "40"`} {
		require.NoError(t, generateCluster(t, formatCluster(firstNodeCount)))
		require.NoError(t, os.WriteFile(clusterFile, []byte(formatCluster(16)), 0o600))
		_, err := Generate(clusterFile)
		require.NoError(t, err)
		require.Contains(t, checkNode(t, daemon.Signaling, "signaling-16"), expected)
	}
}
