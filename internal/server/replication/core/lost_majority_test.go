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

func assumeDiskIntact(options *core.Options) { options.AssumeDiskIntact = true }

func (f *fixture) commitRepeatedly(count int) {
	for range count {
		f.commitToAllShards()
	}
	f.RunFor(time.Second)
}

// requireEqualReplicas requires every running replica to hold the whole history of its shard.
func (f *fixture) requireEqualReplicas() {
	f.t.Helper()
	f.waitUntil("readiness", f.IsReady)
	f.commitRepeatedly(1)
	for key, machine := range f.machines {
		if node := f.Node(key.node); node.Core != nil && node.Core.GetStatus().Shards[key.shard].Role != core.RoleNone {
			digests := f.shards[key.shard].digests
			require.Equal(f.t, digests[len(digests)-1], machine.state.Digest, "replica %+v has diverged", key)
		}
	}
}

func TestForcedStartKeepsTheNewestSurvivingLogInAnyStartOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		f := newLoadedFixture(t, seed, 5, 3)
		f.Node(1).Crash()
		if seed%2 == 0 { // The newer disk then has a later term too.
			f.Node(2).Crash()
			f.Node(2).Start()
		}
		f.commitRepeatedly(3)
		crashNodes(f.Nodes)
		wipeNodes(f.Nodes[1:4])
		f.adjustOptions = assumeDiskIntact
		for _, index := range f.Random.Perm(len(f.Nodes)) {
			f.Nodes[index].Start()
			f.RunFor([]time.Duration{0, 500 * time.Millisecond, 15 * time.Second}[seed%3])
		}
		f.requireEqualReplicas()
	}
}

func TestForcedStartWaitsForAMemberThatTheOlderDiskDoesNotKnow(t *testing.T) {
	f := newLoadedFixture(t, 1, 4, 1)
	f.Node(1).Crash()
	added := f.addMember(f.Node(2), func() {})
	f.RunFor(5 * time.Second)
	f.commitRepeatedly(3)
	crashNodes(f.Nodes)
	wipeNodes(f.Nodes[1:4])
	f.adjustOptions = func(options *core.Options) {
		options.AssumeDiskIntact, options.Members = true, listMembers(f.Nodes)
	}
	startNodes(f.Nodes[:4])
	require.False(t, f.commitWithin(0, 15*time.Second))
	require.Contains(t, f.Node(1).Core.GetStatus().NotReadyCause, "configured members [5]")
	added.Start()
	f.requireEqualReplicas()
}

// Nodes 1 to 4 continue from older copies of their disks. Node 5 returns with the commits that they lost.
func TestReplicaOfALostHistoryIsReplaced(t *testing.T) {
	t.Parallel()
	for variant := range 16 {
		isDeclared, keepsRunning := variant&1 != 0, variant&2 != 0
		lostCount, laterCount := 1+10*(variant&4), 1+5*(variant&8)
		name := fmt.Sprintf("declared=%t running=%t lost=%d later=%d", isDeclared, keepsRunning, lostCount, laterCount)
		t.Run(name, func(t *testing.T) {
			f := newLoadedFixture(t, 1, 5, 5)
			if !isDeclared {
				f, _ = newClockFixture(t)
			}
			f.commitRepeatedly(1)
			histories, backups := slices.Clone(f.shards), [][]raftlog.Record{}
			for _, node := range f.Nodes[:4] {
				backups = append(backups, slices.Clone(node.Records))
			}
			f.commitRepeatedly(lostCount)
			if f.isolateNodes(5); !keepsRunning {
				f.Node(5).Crash()
			}
			if f.shards = histories; isDeclared {
				f.adjustOptions = assumeDiskIntact
			}
			for index, backup := range backups {
				restartFromBackup(f.Nodes[index], backup)
			}
			f.commitRepeatedly(laterCount)
			f.GetLink, f.adjustOptions = nil, nil
			f.Node(5).Start()
			f.RunFor(time.Second)
			f.requireEqualReplicas()
			f.Node(5).Crash()
			f.Node(5).Start()
			f.requireEqualReplicas()
		})
	}
}

func listMembers(nodes []*replicationsim.Node) (members []core.Member) {
	for _, node := range nodes {
		members = append(members, node.Member)
	}
	return members
}

// newLostFixture returns five stopped nodes of formatVersion, whose member list and terms have changed since the bootstrap.
func newLostFixture(t *testing.T, formatVersion uint32) *fixture {
	f := newFixture(t, 1, 4, 2)
	for _, node := range f.Nodes {
		f.restartWithFormat(node.ID, formatVersion)
	}
	f.addMember(f.Node(1), func() {})
	for _, node := range f.Nodes {
		f.waitUntil("balance", f.IsBalanced)
		f.restartWithFormat(node.ID, formatVersion)
	}
	f.commitRepeatedly(20)
	crashNodes(f.Nodes)
	f.RunFor(time.Second)
	f.adjustOptions = nil
	for shard := range f.shards {
		f.shards[shard] = shardHistory{leaders: map[uint64]core.NodeID{}}
	}
	return f
}

func TestNodeOfAnEarlierClusterIsIgnored(t *testing.T) {
	t.Parallel()
	for _, formatVersion := range []uint32{3, core.MaxFormatVersion} {
		for _, startsFirst := range []bool{false, true} {
			f := newLostFixture(t, formatVersion)
			restored, earlier := f.Nodes[:3], f.Nodes[3:]
			startRestored := func() {
				f.adjustOptions = func(options *core.Options) { options.Members = listMembers(restored) }
				for _, node := range restored {
					node.Start()
					f.RunFor(blockedTime)
				}
				f.adjustOptions = nil
				f.commitRepeatedly(1)
				for _, node := range restored {
					require.Empty(t, node.Core.GetStatus().NotReadyCause)
					require.Len(t, node.Core.ListMembers(), len(restored))
				}
			}
			if wipeNodes(restored); startsFirst {
				startNodes(earlier)
			}
			startRestored()
			crashNodes(restored)
			startNodes(earlier)
			startRestored()
			wipeNodes(restored[:1])
			startRestored()
			require.False(t, f.Node(5).Core.IsReady())
		}
	}
}

func TestMemberWithADiskOfAnEarlierClusterIsNotReady(t *testing.T) {
	f := newLostFixture(t, core.MaxFormatVersion)
	backup := slices.Clone(f.Node(5).Records)
	wipeNodes(f.Nodes)
	f.adjustOptions = func(options *core.Options) { options.Members = listMembers(f.Nodes) }
	startNodes(f.Nodes)
	f.requireEqualReplicas()
	restartFromBackup(f.Node(5), backup)
	wipeNodes(f.Nodes[:1])
	f.isolateNodes(1, 5)
	f.Node(1).Start()
	f.RunFor(blockedTime)
	f.GetLink = nil
	require.False(t, f.RunUntil(blockedTime, f.Node(5).Core.IsReady))
	require.Contains(t, f.Node(5).Core.GetStatus().NotReadyCause, "belongs to another cluster")
	require.True(t, f.Node(1).Core.IsReady())
	restartFromBackup(f.Node(5), nil)
	f.requireEqualReplicas()
}

func TestEmptyNodeRejoinsOnceAConfiguredMemberRuns(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	f.Node(2).Crash()
	f.adjustOptions = func(options *core.Options) { options.Members = listMembers(f.Nodes[:2]) }
	restartFromBackup(f.Node(1), nil)
	require.False(t, f.RunUntil(blockedTime, f.Node(1).Core.IsReady))
	require.Contains(t, f.Node(1).Core.GetStatus().NotReadyCause, "not among its configured members")
	f.Node(2).Start()
	f.requireEqualReplicas()
}
