package provision

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/daemon"
)

func TestSignalingNodesAndSFUsGetOneStorage(t *testing.T) {
	const cluster = sampleCluster + "sfu: {nodes: [{id: 1, host: 10.0.2.1}]}\n"
	require.NoError(t, generateCluster(t, cluster+`storage: {location: "s3://evidence/a", retention: 48h}`))
	require.Contains(t, checkNode(t, daemon.SFU, "sfu-1"), `storage: "s3://evidence/a"`)
	signaling := checkNode(t, daemon.Signaling, "signaling-2")
	require.Contains(t, signaling, `storage: "s3://evidence/a"`)
	require.Contains(t, signaling, `storage-retention: "48h"`)
	require.ErrorContains(t, generateCluster(t, cluster+`storage: {location: files}`), "an absolute path")
}
