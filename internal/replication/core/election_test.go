package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/replication/core"
	"github.com/galewright/galewright/internal/replication/simulation"
)

// separateSites puts odd and even nodes on two sites.
func (f *fixture) separateSites(roundTrip time.Duration) {
	f.GetLink = func(from, to core.NodeID) simulation.Link {
		if from%2 == to%2 {
			return simulation.HealthyLink
		}
		return simulation.Link{Delay: roundTrip / 2}
	}
}

// measureWriteGap returns the virtual time until shard 0 commits a new command.
func (f *fixture) measureWriteGap() time.Duration {
	start := f.Now()
	require.True(f.t, f.commitWithin(0, settleTimeout))
	return f.Now() - start
}

func TestWriteGapAfterLeaderLoss(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 40 * time.Millisecond} {
		var gaps []time.Duration
		for seed := range max(*seedCount, 100) {
			f := newLoadedFixture(t, seed, 5, 1)
			f.separateSites(roundTrip)
			f.startWorkload(5 * time.Millisecond)
			f.RunFor(200*time.Millisecond + f.DrawDuration(100*time.Millisecond))
			f.FindLeader(0).Crash()
			gaps = append(gaps, f.measureWriteGap())
		}
		slices.Sort(gaps)
		p99 := gaps[len(gaps)*99/100]
		t.Logf("round trip %v: median %v, p99 %v, maximum %v", roundTrip, gaps[len(gaps)/2], p99, slices.Max(gaps))
		require.LessOrEqual(t, p99, 400*time.Millisecond)
	}
}

func TestNoNeedlessElections(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(*fixture){
		"sites 40 ms apart": func(f *fixture) { f.separateSites(40 * time.Millisecond) },
		"all disks slow": func(f *fixture) {
			for _, node := range f.Nodes {
				node.SyncDelay = 500 * time.Millisecond
			}
		},
		"growing CPU starvation": func(f *fixture) {
			for _, node := range f.Nodes {
				f.starveNode(node, 50*time.Millisecond)
			}
		},
		"follower that receives nothing": func(f *fixture) { f.blockLinks(func(_, to core.NodeID) bool { return to == 5 }) },
		"follower cut off from leaders": func(f *fixture) {
			f.blockLinks(func(from, to core.NodeID) bool { return min(from, to) <= 2 && max(from, to) == 5 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLoadedFixture(t, 1, 5, 2)
			electionCount := f.countElections()
			f.startWorkload(10 * time.Millisecond)
			impair(f)
			f.RunFor(time.Minute)
			f.commitToAllShards()
			require.Equal(t, electionCount, f.countElections())
		})
	}
}

// starveNode pauses node repeatedly, for up to maxPause at first and up to 400 ms later.
func (f *fixture) starveNode(node *simulation.Node, maxPause time.Duration) {
	pause := f.DrawDuration(maxPause)
	node.Pause(pause)
	f.Schedule(pause+20*time.Millisecond, func() { f.starveNode(node, min(maxPause+10*time.Millisecond, 400*time.Millisecond)) })
}

// The shard is idle, so only heartbeats reset the election timers of its followers.
func TestLeaderWithLateTicksKeepsLeadership(t *testing.T) {
	t.Parallel()
	for _, tickPeriod := range []time.Duration{25 * time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(tickPeriod.String(), func(t *testing.T) {
			f := newLoadedFixture(t, 1, 5, 1)
			leader, electionCount := f.FindLeader(0), f.countElections()
			for end := f.Now() + time.Minute; f.Now() < end; {
				leader.Pause(tickPeriod)
				f.RunFor(tickPeriod + time.Microsecond)
			}
			f.commitToAllShards()
			require.Equal(t, electionCount, f.countElections())
		})
	}
}

func TestLeaderBehindOneWayPartitionIsReplaced(t *testing.T) {
	for name, isBlocked := range map[string]func(from, to core.NodeID) bool{
		"cannot send":    func(from, _ core.NodeID) bool { return from == 1 },
		"cannot receive": func(_, to core.NodeID) bool { return to == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLoadedFixture(t, 1, 5, 1)
			f.blockLinks(isBlocked)
			t.Log("write gap:", f.measureWriteGap())
			electionCount := f.countElections()
			f.RunFor(20 * time.Second)
			require.NotEqual(t, core.NodeID(1), f.FindLeader(0).ID)
			require.Equal(t, electionCount, f.countElections())
		})
	}
}

func TestElectionCompletesWhenEverySyncExceedsTheTimeout(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	for _, node := range f.Nodes {
		node.SyncDelay = time.Second
	}
	crashNodes(f.Nodes)
	startNodes(f.Nodes)
	f.commitToAllShards()
}

func TestLeaderWithSlowDiskKeepsCommittingAndHandsOver(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 1)
	f.startWorkload(10 * time.Millisecond)
	slow := f.FindLeader(0)
	slow.SyncDelay = 500 * time.Millisecond
	for end := f.Now() + 3*time.Second; f.Now() < end; {
		require.Less(t, f.measureWriteGap(), 50*time.Millisecond)
	}
	require.NotEqual(t, slow.ID, f.FindLeader(0).ID)
	require.True(t, slow.Core.Status().DiskSlow)
	slow.SyncDelay = time.Millisecond
	f.waitUntil("balance", f.IsBalanced)
}

func TestRollingRestartWaitsForNoElectionTimeout(t *testing.T) {
	f := newLoadedFixture(t, 1, 5, 2)
	var longestGap time.Duration
	commitUntil := func(condition func() bool) {
		f.waitUntil("the next step", func() bool {
			longestGap = max(longestGap, f.measureWriteGap())
			return condition()
		})
	}
	for _, node := range f.Nodes {
		commitUntil(node.Core.Drain)
		node.Crash()
		node.Start()
		commitUntil(f.IsReady)
	}
	t.Log("longest write gap:", longestGap)
	require.Less(t, longestGap, 50*time.Millisecond)
}

func TestStalledDiskRefusesProposalsAndLosesNone(t *testing.T) {
	f := newLoadedFixture(t, 1, 1, 1)
	node := f.Node(1)
	node.SyncDelay = time.Second
	pendingCount := 0
	var refusal error
	f.waitUntil("a refusal", func() bool {
		node.Execute(func() {
			refusal = node.Core.Propose(0, make([]byte, core.MaxCommandBytes), func(_ any, err error) {
				require.NoError(t, err)
				pendingCount--
			})
		})
		if refusal == nil {
			pendingCount++
		}
		require.Less(t, pendingCount, 20)
		return refusal != nil
	})
	require.ErrorIs(t, refusal, core.ErrOverloaded)
	f.waitUntil("all accepted proposals", func() bool { return pendingCount == 0 })
}
