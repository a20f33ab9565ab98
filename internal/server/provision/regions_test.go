package provision

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/daemon"
)

func TestGenerateRefusesALayoutThatCannotLoseARegion(t *testing.T) {
	content, err := os.ReadFile("../../../deploy/regions/cluster.yaml")
	require.NoError(t, err)
	example := string(content)
	require.NoError(t, generateCluster(t, strings.Replace(example, "region: asia", "region: Asia", 1)))
	require.Regexp(t, `region: +"?[Aa]sia`, checkNode(t, daemon.Signaling, "signaling-31"))
	require.Regexp(t, `region: +"?us`, checkNode(t, daemon.Relay, "relay-22"))

	twoRegions := strings.ReplaceAll(example, "region: asia", "region: us")
	require.ErrorContains(t, generateCluster(t, twoRegions), "Region us holds up to 3 of a shard's 5 replicas")
	require.NoFileExists(t, keyringFile)
	require.NoError(t, generateCluster(t, twoRegions+"allow-region-outage: true\n"))

	for replacement, message := range map[string]string{"": "have no region", "region: e u,": "nodes[0].region"} {
		err := generateCluster(t, strings.Replace(example, "region: eu,", replacement, 1)+"allow-region-outage: true\n")
		require.ErrorIs(t, err, ErrInvalidInput)
		require.ErrorContains(t, err, message)
	}
}
