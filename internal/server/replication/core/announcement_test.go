package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

func TestNodesWithoutACommonGroupExchangeFewPackets(t *testing.T) {
	f := newLoadedFixture(t, 1, 12, 1)
	var idle []core.NodeID
	for _, node := range f.Nodes {
		if node.Image.GetLog(0).IsEmpty() && node.Image.GetLog(1).IsEmpty() {
			idle = append(idle, node.ID)
		}
	}
	packetCount := 0
	f.GetLink = func(from, to core.NodeID) replicationsim.Link {
		if from == idle[0] && to == idle[1] {
			packetCount++
		}
		return replicationsim.HealthyLink
	}
	require.False(t, f.RunUntil(10*time.Second, func() bool { return len(f.Node(idle[1]).Core.GetStatus().Unreachable) > 0 }))
	require.InDelta(t, 50, packetCount, 2)
}
