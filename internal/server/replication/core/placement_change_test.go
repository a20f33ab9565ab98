package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

func TestChangedZonesApplyAfterARollingRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 9, 12)
	for _, node := range f.Nodes {
		node.Zone = ""
	}
	wipeNodes(f.Nodes)
	startNodes(f.Nodes)
	for _, getZone := range []func(int) int{func(index int) int { return index / 3 }, func(index int) int { return index % 3 }} {
		for index, node := range f.Nodes {
			f.waitUntil("readiness", f.IsReady)
			node.Zone = fmt.Sprint(getZone(index))
			node.Kill()
			node.Start()
		}
		f.RunFor(time.Second)
		f.waitUntil("balance", f.IsBalanced)
		for _, shard := range f.Node(1).Core.GetStatus().Shards {
			voterCounts := map[string]int{}
			for _, id := range shard.Voters {
				voterCounts[f.Node(id).Zone]++
				require.LessOrEqual(t, voterCounts[f.Node(id).Zone], 2, "shard %d", shard.Shard)
			}
		}
	}
}

func TestClusterBalancesWhileAMemberCannotLead(t *testing.T) {
	t.Parallel()
	for name, disable := range map[string]func(*core.Core, bool){
		"drained": (*core.Core).SetDraining, "without a relay": (*core.Core).SetImpaired,
	} {
		t.Run(name, func(t *testing.T) {
			f, isAdded := newLoadedFixture(t, 1, 5, 12), false
			f.Node(5).Execute(func() { disable(f.Node(5).Core, true) })
			f.RunFor(3 * time.Second)
			f.addMember(f.Node(1), func() { isAdded = true })
			f.waitUntil("balance", func() bool {
				return isAdded && f.Node(1).Core.GetStatus().Balanced && f.Node(5).Core.GetStatus().Balanced
			})
		})
	}
}

func TestRemovalsCompleteWhileARegionIsDown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newRegionFixture(t, seed, 12, 24)
		crashNodes(f.listNodes(2))
		for _, index := range f.Random.Perm(7)[:3] {
			isRemoved := false
			f.removeMember(f.Node(1), f.Nodes[1+index], func() { isRemoved = true })
			f.waitUntil(fmt.Sprint("the removal of node ", 2+index, " in seed ", seed), func() bool { return isRemoved })
		}
		f.commitToAllShards()
	}
}

func TestReplacedProcessIsIgnoredWhileItsSuccessorRuns(t *testing.T) {
	f, _ := newClockFixture(t)
	node, replaced := f.Node(5), f.Node(5).Core
	node.Address = "replacement"
	restartFromBackup(node, nil)
	f.waitUntil("balance", f.IsBalanced)
	for range 3 * time.Second / core.TickInterval {
		replaced.Tick(f.Now())
		output, err := replaced.Flush()
		require.NoError(t, err)
		for _, packet := range output.Packets {
			f.Transmit(node.ID, packet.To, func() { f.Node(packet.To).Core.Receive(node.ID, packet.Payload) })
		}
		f.RunFor(core.TickInterval)
		require.True(t, f.IsBalanced())
		require.Equal(t, "replacement", f.Node(1).Core.ListMembers()[4].Address)
	}
	require.False(t, slices.ContainsFunc(f.Nodes[:4], func(other *replicationsim.Node) bool {
		return !slices.Equal(other.Core.GetStatus().Duplicates, []core.NodeID{5})
	}), "the duplicate is not reported")
}

func TestReplacedMachineThatBootsLaterIsIgnored(t *testing.T) {
	f, _ := newClockFixture(t)
	node, oldDisk := f.Node(5), slices.Clone(f.Node(5).Records)
	oldMachine := *node
	node.Address = "replacement"
	restartFromBackup(node, nil)
	f.waitUntil("balance", f.IsBalanced)
	oldMachine.Records = nil
	restartFromBackup(&oldMachine, oldDisk)
	require.False(t, f.RunUntil(3*time.Second, func() bool { return !f.IsBalanced() }))
}
