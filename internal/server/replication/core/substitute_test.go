package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
)

// substitutionTime adds the substitute's restart protocol, its copy and its promotion to demotionTime.
const substitutionTime = demotionTime + 3*time.Second

func TestFurtherCrashesCostOnlyAnElectionWhileARegionIsDown(t *testing.T) {
	t.Parallel()
	for region := range regionNames {
		const shardCount = 6
		f := newRegionFixture(t, uint64(region), 12, shardCount)
		crashNodes(f.listNodes(region))
		for offset := range 2 {
			f.RunFor(substitutionTime)
			f.listNodes((region + 1 + offset) % len(regionNames))[0].Crash()
			for shard := range core.ShardID(shardCount) {
				require.True(t, f.commitWithin(shard, 2*time.Second), "region %d, crash %d, shard %d", region, offset, shard)
			}
		}
		startNodes(f.Nodes)
		f.waitUntil("balance", f.IsBalanced)
		f.commitToAllShards()
	}
}

// Only the surviving region that already has two voters has a spare node.
func TestNoSubstituteGivesARegionAMajority(t *testing.T) {
	f := newRegionFixture(t, 1, 9, 1)
	voters := f.listVoters()
	countVoters := func(region int) int {
		return len(slices.DeleteFunc(slices.Clone(voters), func(id core.NodeID) bool { return f.getRegion(id) != region }))
	}
	regions := []int{0, 1, 2}
	slices.SortStableFunc(regions, func(a, b int) int { return countVoters(a) - countVoters(b) })
	crashNodes(f.listNodes(regions[1]))
	for _, node := range f.listNodes(regions[0]) {
		if !slices.Contains(voters, node.ID) {
			node.Crash()
		}
	}
	f.RunFor(2 * substitutionTime)
	require.Len(t, f.listVoters(), 4)
	require.Subset(t, voters, f.listVoters())
}
