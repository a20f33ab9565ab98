package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/server/replication/core"
)

var (
	regionNames      = []string{"a", "b", "c"}
	regionRoundTrips = [3][3]time.Duration{{0, 90, 170}, {90, 0, 210}, {170, 210, 0}}
)

// regionFixture has its nodes in three regions, which cut across their zones.
type regionFixture struct {
	*fixture
	nodeCount int
	// isBlocked, if set, drops the messages of a link.
	isBlocked func(from, to core.NodeID) bool
}

func (f *regionFixture) getRegion(id core.NodeID) int { return int(id-1) * 3 / f.nodeCount % 3 }

func (f *regionFixture) listNodes(region int) []*replicationsim.Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(node *replicationsim.Node) bool {
		return f.getRegion(node.ID) != region
	})
}

// newRegionFixture returns a balanced cluster under load.
func newRegionFixture(t *testing.T, seed uint64, nodeCount, shardCount int) *regionFixture {
	f := &regionFixture{fixture: &fixture{
		t: t, shards: make([]shardHistory, shardCount), machines: map[replicaKey]*digestMachine{},
	}, nodeCount: nodeCount}
	for shard := range f.shards {
		f.shards[shard].leaders = map[uint64]core.NodeID{}
	}
	f.Cluster = replicationsim.NewCluster(virtualtime.NewScheduler(seed), replicationsim.Config{
		NodeCount: nodeCount, ShardCount: shardCount,
		Configure: func(node *replicationsim.Node, options *core.Options) {
			f.configureNode(node, options)
			options.Region = regionNames[f.getRegion(node.ID)]
		},
	})
	f.GetLink = func(from, to core.NodeID) replicationsim.Link {
		if f.isBlocked != nil && f.isBlocked(from, to) {
			return replicationsim.Link{Loss: 1}
		}
		delay := regionRoundTrips[f.getRegion(from)][f.getRegion(to)] * time.Millisecond / 2
		return replicationsim.Link{Delay: replicationsim.HealthyLink.Delay + delay}
	}
	f.startWorkload(20 * time.Millisecond)
	f.waitUntil("balance", f.IsBalanced)
	f.RunFor(time.Second + f.DrawDuration(100*time.Millisecond))
	return f
}

func TestReplicasSpanRegionsAndKeepTheirLeaders(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, 1, 9, 6)
	for _, shard := range f.Node(1).Core.GetStatus().Shards {
		var counts [3]int
		for _, id := range shard.Voters {
			counts[f.getRegion(id)]++
		}
		require.ElementsMatch(t, []int{1, 2, 2}, counts[:], "shard %d", shard.Shard)
	}
	for region, roundTrip := range f.Node(1).Core.GetStatus().RegionRoundTrips {
		require.InDelta(t, regionRoundTrips[0][slices.Index(regionNames, region)], roundTrip.Milliseconds(), 20)
	}
	require.Len(t, f.Node(1).Core.GetStatus().RegionRoundTrips, 2)
	electionCount := f.countElections()
	f.RunFor(20 * time.Second)
	require.Equal(t, electionCount, f.countElections())
}

func TestWritesResumeAfterTheLossOfTheLeadersRegion(t *testing.T) {
	t.Parallel()
	var gaps []time.Duration
	for seed := range max(*seedCount, 30) {
		f := newRegionFixture(t, seed, 5, 5)
		shard := core.ShardID(seed % 5)
		crashNodes(f.listNodes(f.getRegion(f.FindLeader(shard).ID)))
		start := f.Now()
		require.True(t, f.commitWithin(shard, settleTimeout))
		gaps = append(gaps, f.Now()-start)
	}
	t.Logf("median %v, maximum %v", percentile.Compute(gaps, 50), slices.Max(gaps))
	// The election timeout, then the pre-vote, the vote, the first entry and the write, and one to spare.
	require.LessOrEqual(t, slices.Max(gaps), 250*time.Millisecond+5*210*time.Millisecond)
}

func TestRegionReturnsUnderLoadWithAnyDisk(t *testing.T) {
	t.Parallel()
	for seed := range max(*seedCount, 9) {
		f := newRegionFixture(t, seed, 6, 3)
		nodes := f.listNodes(int(seed % 3))
		backups := slices.Clone(nodes[0].Records)
		otherBackups := slices.Clone(nodes[1].Records)
		f.RunFor(time.Second)
		crashNodes(nodes)
		f.RunFor(f.DrawDuration(2 * time.Second))
		switch seed / 3 % 3 {
		case 1:
			wipeNodes(nodes)
		case 2:
			nodes[0].Records, nodes[1].Records = backups, otherBackups
		}
		startNodes(nodes)
		f.waitUntil("balance", f.IsBalanced)
		f.commitToAllShards()
	}
}

// Only region a and node 5 hold a commit. Both nodes of region a forget it, and must not form a majority with region b.
func TestRolledBackRegionWaitsForTheOnlyOtherCopy(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, 1, 5, 1)
	lost := f.listNodes(0)
	first, second := slices.Clone(lost[0].Records), slices.Clone(lost[1].Records)
	f.isBlocked = func(from, to core.NodeID) bool { return (f.getRegion(from) == 1) != (f.getRegion(to) == 1) }
	f.RunFor(2 * time.Second)
	f.commitToAllShards()
	f.isBlocked = func(from, to core.NodeID) bool { return from == 5 || to == 5 }
	restartFromBackup(lost[0], first)
	restartFromBackup(lost[1], second)
	require.False(t, f.commitWithin(0, blockedTime))
	f.isBlocked = nil
	f.waitUntil("readiness", f.IsReady)
	f.commitToAllShards()
}

func TestBusyShardReturnsToItsDistantLeader(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, 1, 3, 3)
	f.startWorkload(300 * time.Microsecond)
	distant := f.Node(3)
	f.waitUntil("the handover", func() (isDrained bool) {
		distant.Execute(func() { isDrained = distant.Core.Drain() })
		return isDrained
	})
	f.RunFor(time.Second)
	distant.Execute(func() { distant.Core.SetDraining(false) })
	require.True(t, f.RunUntil(8*time.Second, f.IsBalanced))
}
