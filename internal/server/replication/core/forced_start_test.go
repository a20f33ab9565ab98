package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// forceStartAfterMissedReplacement forces a start in which only node 1 has a disk. That disk precedes the replacement of node 5 by 6.
func forceStartAfterMissedReplacement(t *testing.T, lostNodes ...core.NodeID) *fixture {
	f := newLoadedFixture(t, 1, 5, 2)
	f.commitRepeatedly(1)
	histories := slices.Clone(f.shards)
	f.Node(1).Crash()
	f.replaceMember(f.Node(2), f.Node(5))
	members := slices.Concat(f.Nodes[:4], f.Nodes[5:])
	crashNodes(members)
	wipeNodes(members[1:])
	f.RunFor(time.Second)
	f.shards, f.adjustOptions = histories, func(options *core.Options) {
		options.AssumeDiskIntact, options.Members, options.LostNodes = true, listMembers(members), lostNodes
	}
	startNodes(members)
	return f
}

// This follows steps 3 to 5 of case 2 in docs/backup.md.
func TestForcedStartDoesNotWaitForARemovedMember(t *testing.T) {
	f := forceStartAfterMissedReplacement(t, 5)
	f.finishForcedStart(f.Nodes[:4])
}

func TestEmptyNodeWithARemovedIDCompletesAForcedStart(t *testing.T) {
	f := forceStartAfterMissedReplacement(t)
	f.RunFor(settleTimeout)
	require.Contains(t, f.Node(1).Core.GetStatus().NotReadyCause, "[5]")
	// The member list of a node must include that node.
	f.adjustOptions = func(options *core.Options) { options.AssumeDiskIntact, options.Members = true, listMembers(f.Nodes) }
	restartFromBackup(f.Node(5), nil)
	f.finishForcedStart(f.Nodes[:5])
}

// finishForcedStart restarts the forced nodes without the flag, and repeats the replacement of node 5 by 6.
func (f *fixture) finishForcedStart(forced []*replicationsim.Node) {
	for _, node := range forced {
		f.waitUntil("readiness after the forced start", node.Core.IsReady)
	}
	f.adjustOptions = nil
	for _, node := range forced {
		node.Kill()
		node.Start()
		f.waitUntil("readiness after the restart", node.Core.IsReady)
	}
	f.Node(6).Kill()
	f.Node(6).Start()
	isReplaced := false
	f.changeMembership(f.Node(1), func() *core.MembershipChange { return f.Node(1).Core.AddMember(f.Node(6).Member) }, func() {
		f.removeMember(f.Node(1), f.Node(5), func() { isReplaced = true })
	})
	f.waitUntil("the repeated replacement", func() bool { return isReplaced })
	f.requireEqualReplicas()
}
