package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
)

// newClockFixture returns a cluster whose wall clocks are ahead by the values of the returned map.
func newClockFixture(t *testing.T) (*fixture, map[core.NodeID]time.Duration) {
	f, offsets := newFixture(t, 1, 5, 5), map[core.NodeID]time.Duration{}
	for _, node := range f.Nodes {
		f.adjustOptions = func(options *core.Options) {
			options.GetWallTime = func() time.Time { return time.Unix(1e9, 0).Add(f.Now() + offsets[node.ID]) }
		}
		node.Crash()
		node.Start()
	}
	f.waitUntil("balance", f.IsBalanced)
	return f, offsets
}

func TestNodesWithWrongClocksAreNotReadyAndLeadNoShard(t *testing.T) {
	f, offsets := newClockFixture(t)
	offsets[1], offsets[2] = 2*time.Hour, -time.Minute
	f.RunFor(2 * time.Second)
	require.Equal(t, "the wall clock is 2h0m0s ahead of the other nodes", f.Node(1).Core.GetStatus().NotReadyCause)
	require.Equal(t, "the wall clock is 1m0s behind the other nodes", f.Node(2).Core.GetStatus().NotReadyCause)
	for _, node := range f.Nodes {
		require.InDelta(t, offsets[node.ID], node.Core.GetStatus().ClockError, float64(10*time.Millisecond))
		require.Equal(t, offsets[node.ID] == 0, node.Core.IsReady())
	}
	for shard := range core.ShardID(5) {
		require.Zero(t, offsets[f.FindLeader(shard).ID])
	}
	clear(offsets)
	f.waitUntil("balance", f.IsBalanced)
}

func TestClocksWithoutAnAgreeingMajorityAreKept(t *testing.T) {
	f, offsets := newClockFixture(t)
	offsets[1], offsets[2], offsets[3] = time.Hour, 2*time.Hour, 3*time.Hour
	f.RunFor(2 * time.Second)
	require.True(t, f.IsBalanced())
}

func TestPauseIsNoClockError(t *testing.T) {
	f, _ := newClockFixture(t)
	f.Node(1).Pause(time.Minute)
	require.False(t, f.RunUntil(65*time.Second, func() bool { return f.Node(1).Core.GetStatus().ClockError != 0 }))
}

func TestNodeWithAStalledDiskIsNotReady(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	node := f.Node(1)
	node.SyncDelay = 20 * time.Second
	f.commitToAllShards()
	node.SyncDelay = time.Millisecond
	f.RunFor(3 * time.Second)
	require.Contains(t, node.Core.GetStatus().NotReadyCause, "disk")
	f.waitUntil("balance", f.IsBalanced)
}
