package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

// blockedTime is how long a test watches a cluster that must make no progress.
const blockedTime = 5 * time.Second

func crashNodes(nodes []*replicationsim.Node) {
	for _, node := range nodes {
		node.Crash()
	}
}

func wipeNodes(nodes []*replicationsim.Node) {
	for _, node := range nodes {
		node.Crash()
		node.Records = nil
	}
}

func restartFromBackup(node *replicationsim.Node, backup []raftlog.Record) {
	node.Crash()
	node.Records = slices.Clone(backup)
	node.Start()
}

func startNodes(nodes []*replicationsim.Node) {
	for _, node := range nodes {
		node.Start()
	}
}

func TestBootstrapSpreadsLeadersAndEveryNodeKnowsThem(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 5, 12, 24} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			f := newLoadedFixture(t, 1, nodeCount, 2*nodeCount)
			leaderships := map[core.NodeID]int{}
			for shard := range core.ShardID(2 * nodeCount) {
				leader := f.FindLeader(shard).ID
				leaderships[leader]++
				require.LessOrEqual(t, leaderships[leader], 3)
				for _, node := range f.Nodes {
					require.Equal(t, leader, node.Core.GetLeader(shard))
				}
			}
			require.Len(t, leaderships, nodeCount)
		})
	}
}

func TestEmptyDisksBootstrapOnlyWithPermissionAndAllMembers(t *testing.T) {
	f := newFixture(t, 1, 5, 2)
	f.adjustOptions = func(options *core.Options) { options.Bootstrap = false }
	wipeNodes(f.Nodes)
	startNodes(f.Nodes)
	require.False(t, f.commitWithin(0, blockedTime))

	f.adjustOptions = nil
	crashNodes(f.Nodes[:2])
	f.Node(1).Start()
	require.False(t, f.commitWithin(0, blockedTime))

	f.Node(2).Start()
	f.commitToAllShards()
}

func TestWipedMajorityWithBootstrapSetCreatesNoSecondCluster(t *testing.T) {
	for wipedCount := 3; wipedCount <= 4; wipedCount++ {
		f := newLoadedFixture(t, 1, 5, 2)
		crashNodes(f.Nodes)
		wipeNodes(f.Nodes[:wipedCount])
		startNodes(f.Nodes[:wipedCount])
		require.False(t, f.commitWithin(0, blockedTime))
		startNodes(f.Nodes)
		require.False(t, f.commitWithin(0, blockedTime))
	}
}

// To node 3, an interrupted bootstrap and a wipe look like two wipes after commits that it missed.
func TestTwoEmptyDisksOfThreeFormNoMajority(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 1)
	f.isolateNodes(3)
	f.RunFor(time.Second)
	f.commitToAllShards()
	wipeNodes(f.Nodes[:2])
	f.GetLink = nil
	startNodes(f.Nodes)
	require.False(t, f.commitWithin(0, blockedTime))
}

func TestTwoOfFiveDisksWipedAtOnceRecover(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	wipeNodes(f.Nodes[:2])
	startNodes(f.Nodes)
	f.waitUntil("readiness", f.IsReady)
	f.commitToAllShards()
}

// Only nodes 1 and 2 hold a commit. Node 2 forgets it, and must not form a majority with node 3.
func TestRolledBackReplicaWaitsForTheOnlyOtherCopy(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 1)
	backup := slices.Clone(f.Node(2).Records)
	f.isolateNodes(3)
	f.RunFor(time.Second)
	f.commitToAllShards()
	crashNodes(f.Nodes[:2])
	f.Node(2).Records, f.GetLink = backup, nil
	f.Node(2).Start()
	require.False(t, f.commitWithin(0, blockedTime))
	require.Equal(t, core.RoleRestarting, f.Node(2).Core.GetStatus().Shards[0].Role)
	f.Node(1).Start()
	f.commitToAllShards()
}

// The leader, which the restart does not reach, still counts an acknowledgement that node 2 forgot.
func TestFenceVoidsForgottenAcknowledgement(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 1)
	f.RunFor(time.Second)
	backup := slices.Clone(f.Node(2).Records)
	f.isolateNodes(1, 2)
	f.propose(f.Node(1), 0, func() {})
	f.RunFor(10 * time.Millisecond)
	f.isolateNodes(1)
	restartFromBackup(f.Node(2), backup)
	f.RunFor(30 * time.Millisecond)
	f.isolateNodes(1, 3)
	f.RunFor(time.Second)
	f.commitToAllShards()
}

// Node 3 lags and restarts. During its last round, node 1 answers from a rolled-back
// disk and recovers, and then node 2 does. The two answers must not form a quorum.
func TestRepliesFromSuccessiveRollbacksFormNoQuorum(t *testing.T) {
	for delay := 200 * time.Millisecond; delay < 300*time.Millisecond; delay += 10 * time.Millisecond {
		f := newLoadedFixture(t, 1, 3, 1)
		backups := [][]raftlog.Record{slices.Clone(f.Node(1).Records), slices.Clone(f.Node(2).Records)}
		f.Node(3).Crash()
		f.RunFor(time.Second)
		f.commitToAllShards()
		term := f.Node(1).Image.GetLog(0).GetCurrentTerm()
		f.Node(1).SyncDelay, f.Node(2).SyncDelay = 5*time.Millisecond, 5*time.Millisecond
		f.Node(3).Start()
		f.waitUntil("the fence", func() bool { return f.Node(1).Image.GetLog(0).GetCurrentTerm() > term })
		f.Node(2).Crash()
		restartFromBackup(f.Node(1), backups[0])
		f.RunFor(delay)
		f.Node(2).Start()
		f.waitUntil(
			"the recovery of node 1",
			func() bool { return f.Node(1).Core.GetStatus().Shards[0].Role == core.RoleFollower },
		)
		f.RunFor(20 * time.Millisecond)
		f.isolateNodes(1)
		restartFromBackup(f.Node(2), backups[1])
		f.RunFor(time.Second)
		f.GetLink = nil
		f.commitToAllShards()
	}
}

func TestPowerLossUnderLoadRecoversWithFourOfFiveNodes(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 4)
	f.startWorkload(time.Millisecond)
	f.RunFor(time.Second)
	crashNodes(f.Nodes)
	startNodes(f.Nodes[1:])
	f.commitToAllShards()
}

func TestBareMajorityStartsOnlyWithTheOverride(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	crashNodes(f.Nodes)
	startNodes(f.Nodes[2:])
	require.False(t, f.commitWithin(0, blockedTime))
	crashNodes(f.Nodes)
	f.adjustOptions = func(options *core.Options) { options.AssumeDiskIntact = true }
	startNodes(f.Nodes[2:])
	f.commitToAllShards()
}

func TestOverrideRecoversFromTheOnlySurvivingDisk(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 2)
	f.RunFor(time.Second)
	crashNodes(f.Nodes)
	wipeNodes(f.Nodes[1:])
	f.adjustOptions = func(options *core.Options) { options.AssumeDiskIntact = true }
	startNodes(f.Nodes)
	f.commitToAllShards()
}

func TestLaggingFollowerGetsSnapshotAndLogsStayBounded(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 1)
	f.startWorkload(10 * time.Millisecond)
	f.blockLinks(func(_, to core.NodeID) bool { return to == 3 })
	f.RunFor(30 * time.Second)
	f.GetLink = nil
	commitIndex := f.shards[0].commitIndex
	require.Greater(t, commitIndex, uint64(2000))
	f.waitUntil("catch-up", func() bool { return f.Node(3).Core.GetStatus().Shards[0].AppliedIndex > commitIndex })
	for _, node := range f.Nodes {
		require.Less(t, len(node.Records), 50)
		require.Less(t, node.Core.GetStatus().Shards[0].LogEntryCount, uint64(50))
	}
}

func TestDiskOfAnotherConfigurationIsRefused(t *testing.T) {
	disk, err := raftlog.Load(newLoadedFixture(t, 1, 1, 2).Node(1).Records)
	require.NoError(t, err)
	for _, config := range []core.Config{
		{ID: 2, Options: core.Options{ShardCount: 2}},
		{ID: 1, Options: core.Options{ShardCount: 3}},
		{ID: 1, Options: core.Options{ShardCount: 2}, ClusterID: "other"},
	} {
		config.Disk = disk
		_, err := core.New(config)
		require.ErrorContains(t, err, "the data directory belongs to node 1")
	}
}
