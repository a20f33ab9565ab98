package core_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

// newWallClockFixture returns five loaded nodes with a wall clock. Nodes start forced while *isForced is set.
func newWallClockFixture(t *testing.T, seed uint64) (f *fixture, isForced *bool) {
	f, isForced = newFixture(t, seed, 5, 3), new(bool)
	f.adjustOptions = func(options *core.Options) {
		options.GetWallTime = func() time.Time { return time.Unix(1e9, 0).Add(f.Now()) }
		options.AssumeDiskIntact = *isForced
	}
	crashNodes(f.Nodes)
	startNodes(f.Nodes)
	f.waitUntil("balance", f.IsBalanced)
	f.commitRepeatedly(1)
	return f, isForced
}

// backUpNodes returns a function that stops nodes, and returns their disks and the expected histories to the present.
func (f *fixture) backUpNodes(nodes []*replicationsim.Node) (rollBack func()) {
	histories, backups := f.cloneHistories(), [][]raftlog.Record{}
	for _, node := range nodes {
		backups = append(backups, slices.Clone(node.Records))
	}
	return func() {
		crashNodes(nodes)
		f.shards = histories
		for index, node := range nodes {
			node.Records = backups[index]
		}
	}
}

func (f *fixture) cloneHistories() (histories []shardHistory) {
	for _, history := range f.shards {
		histories = append(histories, shardHistory{slices.Clone(history.digests), maps.Clone(history.leaders), history.commitIndex})
	}
	return histories
}

// forceStartBesideLostQuorum forces nodes 1 to 4 to continue from disks that precede four additions, and commits
// there. Nodes 5 to 9 are a quorum of the lost history. They are cut off, and stopped if stopsLost is set.
func forceStartBesideLostQuorum(t *testing.T, seed uint64, stopsLost bool) (*fixture, *bool) {
	f, isForced := newWallClockFixture(t, seed)
	forced := f.Nodes[:4]
	rollBack := f.backUpNodes(forced)
	for range 4 {
		f.addMember(f.Node(1), func() {})
		f.waitUntil("balance", f.IsBalanced)
	}
	f.commitRepeatedly(1)
	lost := f.Nodes[4:]
	if f.isolateNodes(1, 2, 3, 4); stopsLost {
		crashNodes(lost)
	}
	crashNodes(forced)
	f.RunFor(time.Second)
	lostHistories := f.cloneHistories()
	isForcedNode := func(node *replicationsim.Node) bool { return slices.Contains(forced, node) }
	f.findLostHistory = func(node *replicationsim.Node, shard core.ShardID) *shardHistory {
		if isForcedNode(node) || node.Image.GetLog(uint32(shard)).FindLastReplicas(math.MaxUint64).GetLineage() != 0 {
			return nil
		}
		return &lostHistories[shard]
	}
	rollBack()
	*isForced = true
	startNodes(forced)
	for shard := range core.ShardID(len(f.shards)) {
		require.True(t, f.commitAmong(isForcedNode, shard, settleTimeout))
	}
	return f, isForced
}

// Lost nodes that hear no forced one cannot tell the forced start from a failure of the others, so they serve.
func TestQuorumOfALostHistoryStopsConfirmingOnceOneForcedNodeAnswers(t *testing.T) {
	f, isForced := forceStartBesideLostQuorum(t, 1, true)
	*isForced = false
	crashNodes(f.Nodes[:4])
	startNodes(f.Nodes[4:])
	hasLostHistoryCommitted := false
	for shard := range core.ShardID(len(f.shards)) {
		hasLostHistoryCommitted = f.commitWithin(shard, blockedTime) || hasLostHistoryCommitted
	}
	require.True(t, hasLostHistoryCommitted, "the lost nodes are no quorum of any shard")

	f.GetLink = nil
	f.Node(1).Start()
	f.RunFor(time.Second)
	for shard := range core.ShardID(len(f.shards)) {
		require.False(t, f.commitWithin(shard, blockedTime), "a lost node has confirmed a write")
	}
	startNodes(f.Nodes[1:4])
	for shard := range core.ShardID(len(f.shards)) {
		require.True(t, f.commitWithin(shard, settleTimeout), "the forced history does not continue")
	}
}

func TestQuorumOfALostHistoryOverwritesNoLaterCommit(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount / 2 {
		seed := *firstSeed + offset
		lostRestarts, forcedRestarts, keepsFlag := seed%3 != 0, seed&1 != 0, seed&2 != 0
		t.Run(fmt.Sprintf("seed=%d lost_restarts=%t forced_restarts=%t flag=%t", seed, lostRestarts, forcedRestarts, keepsFlag), func(t *testing.T) {
			f, isForced := forceStartBesideLostQuorum(t, seed, lostRestarts)
			forced, lost := f.Nodes[:4], f.Nodes[4:]
			// Without this delay the member list may still lack the lineage, and the lost one then replaces it.
			keepsMembers := f.Random.IntN(3) > 0
			if *isForced = false; keepsMembers {
				f.RunFor(time.Second)
			}
			if lostRestarts {
				// The lost nodes take later terms, and commit in every shard that they can start.
				crashNodes(forced)
				f.RunFor(f.DrawDuration(time.Minute))
				startNodes(lost)
				committedCount := 0
				for shard := range core.ShardID(len(f.shards)) {
					if f.commitWithin(shard, 2*time.Second) {
						committedCount++
					}
				}
				require.Positive(t, committedCount)
				f.RunFor(time.Second)
			}
			if *isForced = keepsFlag; forcedRestarts {
				crashNodes(forced)
				f.GetLink = nil
			}
			for _, index := range f.Random.Perm(len(forced)) {
				forced[index].Start()
				f.RunFor(f.DrawDuration(time.Second))
			}
			f.GetLink = nil
			f.RunFor(blockedTime)
			f.findLostHistory = nil
			memberCount := len(f.Node(1).Core.ListMembers())
			require.True(t, memberCount == 5 || !keepsMembers, "the member list of the lost history was adopted")
			for _, node := range f.Nodes[memberCount:] {
				require.False(t, node.Core.IsReady(), "node %d is no member of the forced lineage", node.ID)
				node.Crash()
			}
			f.waitUntil("balance", f.IsBalanced)
			f.requireEqualReplicas()
		})
	}
}

// Nodes 3 to 5 are replaced under their IDs, and commit while nodes 1 and 2 are down. Their lost disks then boot first.
func TestLostDisksAreNoWitnessesForLaggingReplicas(t *testing.T) {
	f, isForced := newWallClockFixture(t, 1)
	lagging, replaced := f.Nodes[:2], f.Nodes[2:]
	swapDisks := func(disks [][]raftlog.Record) (removed [][]raftlog.Record) {
		crashNodes(f.Nodes)
		for index, node := range replaced {
			removed, node.Records = append(removed, node.Records), disks[index]
		}
		return removed
	}
	lostDisks := swapDisks(make([][]raftlog.Record, len(replaced)))
	*isForced = true
	startNodes(f.Nodes)
	f.requireEqualReplicas()
	*isForced = false
	crashNodes(lagging)
	f.commitRepeatedly(1)

	currentDisks := swapDisks(lostDisks)
	startNodes(f.Nodes)
	require.False(t, f.commitWithin(0, blockedTime))
	swapDisks(currentDisks)
	startNodes(f.Nodes)
	f.requireEqualReplicas()
}

// Nodes 4 and 5 were only down during the forced start, and return after a power loss of the others.
func TestNodesThatMissedAForcedStartCatchUp(t *testing.T) {
	f, isForced := newWallClockFixture(t, 1)
	crashNodes(f.Nodes)
	*isForced = true
	startNodes(f.Nodes[:3])
	f.commitRepeatedly(1)
	crashNodes(f.Nodes)
	*isForced = false
	startNodes(f.Nodes)
	f.requireEqualReplicas()
}

// Node 3 is forced while two nodes are down, and stops at any point of that start. The other four continue without it.
func TestInterruptedForcedStartOverwritesNoLaterCommit(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 120*time.Millisecond; delay += 6 * time.Millisecond {
		f, isForced := newWallClockFixture(t, 1)
		crashNodes(f.Nodes[:3])
		*isForced = true
		f.Node(3).Start()
		f.RunFor(delay)
		f.Node(3).Crash()
		*isForced = false
		startNodes(f.Nodes[:2])
		f.commitRepeatedly(1)
		f.Node(3).Start()
		f.requireEqualReplicas()
	}
}

// Only nodes without a replica of a shard remember its first forced start.
func TestForcedStartDiscardsALineageWithoutALog(t *testing.T) {
	f := newLoadedFixture(t, 1, 7, 1)
	f.commitRepeatedly(1)
	var voters []*replicationsim.Node
	for _, id := range f.Node(1).Core.GetStatus().Shards[0].Voters {
		voters = append(voters, f.Node(id))
	}
	rollBack := f.backUpNodes(voters)
	f.adjustOptions = assumeDiskIntact
	crashNodes(f.Nodes)
	startNodes(f.Nodes)
	f.requireEqualReplicas()
	crashNodes(f.Nodes)
	rollBack()
	for shard := range f.shards {
		clear(f.shards[shard].leaders)
	}
	startNodes(f.Nodes)
	f.requireEqualReplicas()
}

// No disk is lost, so forced starts may lose nothing however they interleave with other faults.
func TestRandomForcedStartsOfIntactDisksLoseNoCommit(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount / 4 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newLoadedFixture(t, seed, []int{5, 3, 5, 7}[seed%4], 1)
			injector := newFaultInjector(f)
			injector.keepsDisks = true
			f.adjustOptions = func(options *core.Options) {
				injector.addCurrentMember(options)
				options.AssumeDiskIntact = f.Random.IntN(2) == 0
			}
			f.startWorkload(15 * time.Millisecond)
			for range faultsPerRun {
				injector.injectFault()
				f.RunFor(f.DrawDuration(time.Second))
			}
			injector.requireConvergence()
		})
	}
}
