package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/placement"
)

func newNodes(nodeCount, zoneCount int) []placement.Node {
	nodes := make([]placement.Node, nodeCount)
	for index := range nodes {
		nodes[index] = placement.Node{ID: uint64(index + 1), Zone: fmt.Sprint(index % zoneCount)}
	}
	return nodes
}

func requireEven(t *testing.T, counts map[uint64]int, nodeCount, tolerance int) {
	t.Helper()
	values := slices.Sorted(maps.Values(counts))
	require.Len(t, values, nodeCount)
	require.LessOrEqual(t, values[nodeCount-1]-values[0], tolerance, "counts: %v", counts)
}

func TestPlacementIsEvenAndSurvivesLossOfAZone(t *testing.T) {
	var groups = make([][]uint64, 49)
	for _, nodeCount := range []int{3, 6, 24, 12} {
		nodes := newNodes(nodeCount, 3)
		groups = placement.Rebalance(nodes, groups)
		replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
		for _, group := range groups {
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(group))), min(nodeCount, placement.ReplicaCount))
			leaderCounts[group[0]]++
			zoneCounts := map[string]int{}
			for _, id := range group {
				replicaCounts[id]++
				zoneCounts[nodes[id-1].Zone]++
				require.Less(t, 2*zoneCounts[nodes[id-1].Zone], len(group))
			}
		}
		requireEven(t, replicaCounts, nodeCount, 2)
		requireEven(t, leaderCounts, nodeCount, 1)
		require.Equal(t, groups, placement.Rebalance(nodes, groups), "a balanced placement must stay unchanged")
	}
}

func TestNewNodeMovesOnlyItsShare(t *testing.T) {
	before := placement.Rebalance(newNodes(12, 1), make([][]uint64, 25))
	moveCount := 0
	for index, group := range placement.Rebalance(newNodes(13, 1), before) {
		for _, id := range group {
			if !slices.Contains(before[index], id) {
				moveCount++
			}
		}
	}
	require.InDelta(t, 25*placement.ReplicaCount/13, moveCount, 2)
}
