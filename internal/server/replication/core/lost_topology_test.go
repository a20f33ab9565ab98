package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

// Nodes 1 to 4 are forced to continue from disks that precede the addition of a member. Node 5 returns with that addition.
func TestMemberListOfALostHistoryIsIgnored(t *testing.T) {
	knownissue.ExpectFailure(t, "the member list of the lost history was adopted")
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
	knownissue.ExpectFailure(t, "node 1 joined the earlier cluster")
	f := newLoadedFixture(t, 1, 5, 2)
	members := []core.Member{f.Node(1).Member, f.AddNode().Member, f.AddNode().Member}
	f.adjustOptions = func(options *core.Options) { options.Members = members }
	restartFromBackup(f.Node(1), nil)
	require.False(t, f.RunUntil(20*time.Second, f.Node(1).Core.IsReady), "node 1 joined the earlier cluster")
}
