package core_test

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/replication/raftlog"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 48, "number of seeds of TestRandomFaults")
)

const faultsPerRun = 50

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runRandomFaults(t, seed) })
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		require.Equal(t, runRandomFaults(t, seed), runRandomFaults(t, seed))
	}
	require.NotEqual(t, runRandomFaults(t, 1), runRandomFaults(t, 2))
}

// runRandomFaults injects faults from the bootstrap onward, requires the cluster to
// converge once they end, and returns the digest of the run.
func runRandomFaults(t *testing.T, seed uint64) uint32 {
	defer failOnPanic(t)
	nodeCounts := []int{3, 5, 4, 5, 7, 3}
	f := newFixture(t, seed, nodeCounts[seed%uint64(len(nodeCounts))], 2)
	injector := newFaultInjector(f)
	f.startWorkload(15 * time.Millisecond)
	maxGap := 100*time.Millisecond + f.DrawDuration(time.Second)
	changesMembersConstantly := f.Random.IntN(3) == 0
	for range faultsPerRun {
		f.RunFor(f.DrawDuration(maxGap))
		injector.injectFault()
		if changesMembersConstantly {
			injector.beginMembershipChange(injector.drawNode())
		}
	}
	injector.requireConvergence()
	return f.TraceDigest()
}

// failOnPanic must be deferred. It lets the remaining seeds run.
func failOnPanic(t *testing.T) {
	if cause := recover(); cause != nil {
		t.Fatalf("panic: %v\n%s", cause, debug.Stack())
	}
}

type faultInjector struct {
	*fixture
	// active holds the nodes that have not been removed.
	active  []*replicationsim.Node
	backups map[core.NodeID][][]raftlog.Record
	// damaged holds the nodes that have not been ready since their disk was empty or
	// rolled back. The protocol tolerates no loss of state on another node meanwhile.
	damaged              []*replicationsim.Node
	isChangingMembership bool
	// leaving is the node of the latest removal, or nil.
	leaving *replicationsim.Node
	// keepsDisks disables wipes and rollbacks, and keepsMembers membership changes.
	keepsDisks, keepsMembers bool
}

func newFaultInjector(f *fixture) *faultInjector {
	injector := &faultInjector{
		fixture: f,
		active:  slices.Clone(f.Nodes),
		damaged: slices.Clone(f.Nodes),
		backups: map[core.NodeID][][]raftlog.Record{},
	}
	f.adjustOptions = injector.addCurrentMember
	return injector
}

func (i *faultInjector) requireConvergence() {
	i.healAll()
	i.waitUntil("the membership change", func() bool { return !i.isChangingMembership })
	i.waitUntil("balance", i.IsBalanced)
	i.commitToAllShards()
}

// addCurrentMember updates the configuration of node 1 once all others in it may have been removed, as an empty disk requires.
func (i *faultInjector) addCurrentMember(options *core.Options) {
	staying := slices.DeleteFunc(slices.Clone(i.active), func(node *replicationsim.Node) bool { return node == i.leaving })
	// The nodes are in the order of their creation, so the second is an initial one unless none is left.
	if !slices.ContainsFunc(options.Members, func(member core.Member) bool { return member.ID == staying[1].ID }) {
		options.Members = append(options.Members, staying[1].Member)
	}
}

func (i *faultInjector) drawNode() *replicationsim.Node {
	return i.active[i.Random.IntN(len(i.active))]
}

func (i *faultInjector) injectFault() {
	node := i.drawNode()
	i.backups[node.ID] = append(i.backups[node.ID], slices.Clone(node.Records))
	i.updateDamaged()
	faults := []func(){
		node.Crash, node.Kill, node.CloseConnections,
		func() { i.restartNode(node) },
		func() { i.loseState(node) },
		func() { i.loseState(node) },
		func() { node.Pause(i.DrawDuration(time.Second)) },
		func() { node.SyncDelay = i.DrawDuration(400 * time.Millisecond) },
		func() { i.drainAndRestart(node) },
		func() { i.beginMembershipChange(node) },
		i.cutAllPower, i.degradeNetwork, i.degradeNetwork, i.partitionNetwork, i.healAll, i.healAll, i.healAll,
	}
	index := i.Random.IntN(len(faults))
	if *logNodes {
		i.newLogger().Info("fault injected", "index", index, "node", node.ID)
	}
	faults[index]()
}

func (i *faultInjector) updateDamaged() {
	i.damaged = slices.DeleteFunc(i.damaged, func(node *replicationsim.Node) bool {
		return !slices.Contains(i.active, node) || node.Core != nil && node.Core.IsReady()
	})
}

func (i *faultInjector) restartNode(node *replicationsim.Node) {
	node.Crash()
	node.Start()
}

func (i *faultInjector) drainAndRestart(node *replicationsim.Node) {
	node.Execute(func() { node.Core.Drain() })
	i.RunFor(i.DrawDuration(100 * time.Millisecond))
	if slices.Contains(i.active, node) {
		i.restartNode(node)
	}
}

func (i *faultInjector) loseState(node *replicationsim.Node) {
	if i.keepsDisks || len(i.damaged) > 1 {
		return
	}
	if len(i.damaged) == 0 {
		i.damaged = append(i.damaged, node)
	}
	node = i.damaged[0]
	images := append([][]raftlog.Record{nil}, i.backups[node.ID]...)
	restartFromBackup(node, images[i.Random.IntN(len(images))])
}

func (i *faultInjector) cutAllPower() {
	for _, node := range i.active {
		node.Crash()
		if i.Random.IntN(5) > 0 {
			node.Start()
		}
	}
}

// degradeNetwork draws each direction of each link separately.
func (i *faultInjector) degradeNetwork() {
	conditions := []replicationsim.Link{
		{Loss: 1},
		{Loss: 1},
		{Jitter: i.DrawDuration(50 * time.Millisecond), Loss: 0.3, Duplication: 0.2},
		{Jitter: i.DrawDuration(2 * time.Second), Duplication: 0.5},
	}
	degradedShare, links := i.Random.Float64(), map[[2]core.NodeID]replicationsim.Link{}
	i.GetLink = func(from, to core.NodeID) replicationsim.Link {
		key := [2]core.NodeID{from, to}
		if _, exists := links[key]; !exists {
			links[key] = replicationsim.HealthyLink
			if i.Random.Float64() < degradedShare {
				links[key] = conditions[i.Random.IntN(len(conditions))]
			}
		}
		return links[key]
	}
}

func (i *faultInjector) partitionNetwork() {
	sides := i.Random.Uint64()
	i.blockLinks(func(from, to core.NodeID) bool { return sides>>from&1 != sides>>to&1 })
}

func (i *faultInjector) healAll() {
	i.GetLink = nil
	for _, node := range i.active {
		node.SyncDelay = time.Millisecond
		node.Start()
	}
}

func (i *faultInjector) beginMembershipChange(node *replicationsim.Node) {
	if i.isChangingMembership || i.keepsMembers {
		return
	}
	i.isChangingMembership = true
	// Node 1 stays, because a wiped node needs one configured member to find the cluster.
	if len(i.active) > 3 && node.ID != 1 && i.Random.IntN(4) > 0 {
		i.leaving = node
		i.removeMember(i.Node(1), node, func() {
			i.active = slices.DeleteFunc(i.active, func(other *replicationsim.Node) bool { return other == node })
			i.isChangingMembership = false
		})
		return
	}
	i.active = append(i.active, i.addMember(i.Node(1), func() { i.isChangingMembership = false }))
}
