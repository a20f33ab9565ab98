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

// Nodes 1, 2 and the replacement of node 5 commit a command. Nodes 3 and 4 lack it, and so does the replaced process.
func TestReplacedProcessFormsNoMajorityWithLaggingReplicas(t *testing.T) {
	t.Parallel()
	for variant := range uint64(16) {
		missesReplacement, restartsOthers := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprintf("seed=%d missed=%t restarted=%t", variant, missesReplacement, restartsOthers), func(t *testing.T) {
			f := newLoadedFixture(t, variant, 5, 1)
			f.RunFor(time.Second)
			resumeReplaced := f.detachProcess(f.Node(5))
			if missesReplacement {
				f.isolateNodes(3)
			}
			restartFromBackup(f.Node(5), nil)
			f.waitUntil("the replacement", f.Node(5).Core.IsReady)
			if restartsOthers {
				restartFromBackup(f.Node(4), f.Node(4).Records)
				f.waitUntil("the restart", f.Node(4).Core.IsReady)
			}
			f.isolateNodes(3, 4)
			f.commitRepeatedly(1)
			f.Node(5).Crash()
			f.isolateNodes(1, 2)
			resumeReplaced()
			isLeading := func(node *replicationsim.Node) bool { return node.Core.GetStatus().Shards[0].Role == core.RoleLeader }
			require.False(t, f.RunUntil(blockedTime, func() bool { return slices.ContainsFunc(f.Nodes[2:], isLeading) }),
				"a leader lacks a commit")
			f.GetLink = nil
			f.requireEqualReplicas()
		})
	}
}

// Two processes of node 5 run in turns, so that each is interrupted at any point of the other's restart protocol.
func TestAlternatingProcessesWithOneIDLoseNoCommit(t *testing.T) {
	t.Parallel()
	for offset := range *seedCount / 2 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newLoadedFixture(t, seed, 5, 1)
			f.startWorkload(15 * time.Millisecond)
			resumeOther := f.detachProcess(f.Node(5))
			restartFromBackup(f.Node(5), nil)
			for range 40 {
				f.RunFor(f.DrawDuration([]time.Duration{30 * time.Millisecond, time.Second}[f.Random.IntN(2)]))
				switch f.Random.IntN(4) {
				case 0:
					f.GetLink = nil
				case 1:
					f.isolateNodes(core.NodeID(1+f.Random.IntN(4)), core.NodeID(1+f.Random.IntN(4)))
				default:
					resume := resumeOther
					resumeOther = f.detachProcess(f.Node(5))
					resume()
				}
			}
			f.GetLink = nil
			f.waitUntil("balance", f.IsBalanced)
			f.commitToAllShards()
		})
	}
}

// detachProcess is [replicationsim.Node.Detach] in a cluster of one shard.
func (f *fixture) detachProcess(node *replicationsim.Node) (resume func()) {
	key := replicaKey{node: node.ID}
	machine, resumeProcess := f.machines[key], node.Detach()
	return func() {
		f.machines[key] = machine
		resumeProcess()
	}
}
