package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newCongestedFixture returns a cluster whose leader has just been silent for lateHeartbeat.
func newCongestedFixture(t *testing.T, seed uint64, isLoaded bool, lateHeartbeat time.Duration) *fixture {
	f := newTwoSiteFixture(t, seed, 2*time.Millisecond)
	for _, node := range f.Nodes {
		node.Core.SetLoaded(isLoaded)
	}
	f.silenceLeader(lateHeartbeat)
	return f
}

func (f *fixture) silenceLeader(duration time.Duration) {
	getLink := f.GetLink
	f.isolateNodes(f.FindLeader(0).ID)
	f.RunFor(duration)
	f.GetLink = getLink
	f.RunFor(time.Second)
}

func TestLoadedClusterKeepsALeaderWhoseHeartbeatsAreLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		for _, isLoaded := range []bool{false, true} {
			f := newCongestedFixture(t, seed, isLoaded, 130*time.Millisecond)
			previousCount := f.countElections()
			f.silenceLeader(600 * time.Millisecond)
			require.Equal(t, isLoaded, f.countElections() == previousCount, "seed %d", seed)
		}
	}
}

func TestLoadSlowsAFailoverOnlyAfterLateHeartbeats(t *testing.T) {
	t.Parallel()
	for lateHeartbeat, maxGap := range map[time.Duration]time.Duration{0: 400 * time.Millisecond, 130 * time.Millisecond: 1600 * time.Millisecond} {
		for seed := range uint64(20) {
			f := newCongestedFixture(t, seed, true, lateHeartbeat)
			f.FindLeader(0).Crash()
			require.LessOrEqual(t, f.measureWriteGap(), maxGap, "seed %d", seed)
		}
	}
}

// Ticks that are 200 ms apart already advance the election timer at a fifth of its rate.
func TestCongestionDoesNotSlowTheFailoverOfStarvedNodesFurther(t *testing.T) {
	t.Parallel()
	measureFailover := func(seed uint64, isLoaded bool) time.Duration {
		f := newLoadedFixture(t, seed, 5, 1)
		for _, node := range f.Nodes {
			node.Core.SetLoaded(isLoaded)
			node.Pause(600 * time.Millisecond)
			f.throttleNode(node, 400*time.Millisecond)
		}
		hasLeader := func() bool { return f.FindLeader(0) != nil }
		f.RunFor(3 * time.Second)
		f.waitUntil("a leader", hasLeader)
		f.silenceLeader(4 * time.Second)
		f.waitUntil("a leader", hasLeader)
		f.FindLeader(0).Crash()
		crashedAt := f.Now()
		f.waitUntil("a successor", hasLeader)
		return f.Now() - crashedAt
	}
	for seed := range uint64(10) {
		require.Less(t, measureFailover(seed, true), 2*measureFailover(seed, false), "seed %d", seed)
	}
}

// Every tick of a starved node is a heartbeat, so eight of them can be shorter than the answer of a slower node.
func TestStarvedLeaderKeepsItsGroupWhileItsFollowersAreSlower(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newLoadedFixture(t, seed, 5, 1)
		leader, previousCount := f.FindLeader(0), f.countElections()
		leader.Pause(600 * time.Millisecond)
		f.throttleNode(leader, 100*time.Millisecond)
		for range 5 {
			for _, node := range f.Nodes {
				if node != leader {
					node.Pause(1200 * time.Millisecond)
				}
			}
			f.RunFor(1250 * time.Millisecond)
			require.Same(t, leader, f.FindLeader(0), "seed %d", seed)
		}
		require.Equal(t, previousCount, f.countElections(), "seed %d", seed)
	}
}
