package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/replication/placement"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

const outagesPerRun = 4

// TestRandomOutages mixes the faults of TestRandomFaults with outages that make shards change their voters.
func TestRandomOutages(t *testing.T) {
	t.Parallel()
	var total voterChanges
	for offset := range *seedCount {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runRandomOutages(t, seed, &total) })
	}
	t.Logf("%+v", total)
	require.GreaterOrEqual(t, total.demotionCount, int(*seedCount/2))
	require.GreaterOrEqual(t, total.substitutionCount, int(*seedCount/16))
}

// voterChanges counts the changes that the leaders of shard 0 have committed.
type voterChanges struct{ demotionCount, substitutionCount int }

type outageInjector struct {
	*faultInjector
	// regions is nil in a cluster without regions.
	regions         *regionFixture
	nodeDownTimeout time.Duration
	// voters are those of the latest leader of shard 0, and initialVoters those before any fault.
	voters, initialVoters []core.NodeID
	// minPlacementSize and allowsRegionalMajority describe the weakest placement of any member list so far.
	minPlacementSize       int
	allowsRegionalMajority bool
	// restoredRegion holds the nodes of the latest restoreRegion until all of them have been ready.
	restoredRegion []*replicationsim.Node
	total          *voterChanges
}

func runRandomOutages(t *testing.T, seed uint64, total *voterChanges) {
	defer failOnPanic(t)
	i := &outageInjector{total: total}
	nodeCount := []int{3, 5, 7, 9, 6}[seed%5]
	if seed%2 == 0 {
		i.regions = newRegionFixture(t, seed, nodeCount, 1)
		i.faultInjector = newFaultInjector(i.regions.fixture)
	} else {
		i.faultInjector = newFaultInjector(newLoadedFixture(t, seed, nodeCount, 1))
		i.startWorkload(30 * time.Millisecond)
	}
	i.keepsMembers = i.Random.IntN(4) > 0
	// A short timeout makes changes overlap with each other and with the other faults.
	i.nodeDownTimeout = 200*time.Millisecond + i.DrawDuration(400*time.Millisecond)
	i.adjustOptions = func(options *core.Options) {
		i.addCurrentMember(options)
		options.NodeDownTimeout = i.nodeDownTimeout
	}
	// The floor of a start tolerates one rolled-back witness. An intact replica that starts behind is only a lagging one.
	i.mayStartBehind = func(node *replicationsim.Node) bool {
		return len(i.restoredRegion) > 1 && !slices.Contains(i.restoredRegion, node)
	}
	i.initialVoters = i.Node(1).Core.GetStatus().Shards[0].Voters
	i.voters, i.minPlacementSize = i.initialVoters, len(i.initialVoters)
	crashNodes(i.Nodes)
	i.observeVoters()
	for range outagesPerRun {
		i.healAll()
		i.RunUntil(i.DrawDuration(4*time.Second), i.IsReady)
		i.injectOutage()
	}
	i.requireConvergence()
}

// observeVoters counts the changes of shard 0, and checks that none lets a commit use fewer disks or a single region.
func (i *outageInjector) observeVoters() {
	i.Schedule(20*time.Millisecond, i.observeVoters)
	i.updateVoterLimits()
	leader := i.FindLeader(0)
	if leader == nil {
		return
	}
	voters := leader.Core.GetStatus().Shards[0].Voters
	if i.regions != nil && !i.allowsRegionalMajority {
		i.checkInvariant(2*i.regions.countLargestRegion(voters) <= len(voters), "a region holds a majority", leader, 0)
	}
	i.checkInvariant(len(voters)/2 >= i.minPlacementSize/2, "a commit needs fewer disks", leader, 0)
	if i.keepsMembers {
		i.countVoterChanges(voters)
	}
	i.voters = voters
}

func (i *outageInjector) countVoterChanges(voters []core.NodeID) {
	if len(voters) < len(i.voters) && len(voters) < len(i.initialVoters) {
		i.total.demotionCount++
	}
	for _, id := range voters {
		if !slices.Contains(i.voters, id) && !slices.Contains(i.initialVoters, id) {
			i.total.substitutionCount++
		}
	}
}

// updateVoterLimits lowers the limits to what the requested members allow. It never raises
// them, because a leader may act on any earlier member list.
func (i *outageInjector) updateVoterLimits() {
	var staying []core.NodeID
	for _, node := range i.active {
		if node != i.leaving {
			staying = append(staying, node.ID)
		}
	}
	size := min(len(staying), placement.ReplicaCount)
	i.minPlacementSize = min(i.minPlacementSize, size)
	if i.regions == nil {
		return
	}
	counts, spreadSize := map[int]int{}, 0
	for _, id := range staying {
		if counts[i.regions.getRegion(id)]++; 2*counts[i.regions.getRegion(id)] <= size {
			spreadSize++
		}
	}
	// After a removal, a placement with half of its nodes in one region may be reachable only through a majority.
	hasHalf := i.leaving != nil && size%2 == 0 && 2*i.regions.countLargestRegion(staying) == size
	i.allowsRegionalMajority = i.allowsRegionalMajority || spreadSize < size || hasHalf
}

// injectOutage takes a minority of the voters away, and injects further faults before, during and after their demotion.
func (i *outageInjector) injectOutage() {
	i.takeBackups()
	lost := i.drawMinority()
	if i.Random.IntN(2) == 0 {
		i.isolateNodes(lost...)
	} else {
		for _, id := range lost {
			i.Node(id).Crash()
		}
	}
	if i.Random.IntN(4) == 0 {
		i.interruptDemotion(lost)
	} else {
		i.RunFor(i.nodeDownTimeout + i.DrawDuration([]time.Duration{100 * time.Millisecond, 3 * time.Second}[i.Random.IntN(2)]))
	}
	i.takeBackups()
	i.beginMembershipChangeInOutage()
	for range 4 {
		if i.updateDamaged(); len(i.damaged) == 0 {
			i.restoredRegion = nil
		}
		node := i.drawNode()
		faults := []func(){
			i.injectFault, i.injectFault, node.Crash, i.restoreRegion,
			func() {
				i.healAll()
				node.Crash()
				i.restoreRegion()
			},
			func() { i.loseState(node) },
			func() { i.isolateNodes(i.drawMinority()...) },
			func() {
				// The lost voters return as others leave, so old and new configurations compete for the node in between.
				i.isolateNodes(i.drawMinority()...)
				startNodes(i.active)
				i.loseState(node)
			},
		}
		faults[i.Random.IntN(len(faults))]()
		i.RunFor(i.DrawDuration(time.Second))
	}
}

// beginMembershipChangeInOutage changes the members while a voter is demoted, which injectFault rarely does.
func (i *outageInjector) beginMembershipChangeInOutage() {
	if !i.keepsMembers && i.Random.IntN(2) == 0 {
		i.beginMembershipChange(i.drawNode())
		i.RunFor(i.DrawDuration(4 * time.Second))
	}
}

// interruptDemotion cuts off the leader as it proposes a demotion, lets the lost voters commit with the
// others, and then rolls one of those back, so that the leader's uncommitted configuration is the best that it finds.
func (i *outageInjector) interruptDemotion(lost []core.NodeID) {
	i.RunFor(i.nodeDownTimeout - 50*time.Millisecond + i.DrawDuration(100*time.Millisecond))
	leader := i.FindLeader(0)
	if leader == nil {
		return
	}
	others := slices.DeleteFunc(slices.Clone(i.voters), func(id core.NodeID) bool { return id == leader.ID || slices.Contains(lost, id) })
	if len(others) == 0 {
		return
	}
	startNodes(i.active)
	i.isolateNodes(append(others[1:], leader.ID)...)
	i.RunFor(i.DrawDuration(2 * time.Second))
	i.isolateNodes(lost...)
	if i.updateDamaged(); slices.Contains(i.active, i.Node(others[0])) {
		i.loseState(i.Node(others[0]))
	}
	i.RunFor(i.DrawDuration(time.Second))
}

func (i *outageInjector) takeBackups() {
	for _, node := range i.active {
		i.backups[node.ID] = append(i.backups[node.ID], slices.Clone(node.Records))
	}
}

// drawMinority returns the nodes of a region, or the largest minority of the voters.
func (i *outageInjector) drawMinority() (ids []core.NodeID) {
	if i.regions != nil && i.Random.IntN(2) == 0 {
		for _, node := range i.regions.listNodes(i.Random.IntN(len(regionNames))) {
			ids = append(ids, node.ID)
		}
		return ids
	}
	for _, index := range i.Random.Perm(len(i.voters))[:len(i.voters)/2] {
		ids = append(ids, i.voters[index])
	}
	return ids
}

// restoreRegion rolls back or wipes all disks of a region at once. That is safe only while the region holds no
// majority, which the removal of a member could change.
func (i *outageInjector) restoreRegion() {
	if i.regions == nil || !i.keepsMembers || len(i.damaged) > 0 {
		return
	}
	i.damaged = i.regions.listNodes(i.Random.IntN(len(regionNames)))
	i.restoredRegion = slices.Clone(i.damaged)
	for _, node := range i.damaged {
		images := append([][]raftlog.Record{nil}, i.backups[node.ID]...)
		restartFromBackup(node, images[i.Random.IntN(len(images))])
	}
}

// A removed node holds an uncommitted entry of a later term than the configuration that clears it, which a still later leader commits.
func TestRemovedNodeWithAnUncommittedEntryOfALaterTermDropsItsReplica(t *testing.T) {
	t.Parallel()
	runRandomOutages(t, 3010122, new(voterChanges))
}
