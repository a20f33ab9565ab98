package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// addMemberInRegion starts a node in region and returns once it is a member.
func (f *regionFixture) addMemberInRegion(operator *replicationsim.Node, region int) *replicationsim.Node {
	node := f.AddNode()
	// getRegion derives the region from the ID, so the IDs of other regions stay unused.
	for f.getRegion(node.ID) != region {
		node = f.AddNode()
	}
	node.Start()
	f.completeChange(operator, func() *core.MembershipChange { return operator.Core.AddMember(node.Member) })
	return node
}

// requireSafeVoters runs the cluster, and requires throughout that a commit of shard 0 needs diskCount disks and two regions.
func (f *regionFixture) requireSafeVoters(diskCount int) {
	f.t.Helper()
	f.RunUntil(2*substitutionTime, func() bool {
		if f.FindLeader(0) != nil {
			voters := f.listVoters()
			require.GreaterOrEqual(f.t, len(voters)/2+1, diskCount, "the majority of the voters %v is too small", voters)
			require.LessOrEqual(f.t, 2*f.countLargestRegion(voters), len(voters), "a region has a majority of the voters %v", voters)
		}
		return false
	})
}

func (f *regionFixture) countLargestRegion(ids []core.NodeID) (largest int) {
	counts := map[int]int{}
	for _, id := range ids {
		counts[f.getRegion(id)]++
		largest = max(largest, counts[f.getRegion(id)])
	}
	return largest
}

func (f *regionFixture) waitForVoters(expected ...core.NodeID) {
	f.t.Helper()
	f.waitUntil("the voter count", func() bool { return f.FindLeader(0) != nil && len(f.listVoters()) == len(expected) })
	require.ElementsMatch(f.t, expected, f.listVoters())
}

func TestNodeAddedDuringAnOutageGivesNoRegionAMajority(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, 1, 3, 1)
	f.Node(1).Crash()
	f.waitForVoters(2, 3)
	added := f.addMemberInRegion(f.Node(2), 1)
	f.requireSafeVoters(2)
	require.True(t, added.Core.IsReady(), "a learner that must not be promoted is not ready")
	f.Node(1).Start()
	f.requireSafeVoters(2)
	f.waitForVoters(1, 2, 3, added.ID)
}

// No sequence of single changes leads from 1+1 voters to 2+2 without 2+1, so that step waits until all four nodes work.
func TestVotersReachAPlacementOfTwoEqualRegions(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, 1, 3, 1)
	operator := f.Node(2)
	f.Node(1).Crash()
	f.waitForVoters(2, 3)
	first, second := f.addMemberInRegion(operator, 1), f.addMemberInRegion(operator, 2)
	f.requireSafeVoters(2)
	second.Crash()
	f.completeChange(operator, func() *core.MembershipChange { return operator.Core.RemoveMember(1) })
	f.requireSafeVoters(2)
	second.Start()
	f.waitForVoters(2, 3, first.ID, second.ID)
}

func TestRemovalAfterADemotionWaitsUntilItIsSafe(t *testing.T) {
	t.Parallel()
	for _, remedy := range []string{"the demoted node returns", "the demoted node is removed"} {
		t.Run(remedy, func(t *testing.T) {
			f, isRemoved := newRegionFixture(t, 1, 5, 1), false
			operator, demoted, leaving := f.Node(3), f.Node(1), f.Node(2)
			crashNodes(f.listNodes(0))
			f.RunFor(demotionTime)
			if f.listVoters()[0] == demoted.ID {
				demoted, leaving = leaving, demoted
			}
			require.ElementsMatch(t, []core.NodeID{leaving.ID, 3, 4, 5}, f.listVoters())
			f.removeMember(operator, leaving, func() { isRemoved = true })
			f.requireSafeVoters(3)
			require.False(t, isRemoved)
			f.commitToAllShards()
			if remedy == "the demoted node returns" {
				demoted.Start()
				f.requireSafeVoters(3)
			} else {
				f.removeMember(operator, demoted, func() {})
			}
			f.waitUntil("the removal", func() bool { return isRemoved })
		})
	}
}

// The voters are one node that is down, two of region 1 and one of region 2. Region 1 has the only spare node.
func TestReplacementOfALeavingVoterGivesNoRegionAMajority(t *testing.T) {
	t.Parallel()
	f, isRemoved := newRegionFixture(t, 1, 5, 1), false
	crashNodes(f.listNodes(0))
	f.RunFor(demotionTime)
	f.addMemberInRegion(f.Node(3), 1)
	f.removeMember(f.Node(3), f.Node(4), func() { isRemoved = true })
	f.requireSafeVoters(3)
	startNodes(f.listNodes(0)[:2])
	f.requireSafeVoters(3)
	require.True(t, isRemoved)
}

// Node 1 needs the previous voters 2 and 3 as witnesses, but node 2 is starting in its region. Those two need node 1's log.
func TestEmptyDiskRecoversFromAPowerLossDuringItsPromotion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 3, 1)
	wipeNodes(f.Nodes)
	startNode := func(node *replicationsim.Node) {
		f.adjustOptions = func(options *core.Options) { options.Region = regionNames[node.ID/3] }
		node.Start()
	}
	for _, node := range f.Nodes {
		startNode(node)
	}
	f.waitUntil("balance", f.IsBalanced)
	f.Node(1).Crash()
	f.waitUntil("the demotion", func() bool { return f.FindLeader(0) != nil && len(f.listVoters()) == 2 })
	f.RunFor(time.Second)
	startNode(f.Node(1))
	f.waitUntil("the promotion", func() bool { return f.FindLeader(0) != nil && len(f.listVoters()) == 3 })
	crashNodes(f.Nodes)
	wipeNodes(f.Nodes[:1])
	for _, node := range f.Nodes {
		startNode(node)
	}
	require.True(t, f.commitWithin(0, blockedTime), "the shard does not start")
}

// The four that remain need node 5 as a witness until the entry that clears the previous voters is committed.
func TestRemovedVoterWithAnEmptyDiskStaysAWitnessUntilItIsCleared(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, 1, 5, 1)
	removed := f.listNodes(2)[0]
	f.removeMember(f.Node(1), removed, func() {})
	f.waitUntil("the removal", func() bool { return f.FindLeader(0) != nil && len(f.listVoters()) == 4 })
	leader := f.FindLeader(0)
	f.blockLinks(func(_, to core.NodeID) bool { return to == leader.ID })
	f.RunFor(100 * time.Millisecond)
	crashNodes(f.Nodes)
	wipeNodes([]*replicationsim.Node{removed})
	f.GetLink = nil
	startNodes(f.Nodes)
	require.True(t, f.commitWithin(0, blockedTime), "the shard does not start")
}
