package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// forceStartAfterMissedReplacement forces a start in which only node 1 has a disk. That disk precedes the replacement of node 5 by 6.
func forceStartAfterMissedReplacement(t *testing.T) *fixture {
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
		options.AssumeDiskIntact, options.Members = true, listMembers(members)
	}
	startNodes(members)
	return f
}

func TestForcedStartDoesNotWaitForARemovedMember(t *testing.T) {
	knownissue.ExpectFailure(t, "waits for the stored or configured members [5]")
	f := forceStartAfterMissedReplacement(t)
	isReady := f.RunUntil(settleTimeout, f.Node(1).Core.IsReady)
	require.True(t, isReady, f.Node(1).Core.GetStatus().NotReadyCause)
}

// This follows steps 3 and 4 of case 2 in docs/backup.md.
func TestEmptyNodeWithARemovedIDCompletesAForcedStart(t *testing.T) {
	f := forceStartAfterMissedReplacement(t)
	f.RunFor(settleTimeout)
	require.Contains(t, f.Node(1).Core.GetStatus().NotReadyCause, "[5]")
	// The member list of a node must include that node.
	f.adjustOptions = func(options *core.Options) { options.AssumeDiskIntact, options.Members = true, listMembers(f.Nodes) }
	restartFromBackup(f.Node(5), nil)
	for _, node := range f.Nodes[:5] {
		f.waitUntil("readiness after the forced start", node.Core.IsReady)
	}
	f.adjustOptions = nil
	for _, node := range f.Nodes[:5] {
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
