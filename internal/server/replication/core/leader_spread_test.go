package core_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

const spreadShardCount = 24

// countLeaderships returns the number of shards that have a leader, and the most that one node leads.
func (f *fixture) countLeaderships() (total, largest int) {
	counts := map[core.NodeID]int{0: 0}
	for shard := range core.ShardID(len(f.shards)) {
		if leader := f.FindLeader(shard); leader != nil {
			counts[leader.ID]++
			total++
		}
	}
	return total, slices.Max(slices.Collect(maps.Values(counts)))
}

// waitForLeaders returns the most shards that one node leads as soon as all have a leader.
func (f *fixture) waitForLeaders() (largest int) {
	f.waitUntil("leaders", func() bool {
		total, _ := f.countLeaderships()
		return total == len(f.shards)
	})
	_, largest = f.countLeaderships()
	return largest
}

func TestShardsOfAFailedNodeGoToSeveralSuccessors(t *testing.T) {
	t.Parallel()
	for nodeCount, maxExpected := range map[int]int{3: 12, 5: 7, 12: 3} {
		f := newLoadedFixture(t, 1, nodeCount, spreadShardCount)
		for _, node := range f.Nodes[:3] {
			node.Crash()
			require.LessOrEqual(t, f.waitForLeaders(), maxExpected, "node %d of %d", node.ID, nodeCount)
			node.Start()
			f.waitUntil("balance", f.IsBalanced)
			f.RunFor(100 * time.Millisecond)
		}
	}
}

func TestShardsOfAFailedRegionGoToSeveralSuccessors(t *testing.T) {
	t.Parallel()
	for region := range 3 {
		f := newRegionFixture(t, 1, 12, spreadShardCount)
		crashNodes(f.listNodes(region))
		f.RunFor(2 * demotionTime)
		require.LessOrEqual(t, f.waitForLeaders(), 4, "region %d", region)
	}
}

// throttleNode lets the current process of node run only briefly after each pause, as on a starved CPU.
func (f *fixture) throttleNode(node *replicationsim.Node, maxPause time.Duration) {
	pause := f.DrawDuration(maxPause)
	node.Pause(pause)
	node.Schedule(pause+core.TickInterval, func() { f.throttleNode(node, maxPause) })
}

func TestLeadersSpreadAfterAColdRestartOfUnequallyLoadedNodes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := newLoadedFixture(t, seed, 5, spreadShardCount)
		crashNodes(f.Nodes)
		startNodes(f.Nodes)
		for _, node := range f.Nodes[1:] {
			f.throttleNode(node, []time.Duration{100, 200}[seed%2]*time.Millisecond)
		}
		require.Equal(t, 5, f.waitForLeaders(), "seed %d", seed)
	}
}

func TestNodeThatKeepsPausingGetsItsShardBackRarely(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 5, 1)
	f.waitUntil("balance", f.IsBalanced)
	preferred := f.FindLeader(0)
	gainCount := preferred.Core.GetStatus().LeadershipGains
	for range 30 {
		preferred.Pause(400 * time.Millisecond)
		f.RunFor(2 * time.Second)
	}
	gainCount = preferred.Core.GetStatus().LeadershipGains - gainCount
	require.LessOrEqual(t, gainCount, uint64(10))
	f.waitUntil("balance", f.IsBalanced)
}
