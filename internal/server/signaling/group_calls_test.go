package signaling

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/leader"
)

func TestAutoCallIsDirectInADeploymentWithoutSFUs(t *testing.T) {
	// The node has no registry format yet, so an accepted change stops before its proposal.
	node := &Node{config: Config{ShardCount: 1}, leader: new(leader.Leader)}
	change := &registry.CallChange{CallId: "call", Create: &registry.Call{Topology: registry.Topology_TOPOLOGY_AUTO}}
	_, err := node.ChangeCall(t.Context(), change)
	require.ErrorIs(t, err, registry.ErrCallsUnsupported)
	require.Equal(t, registry.Topology_TOPOLOGY_DIRECT, change.Create.Topology)

	change.Create.Topology = registry.Topology_TOPOLOGY_SFU
	_, err = node.ChangeCall(t.Context(), change)
	require.ErrorIs(t, err, ErrCallRefused)
}
