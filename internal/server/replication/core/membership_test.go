package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// replaceMember adds a new node through operator and removes old through the new node.
func (f *fixture) replaceMember(operator, old *replicationsim.Node) {
	isReplaced := false
	var added *replicationsim.Node
	added = f.addMember(operator, func() { f.removeMember(added, old, func() { isReplaced = true }) })
	f.waitUntil("the replacement", func() bool { return isReplaced })
}

func TestEveryNodeIsReplacedUnderLoad(t *testing.T) {
	for _, nodeCount := range []int{3, 7} {
		f := newLoadedFixture(t, 1, nodeCount, 2*nodeCount)
		f.startWorkload(5 * time.Millisecond)
		for _, old := range slices.Clone(f.Nodes) {
			f.replaceMember(old, old)
		}
		f.waitUntil("balance", f.IsBalanced)
		f.commitToAllShards()
		status := f.Nodes[nodeCount].Core.GetStatus()
		require.Len(t, status.Members, nodeCount)
		for _, shard := range status.Shards {
			require.Len(t, shard.Voters, min(5, nodeCount))
			require.Greater(t, slices.Min(shard.Voters), core.NodeID(nodeCount))
		}
	}
}

func TestTwoDeadNodesOfFiveAreReplaced(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 10)
	crashNodes(f.Nodes[:2])
	f.replaceMember(f.Node(3), f.Node(1))
	f.replaceMember(f.Node(3), f.Node(2))
	f.waitUntil("balance", f.IsBalanced)
	f.commitToAllShards()
}

func TestRemovalIsNotConfirmedFromStaleMemberList(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	f.blockLinks(func(_, to core.NodeID) bool { return to == 5 })
	isAdded, isRemoved := false, false
	added := f.addMember(f.Node(1), func() { isAdded = true })
	f.waitUntil("the addition", func() bool { return isAdded })
	f.removeMember(f.Node(5), added, func() { isRemoved = true })
	f.RunFor(blockedTime)
	require.False(t, isRemoved)
	f.GetLink = nil
	f.waitUntil("the removal", func() bool { return isRemoved })
	require.Len(t, f.Node(1).Core.ListMembers(), 5)
}

func TestDeletedReplicaRemembersItsRemovalAcrossRestart(t *testing.T) {
	f := newLoadedFixture(t, 1, 4, 1)
	removed := f.Node(4)
	f.changeMembership(removed, func() *core.MembershipChange { return removed.Core.RemoveMember(4) }, func() {})
	f.waitUntil("the deletion", removed.Image.GetLog(0).IsEmpty)
	f.RunFor(time.Second)
	crashNodes(f.Nodes)
	removed.Start()
	require.ElementsMatch(t, []core.NodeID{1, 2, 3}, removed.Core.GetStatus().Shards[0].Voters)
}

func TestNodePublishesItsOwnAddressAndMetadata(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 1)
	node := f.Node(2)
	node.Crash()
	node.Address, node.Metadata = "moved", []byte("wss://moved")
	node.Start()
	f.waitUntil("the new address", func() bool { return f.Node(3).Core.ListMembers()[1].Address == "moved" })
	require.Equal(t, node.Member, f.Node(3).Core.ListMembers()[1])
}

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	single, triple := newLoadedFixture(t, 1, 1, 1).Node(1).Core, newLoadedFixture(t, 1, 3, 1).Node(1).Core
	for cause, change := range map[string]*core.MembershipChange{
		"cannot grow":  single.AddMember(core.Member{ID: 2, Address: "a"}),
		"must remain":  triple.RemoveMember(3),
		"is in use":    triple.AddMember(core.Member{ID: 2, Address: "a"}),
		"node ID is 0": triple.AddMember(core.Member{Address: "a"}),
		"no address":   triple.AddMember(core.Member{ID: 4}),
		"exceeds": triple.AddMember(core.Member{
			ID: 4, Address: "a", Metadata: make([]byte, core.MaxMetadataBytes+1),
		}),
	} {
		_, err := change.Advance()
		require.ErrorIs(t, err, core.ErrInvalidMembership)
		require.ErrorContains(t, err, cause)
	}
}

// The addition takes replicas from the second dead node, which the removal then assigns to it again.
func TestReplacementCompletesWhileASecondNodeIsDead(t *testing.T) {
	for _, nodeCount := range []int{5, 7} {
		for _, deadCount := range []int{1, 2} {
			f := newLoadedFixture(t, 1, nodeCount, 2*nodeCount)
			f.startWorkload(20 * time.Millisecond)
			crashNodes(f.Nodes[:deadCount])
			f.addMember(f.Node(3), func() {})
			f.RunFor(3 * time.Second)
			isRemoved := false
			f.removeMember(f.Node(3), f.Node(2), func() { isRemoved = true })
			f.waitUntil("the removal", func() bool { return isRemoved })
			f.Node(2).Crash()
			f.commitToAllShards()
			f.Node(1).Start()
			f.waitUntil("balance", f.IsBalanced)
		}
	}
}

func TestRemovalThatWaitsForAMistypedMemberCanBeUndone(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 1)
	operator, mistyped := f.Node(1), f.AddNode()
	f.completeChange(operator, func() *core.MembershipChange { return operator.Core.AddMember(mistyped.Member) })
	operator.Execute(func() {
		_, err := operator.Core.RemoveMember(3).Advance()
		require.NoError(t, err)
	})
	f.RunFor(blockedTime)
	f.commitToAllShards()
	_, err := operator.Core.RemoveMember(mistyped.ID).Advance()
	require.ErrorContains(t, err, "node 3 is being removed too, and adding it again cancels that")

	f.completeChange(operator, func() *core.MembershipChange { return operator.Core.AddMember(f.Node(3).Member) })
	f.completeChange(operator, func() *core.MembershipChange { return operator.Core.RemoveMember(mistyped.ID) })
	f.waitUntil("balance", f.IsBalanced)
	require.Len(t, operator.Core.ListMembers(), 3)
}
