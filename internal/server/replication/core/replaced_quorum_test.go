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

// forceStartWithReplacements replaces the last lostCount nodes under their IDs, and returns the lost machines.
// Their processes are killed if stopsLost is set, and otherwise paused for a minute.
func forceStartWithReplacements(t *testing.T, seed uint64, lostCount int, stopsLost bool) (*fixture, []*replicationsim.Node) {
	f, isForced := newWallClockFixture(t, seed)
	survivors, lost := f.Nodes[:5-lostCount], slices.Clone(f.Nodes[5-lostCount:])
	crashNodes(survivors)
	for _, node := range lost {
		if stopsLost {
			node.Kill()
		} else {
			node.Pause(time.Minute)
		}
		f.ReplaceNode(node)
	}
	lostHistories := f.cloneHistories()
	f.findLostHistory = func(node *replicationsim.Node, shard core.ShardID) *shardHistory {
		if slices.Contains(lost, node) {
			return &lostHistories[shard]
		}
		return nil
	}
	*isForced = true
	startNodes(f.Nodes)
	f.commitRepeatedly(1)
	*isForced = false
	return f, lost
}

// requireNoService checks for duration that no node of lost is ready or leads a shard.
func (f *fixture) requireNoService(lost []*replicationsim.Node, duration time.Duration) {
	f.t.Helper()
	isServing := func(node *replicationsim.Node) bool {
		status := node.Core.GetStatus()
		return status.Ready ||
			slices.ContainsFunc(status.Shards, func(shard core.ShardStatus) bool { return shard.Role == core.RoleLeader })
	}
	require.False(f.t, f.RunUntil(duration, func() bool { return slices.ContainsFunc(lost, isServing) }),
		"a lost node serves its history")
}

func TestReplacedQuorumThatReachesASurvivorServesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		lostCount, stopsLost := 3+int(seed%2), seed%3 != 0
		t.Run(fmt.Sprintf("seed=%d lost=%d stopped=%t", seed, lostCount, stopsLost), func(t *testing.T) {
			f, lost := forceStartWithReplacements(t, seed, lostCount, stopsLost)
			if stopsLost {
				startNodes(lost)
			} else {
				// The processes continue as the leaders that they were, until their next announcement is answered.
				f.RunFor(time.Minute)
			}
			electionCount := f.countElections()
			f.requireNoService(lost, blockedTime)
			require.Equal(t, electionCount, f.countElections())
			crashNodes(lost)
			f.requireEqualReplicas()
		})
	}
}

func TestReplacedQuorumThatWasToldDoesNotResumeAlone(t *testing.T) {
	f, lost := forceStartWithReplacements(t, 1, 3, true)
	startNodes(lost)
	f.RunFor(time.Second)
	crashNodes(f.Nodes)
	for _, node := range lost {
		node.Kill()
	}
	startNodes(lost)
	f.requireNoService(lost, blockedTime)
}
