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

// Nodes 1 to 4 are forced to continue from disks that precede the addition of a member. Node 5 returns with that addition.
func TestMemberListOfALostHistoryIsIgnored(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	f.commitRepeatedly(1)
	var backups [][]raftlog.Record
	for _, node := range f.Nodes[:4] {
		backups = append(backups, slices.Clone(node.Records))
	}
	f.addMember(f.Node(1), func() {})
	f.RunFor(5 * time.Second)
	crashNodes(f.Nodes)
	f.adjustOptions = assumeDiskIntact
	for index, backup := range backups {
		restartFromBackup(f.Nodes[index], backup)
	}
	f.commitRepeatedly(1)
	require.Len(t, f.Node(1).Core.ListMembers(), 5)
	f.adjustOptions = nil
	f.Node(5).Start()
	f.RunFor(5 * time.Second)
	require.Len(t, f.Node(1).Core.ListMembers(), 5, "the member list of the lost history was adopted")
}

// A restore has replaced IDs 2 to 5 by 6 and 7, which are down. The earlier nodes still run, with leaders.
func TestEmptyNodeIgnoresAnEarlierClusterWithOtherIDs(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	members := []core.Member{f.Node(1).Member, f.AddNode().Member, f.AddNode().Member}
	f.adjustOptions = func(options *core.Options) { options.Members = members }
	restartFromBackup(f.Node(1), nil)
	require.False(t, f.RunUntil(20*time.Second, f.Node(1).Core.IsReady), "node 1 joined the earlier cluster")
}

// The lost history has moved replicas from nodes 1 to 4 to added members, which node 5 still takes for the voters.
func TestReplicaSetsOfALostHistoryDeleteNoReplica(t *testing.T) {
	t.Parallel()
	for variant := range 4 {
		isDeclared, keepsRunning := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprintf("declared=%t running=%t", isDeclared, keepsRunning), func(t *testing.T) {
			f := newLoadedFixture(t, 1, 5, 5)
			if !isDeclared {
				f, _ = newClockFixture(t)
			}
			f.commitRepeatedly(1)
			histories, backups := slices.Clone(f.shards), [][]raftlog.Record{}
			for _, node := range f.Nodes[:4] {
				backups = append(backups, slices.Clone(node.Records))
			}
			for range 4 {
				f.addMember(f.Node(1), func() {})
				f.waitUntil("balance", f.IsBalanced)
			}
			crashNodes(f.Nodes[5:])
			if f.isolateNodes(5); !keepsRunning {
				f.Node(5).Crash()
			}
			if f.shards = histories; isDeclared {
				f.adjustOptions = assumeDiskIntact
			}
			crashNodes(f.Nodes[:4])
			f.RunFor(time.Second)
			for index, backup := range backups {
				restartFromBackup(f.Nodes[index], backup)
			}
			f.commitRepeatedly(3)
			f.GetLink, f.adjustOptions = nil, nil
			f.Node(5).Start()
			require.False(t, f.RunUntil(blockedTime, func() bool {
				return slices.ContainsFunc(f.Nodes[:4], func(node *replicationsim.Node) bool {
					isDeleted := func(shard core.ShardStatus) bool { return shard.Role == core.RoleNone }
					return slices.ContainsFunc(node.Core.GetStatus().Shards, isDeleted)
				})
			}), "a replica was deleted")
			f.waitUntil("balance", f.IsBalanced)
			require.Len(t, f.Node(5).Core.ListMembers(), 5)
			f.requireEqualReplicas()
		})
	}
}

// The voters of the topology group lose the addition of a member, but the disks of other nodes have it.
func TestForcedStartKeepsTheNewestSurvivingMemberList(t *testing.T) {
	f := newLoadedFixture(t, 1, 7, 1)
	f.commitRepeatedly(1)
	histories, backups := slices.Clone(f.shards), map[core.NodeID][]raftlog.Record{}
	for _, id := range f.Node(1).Image.GetTopology().Placements[1].Nodes {
		backups[core.NodeID(id)] = slices.Clone(f.Node(core.NodeID(id)).Records)
	}
	for range 2 {
		added, isAdded := f.AddNode(), false
		f.changeMembership(f.Node(1), func() *core.MembershipChange { return f.Node(1).Core.AddMember(added.Member) }, func() { isAdded = true })
		f.waitUntil("the addition", func() bool { return isAdded })
	}
	f.RunFor(time.Second)
	crashNodes(f.Nodes)
	f.shards, f.adjustOptions = histories, assumeDiskIntact
	for id, backup := range backups {
		f.Node(id).Records = backup
	}
	startNodes(f.Nodes)
	f.commitRepeatedly(1)
	f.RunFor(3 * blockedTime)
	require.Len(t, f.Node(1).Core.ListMembers(), 9)
	isAdded := false
	f.addMember(f.Node(1), func() { isAdded = true })
	f.waitUntil("a further addition", func() bool { return isAdded })
}
