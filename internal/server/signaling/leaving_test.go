package signaling

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication"
)

// Its gateway refuses every socket, so neither a load balancer nor a drain may count on it.
func TestLeavingNodeIsNotReady(t *testing.T) {
	status := replication.Status{Ready: true, Members: []replication.Member{{ID: 1}, {ID: 2, Leaving: true}}}
	require.Empty(t, findNotReadyCause(1, status))
	require.Equal(t, "the node is being removed", findNotReadyCause(2, status))
}
