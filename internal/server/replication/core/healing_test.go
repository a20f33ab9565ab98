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

// demotionTime covers the default NodeDownTimeout, an election and two commits between regions.
const demotionTime = 4 * time.Second

// listVoters returns those of shard 0.
func (f *fixture) listVoters() []core.NodeID {
	return f.FindLeader(0).Core.GetStatus().Shards[0].Voters
}

func (f *fixture) completeChange(operator *replicationsim.Node, newChange func() *core.MembershipChange) {
	f.t.Helper()
	isComplete := false
	f.changeMembership(operator, newChange, func() { isComplete = true })
	f.waitUntil("the change", func() bool { return isComplete })
}

func TestThirdNodeRestartsWhileTwoAreDown(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		for _, disk := range []string{"current", "older than the demotion", "empty"} {
			t.Run(fmt.Sprintf("%d nodes, disk %s", nodeCount, disk), func(t *testing.T) {
				f := newLoadedFixture(t, 1, nodeCount, 2)
				node := f.Nodes[nodeCount/2]
				disks := map[string][]raftlog.Record{"older than the demotion": slices.Clone(node.Records)}
				crashNodes(f.Nodes[:nodeCount/2])
				f.RunFor(demotionTime)
				f.commitRepeatedly(3)
				disks["current"] = slices.Clone(node.Records)
				restartFromBackup(node, disks[disk])
				require.True(t, f.commitWithin(0, time.Second))
				startNodes(f.Nodes)
				f.requireEqualReplicas()
				require.Len(t, f.listVoters(), nodeCount)
			})
		}
	}
}

func TestAnyNodeRebootsWhileARegionIsDown(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5, 6} {
		f := newRegionFixture(t, 1, nodeCount, 3)
		crashNodes(f.listNodes(0))
		f.RunFor(demotionTime)
		for _, node := range slices.Concat(f.listNodes(1), f.listNodes(2)) {
			node.Crash()
			node.Start()
			require.True(t, f.RunUntil(3*time.Second, node.Core.IsReady), "node %d of %d", node.ID, nodeCount)
			f.commitToAllShards()
		}
		startNodes(f.Nodes)
		f.waitUntil("balance", f.IsBalanced)
	}
}

func TestNoVoterIsDemotedBeforeFormat5(t *testing.T) {
	f := newFixture(t, 1, 3, 1)
	f.adjustOptions = func(options *core.Options) { options.MaxFormatVersion = 4 }
	wipeNodes(f.Nodes)
	startNodes(f.Nodes)
	f.waitUntil("balance", f.IsBalanced)
	f.adjustOptions = nil
	for _, node := range f.Nodes[1:] {
		restartFromBackup(node, node.Records)
		f.waitUntil("balance", f.IsBalanced)
	}
	f.Node(1).Crash()
	f.RunFor(2 * demotionTime)
	require.Len(t, f.listVoters(), 3)
}

// An operator who waits for readiness may then stop the next node.
func TestDemotedNodeIsReadyOnlyOnceItVotesAgain(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 4)
	for _, node := range f.Nodes {
		node.Crash()
		require.True(t, f.commitWithin(0, time.Second))
		f.RunFor(demotionTime)
		require.Len(t, f.listVoters(), 2)
		node.Start()
		f.waitUntil("readiness", node.Core.IsReady)
	}
}

// Of the voters 2 to 5, region b has two. Only they and node 5 hold a commit, so node 2 alone is no witness.
func TestRolledBackRegionWithHalfOfTheVotersWaitsForAllOthers(t *testing.T) {
	f := newRegionFixture(t, 1, 5, 1)
	crashNodes(f.listNodes(0))
	f.RunFor(demotionTime)
	restored := f.listNodes(1)
	first, second := slices.Clone(restored[0].Records), slices.Clone(restored[1].Records)
	f.commitRepeatedly(3)
	voters := f.listVoters()
	require.Len(t, voters, 4)
	f.Node(5).Crash()
	// The intact disks of region a may start behind, since two of their witnesses are rolled back.
	f.mayStartBehind = func(node *replicationsim.Node) bool { return f.getRegion(node.ID) == 0 }
	f.Node(slices.Min(voters)).Start()
	restartFromBackup(restored[0], first)
	restartFromBackup(restored[1], second)
	require.False(t, f.commitWithin(0, blockedTime))
	startNodes(f.Nodes)
	f.waitUntil("balance", f.IsBalanced)
	f.commitToAllShards()
}

// Nodes 3 and 4 are the only voters, so no leader can tell node 4 that it is one.
func TestVoterThatIsRolledBackToBeforeItJoinedStarts(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 1)
	operator, added := f.Node(1), f.AddNode()
	addNode := func() *core.MembershipChange { return operator.Core.AddMember(added.Member) }
	added.Start()
	f.completeChange(operator, addNode)
	f.completeChange(operator, func() *core.MembershipChange { return operator.Core.RemoveMember(added.ID) })
	f.RunFor(time.Second)
	backup := slices.Clone(added.Records)
	f.completeChange(operator, addNode)
	f.completeChange(operator, func() *core.MembershipChange { return operator.Core.RemoveMember(2) })
	f.Node(2).Crash()
	f.waitUntil("balance", f.IsBalanced)
	f.Node(1).Crash()
	f.RunFor(demotionTime)
	require.ElementsMatch(t, []core.NodeID{3, 4}, f.listVoters())
	added.Crash()
	f.RunFor(time.Second)
	restartFromBackup(added, backup)
	require.True(t, f.commitWithin(0, 2*time.Second))
}

func TestMemberIsRemovedWhileADemotedOneIsDown(t *testing.T) {
	f, isAdded, isRemoved := newLoadedFixture(t, 1, 3, 2), false, false
	f.Node(3).Crash()
	f.RunFor(demotionTime)
	f.addMember(f.Node(1), func() { isAdded = true })
	f.waitUntil("the addition", func() bool { return isAdded })
	f.removeMember(f.Node(1), f.Node(2), func() { isRemoved = true })
	f.waitUntil("the removal", func() bool { return isRemoved })
	f.Node(3).Start()
	f.waitUntil("balance", f.IsBalanced)
	f.requireEqualReplicas()
}

// For all that node 1 knows, node 2 has won a term with node 3 under the previous voters, and was then rolled back.
func TestRestartNeedsThePreviousVotersUntilTheirClearingIsCommitted(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 1)
	leader := f.FindLeader(0)
	require.EqualValues(t, 1, leader.ID)
	f.Node(3).Crash()
	f.waitUntil("the demotion", func() bool { return len(f.listVoters()) == 2 })
	f.Node(2).Crash()
	f.RunFor(time.Second)
	log := leader.Image.GetLog(0)
	require.Empty(t, log.FindLastReplicas(log.GetLastPosition().Index).PreviousVoters)
	f.Node(2).Start()
	require.False(t, f.commitWithin(0, blockedTime))
	f.Node(3).Start()
	f.requireEqualReplicas()
}
