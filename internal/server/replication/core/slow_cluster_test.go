package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// measureLeaderlessTime runs for duration, and returns the longest time for which a shard had no leader.
func (f *fixture) measureLeaderlessTime(duration time.Duration) (longest time.Duration) {
	gaps := make([]time.Duration, len(f.shards))
	for range duration / core.TickInterval {
		f.RunFor(core.TickInterval)
		for shard := range gaps {
			if gaps[shard] += core.TickInterval; f.FindLeader(core.ShardID(shard)) != nil {
				gaps[shard] = 0
			}
			longest = max(longest, gaps[shard])
		}
	}
	return longest
}

func TestSlowDisksElectALeaderWithinAFewSyncs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		f := newLoadedFixture(t, seed, 5, 12)
		for _, node := range f.Nodes[:5-seed/4] { // In the last seeds, one disk stays fast.
			node.SyncDelay = time.Second
		}
		f.commitToAllShards()
		if f.Node(1).Kill(); seed%2 == 0 {
			f.Node(1).Start()
		}
		longest := f.measureLeaderlessTime(30 * time.Second)
		t.Logf("seed %d: %v without a leader", seed, longest)
		require.Less(t, longest, 15*time.Second)
	}
}

func TestRegionsAtTheLargestRoundTripKeepANewLeader(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, 1, 3, 12)
	f.GetLink = func(_, _ core.NodeID) replicationsim.Link { return replicationsim.Link{Delay: 189 * time.Millisecond} }
	f.RunFor(15 * time.Second)
	for _, node := range f.Nodes {
		node.SyncDelay = 20 * time.Millisecond
	}
	for _, node := range f.Nodes {
		node.Kill()
		node.Start()
		longest := f.measureLeaderlessTime(15 * time.Second)
		t.Logf("node %d: %v without a leader", node.ID, longest)
		require.Less(t, longest, 5*time.Second)
	}
}

func TestLogCopyThatOutlastsEveryTimeoutIsInstalled(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 2)
	f.BulkDelay = 40 * time.Second
	restartFromBackup(f.Node(3), nil)
	f.requireEqualReplicas()
}
