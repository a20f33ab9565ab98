package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
)

// Region a cannot tell its reboot from a rollback, after which node 4 may hold the only copy of a commit.
func TestRebootedRegionWaitsForANodeOfAnotherThatIsDown(t *testing.T) {
	f := newRegionFixture(t, 1, 5, 1)
	f.Node(4).Crash()
	f.commitRepeatedly(1)
	crashNodes(f.listNodes(0))
	startNodes(f.listNodes(0))
	require.False(t, f.commitWithin(0, 3*blockedTime))
	f.Node(4).Start()
	f.commitToAllShards()
}

// No leader has had the time to demote node 1 or 2, so either may hold a commit that node 3 has forgotten.
func TestThirdNodeWaitsIfItCrashedTogetherWithTwoOthers(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 1)
	crashNodes(f.Nodes[:3])
	f.Node(3).Start()
	require.False(t, f.commitWithin(0, 3*blockedTime))
	f.Node(1).Start()
	f.requireEqualReplicas()
}

func TestThirdProcessRestartsWhileTwoNodesAreDown(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	crashNodes(f.Nodes[:2])
	for _, node := range slices.Concat(f.Nodes[2:], f.Nodes[2:]) {
		node.Kill()
		node.Start()
		require.True(t, f.commitWithin(0, blockedTime))
	}
	startNodes(f.Nodes)
	f.requireEqualReplicas()
}

func TestProcessesOfARegionRestartWhileANodeOfAnotherIsDown(t *testing.T) {
	f := newRegionFixture(t, 1, 5, 1)
	f.Node(4).Crash()
	f.commitRepeatedly(1)
	for _, node := range f.listNodes(0) {
		node.Kill()
		node.Start()
	}
	require.True(t, f.commitWithin(0, blockedTime))
}

// Nodes 1 to 3 hold a commit. Node 3 then restarts without it, from an older copy or on the host that it had before.
func TestProcessWithAnOutdatedDiskDoesNotResume(t *testing.T) {
	for _, usesOtherHost := range []bool{false, true} {
		f := newLoadedFixture(t, 1, 5, 1)
		node := f.Node(3)
		f.RunFor(time.Second)
		backup, firstHost := slices.Clone(node.Records), *node
		if usesOtherHost {
			node.Kill()
			firstHost = *node
			restartFromBackup(node, backup)
			f.waitUntil("readiness", f.IsReady)
		}
		f.isolateNodes(4, 5)
		f.commitRepeatedly(1)
		crashNodes(f.Nodes[:2])
		if node.Kill(); usesOtherHost {
			*node = firstHost
		}
		node.Records, f.GetLink = backup, nil
		// The second process finds the disk as the first one left it.
		for range 2 {
			node.Start()
			require.False(t, f.commitWithin(0, blockedTime))
			require.Equal(t, core.RoleRestarting, node.Core.GetStatus().Shards[0].Role)
			node.Kill()
		}
		startNodes(f.Nodes)
		f.requireEqualReplicas()
	}
}

func TestRandomProcessRestartsLoseNoCommit(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount / 4 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newLoadedFixture(t, seed, []int{5, 3, 5, 7}[seed%4], 1)
			injector := newFaultInjector(f)
			f.startWorkload(15 * time.Millisecond)
			for range faultsPerRun / 2 {
				injector.injectFault()
				node := injector.drawNode()
				node.Kill()
				node.Start()
				f.RunFor(f.DrawDuration(4 * time.Second))
			}
			injector.requireConvergence()
		})
	}
}

func TestProcessResumesAfterAnInterruptedFence(t *testing.T) {
	interruptedCount := 0
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 20 * time.Millisecond {
		f := newLoadedFixture(t, 1, 5, 1)
		f.Node(1).Crash()
		f.commitRepeatedly(1)
		getTerm := func(id core.NodeID) uint64 { return f.Node(id).Image.GetLog(0).GetCurrentTerm() }
		term := getTerm(4)
		f.Node(3).Kill()
		f.Node(3).Start()
		f.Node(2).SyncDelay = 100 * time.Millisecond
		f.RunFor(delay)
		// Only the fence raises the term so soon, and node 3 restarts until the slow node 2 has answered it.
		if getTerm(4) > term && getTerm(5) > term && f.Node(3).Core.GetStatus().Shards[0].Role == core.RoleRestarting {
			interruptedCount++
		}
		f.Node(2).Crash()
		require.True(t, f.commitWithin(0, blockedTime), "node 2 stopped after %v", delay)
	}
	require.Positive(t, interruptedCount, "no crash of node 2 fell into the fence")
}
