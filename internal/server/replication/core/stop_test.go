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
	"github.com/galewright/galewright/internal/server/replication/schema"
)

// stopGracefully ends the processes of nodes as SIGTERM does. Their hosts keep running.
func (f *fixture) stopGracefully(nodes ...*replicationsim.Node) {
	isDone := map[core.NodeID]bool{}
	f.RunUntil(2*time.Second, func() bool {
		for _, node := range nodes {
			node.Execute(func() { isDone[node.ID] = node.Core.Stop() })
		}
		return !slices.ContainsFunc(nodes, func(node *replicationsim.Node) bool { return node.Core != nil && !isDone[node.ID] })
	})
	for _, node := range nodes {
		node.Kill()
	}
}

func TestThirdNodeRebootsWhileTwoAreDown(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	f.startWorkload(10 * time.Millisecond)
	crashNodes(f.Nodes[:2])
	for _, node := range slices.Concat(f.Nodes[2:], f.Nodes[2:]) {
		f.stopGracefully(node)
		node.Crash()
		f.RunFor(f.DrawDuration(blockedTime))
		node.Start()
		f.waitUntil("readiness", node.Core.IsReady)
		require.True(t, f.commitWithin(0, time.Second))
	}
}

func TestRegionRebootsWhileANodeOfAnotherIsDown(t *testing.T) {
	for _, stopsTogether := range []bool{false, true} {
		f := newRegionFixture(t, 1, 5, 1)
		f.Node(4).Crash()
		f.commitRepeatedly(1)
		region := f.listNodes(0)
		if !stopsTogether {
			f.stopGracefully(region[0])
		}
		f.stopGracefully(region...)
		crashNodes(region)
		startNodes(region)
		require.True(t, f.commitWithin(0, blockedTime))
	}
}

// Node 3 stops with the tokens of nodes 4 and 5, or of all nodes. A later process commits with nodes 1 and 2 alone.
func TestCopyOfAGracefullyStoppedDiskStartsOnlyOnce(t *testing.T) {
	t.Parallel()
	for variant := range 8 {
		hasAllTokens, reboots, reachesIssuer := variant&1 != 0, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprintf("all_tokens=%t reboots=%t reaches_issuer=%t", hasAllTokens, reboots, reachesIssuer), func(t *testing.T) {
			f := newLoadedFixture(t, 1, 5, 1)
			node := f.Node(3)
			if !hasAllTokens {
				f.isolateNodes(1, 2)
			}
			f.commitRepeatedly(1)
			f.stopGracefully(node)
			require.NotEmpty(t, f.loadStopTokens(node))
			backup := slices.Clone(node.Records)
			if reboots {
				node.Crash()
			}
			if f.isolateNodes(4, 5); reachesIssuer {
				f.isolateNodes(5)
			}
			node.Start()
			f.RunFor(blockedTime)
			f.isolateNodes(4, 5)
			hasCommitted := f.commitWithin(0, blockedTime)
			require.Equal(t, reachesIssuer || hasAllTokens && !reboots, hasCommitted)

			crashNodes(f.Nodes[:2])
			f.GetLink = nil
			restartFromBackup(node, backup)
			require.Equal(t, !hasCommitted && !hasAllTokens, f.commitWithin(0, blockedTime))
			startNodes(f.Nodes)
			f.requireEqualReplicas()
		})
	}
}

// A copy of the disk starts on another host, and commits with nodes 4 and 5. The first host still has its marker.
func TestStoppedProcessDoesNotResumeAfterItsCopyHasStarted(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 1)
	node := f.Node(3)
	f.isolateNodes(1, 2)
	f.commitRepeatedly(1)
	f.stopGracefully(node)
	firstHost := *node
	restartFromBackup(node, node.Records)
	f.commitRepeatedly(1)
	node.Crash()
	*node = firstHost
	f.isolateNodes(4, 5)
	node.Start()
	require.False(t, f.commitWithin(0, blockedTime))
	f.GetLink = nil
	f.requireEqualReplicas()
}

func (f *fixture) loadStopTokens(node *replicationsim.Node) []*schema.StopToken {
	disk, err := raftlog.Load(node.Records)
	require.NoError(f.t, err)
	return disk.GetLog(0).GetStopTokens()
}

// The injector's rollbacks use the disks of these stops.
func TestRandomGracefulStopsLoseNoCommit(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount / 4 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newLoadedFixture(t, seed, []int{5, 3, 5, 4, 7}[seed%5], 1)
			injector := newFaultInjector(f)
			f.startWorkload(15 * time.Millisecond)
			for range faultsPerRun / 2 {
				injector.injectFault()
				node := injector.drawNode()
				f.stopGracefully(node)
				injector.backups[node.ID] = [][]raftlog.Record{slices.Clone(node.Records)}
				if f.Random.IntN(2) == 0 {
					node.Crash()
				}
				if injector.injectFault(); slices.Contains(injector.active, node) {
					node.Start()
				}
				f.RunFor(f.DrawDuration(3 * time.Second))
			}
			injector.requireConvergence()
		})
	}
}
