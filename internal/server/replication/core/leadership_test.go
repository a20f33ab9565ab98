package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/replication/core"
)

func (f *fixture) requireAppliedEverywhere() {
	for _, node := range f.Nodes {
		require.Len(f.t, f.shards[0].digests, int(f.machines[replicaKey{node.ID, 0}].state.Count), "node %d", node.ID)
	}
}

func TestRoundCostsTwoPacketsForEachFollower(t *testing.T) {
	const roundCount, followerCount, interval = 20, 4, 200 * time.Millisecond
	f := newLoadedFixture(t, 1, followerCount+1, 1)
	packetCount := 0
	f.RunFor(time.Second)
	f.GetLink = func(core.NodeID, core.NodeID) replicationsim.Link {
		packetCount++
		return replicationsim.Link{Delay: time.Millisecond}
	}
	f.RunFor(roundCount * interval)
	idleCount := packetCount
	for range roundCount {
		f.propose(f.FindLeader(0), 0, func() {})
		f.RunFor(interval)
	}
	require.InDelta(t, 2*followerCount, float64(packetCount-2*idleCount)/roundCount, 1)
	f.requireAppliedEverywhere()
}

func TestFollowerThatMissedTheLastAppendCatchesUpWithoutAnother(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 1)
	f.RunFor(time.Second)
	leader, isCommitted := f.FindLeader(0), false
	f.GetLink = func(_, to core.NodeID) replicationsim.Link {
		if to == leader.ID%5+1 && !isCommitted {
			return replicationsim.Link{Loss: 1}
		}
		return replicationsim.HealthyLink
	}
	f.propose(leader, 0, func() { isCommitted = true })
	f.RunFor(200 * time.Millisecond)
	require.True(t, isCommitted)
	f.requireAppliedEverywhere()
}

func TestReadDoesNotWaitForASlowEarlierRound(t *testing.T) {
	const delay, readInterval, readCount = 400 * time.Millisecond, 300 * time.Millisecond, 10
	f := newLoadedFixture(t, 1, 3, 1)
	// A gradual rise causes no election.
	for current := time.Duration(0); current <= delay; current += core.TickInterval {
		f.GetLink = func(core.NodeID, core.NodeID) replicationsim.Link { return replicationsim.Link{Delay: current} }
		f.RunFor(100 * time.Millisecond)
	}
	leader := f.FindLeader(0)
	var durations []time.Duration
	for range readCount {
		startedAt := f.Now()
		leader.Execute(func() {
			require.NoError(t, leader.Core.ReadIndex(0, func(err error) {
				require.NoError(t, err)
				durations = append(durations, f.Now()-startedAt)
			}))
		})
		f.RunFor(readInterval)
	}
	f.RunFor(2 * delay)
	require.Len(t, durations, readCount)
	for _, duration := range durations {
		require.InDelta(t, (2 * delay).Seconds(), duration.Seconds(), 0.05)
	}
}
