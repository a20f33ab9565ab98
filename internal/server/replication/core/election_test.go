package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/server/replication/core"
)

// separateSites puts odd and even nodes on two sites.
func (f *fixture) separateSites(roundTrip time.Duration) {
	f.GetLink = func(from, to core.NodeID) replicationsim.Link {
		if from%2 == to%2 {
			return replicationsim.HealthyLink
		}
		return replicationsim.Link{Delay: roundTrip / 2}
	}
}

// measureWriteGap returns the virtual time until shard 0 commits a new command.
func (f *fixture) measureWriteGap() time.Duration {
	start := f.Now()
	require.True(f.t, f.commitWithin(0, settleTimeout))
	return f.Now() - start
}

// dropInboundPackets keeps the conditions of all other links.
func (f *fixture) dropInboundPackets(node *replicationsim.Node) {
	getLink := f.GetLink
	f.GetLink = func(from, to core.NodeID) replicationsim.Link {
		if to == node.ID {
			return replicationsim.Link{Loss: 1}
		}
		return getLink(from, to)
	}
}

// newTwoSiteFixture returns a cluster at a random heartbeat phase. Its shard is idle for even seeds.
func newTwoSiteFixture(t *testing.T, seed uint64, roundTrip time.Duration) *fixture {
	f := newLoadedFixture(t, seed, 5, 1)
	f.separateSites(roundTrip)
	if seed%2 == 1 {
		f.startWorkload(5 * time.Millisecond)
	}
	f.RunFor(200*time.Millisecond + f.DrawDuration(100*time.Millisecond))
	return f
}

func TestWriteGapAfterLeaderLoss(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault func(*fixture)
		maxGap      time.Duration
	}{
		"power loss":     {func(f *fixture) { f.FindLeader(0).Crash() }, 400 * time.Millisecond},
		"cannot receive": {func(f *fixture) { f.dropInboundPackets(f.FindLeader(0)) }, 400 * time.Millisecond},
		"process exit":   {func(f *fixture) { f.FindLeader(0).Kill() }, 270 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			for _, roundTrip := range []time.Duration{
				2 * time.Millisecond, 39 * time.Millisecond, 40 * time.Millisecond,
			} {
				var gaps []time.Duration
				for seed := range max(*seedCount, 100) {
					f := newTwoSiteFixture(t, seed, roundTrip)
					test.injectFault(f)
					gaps = append(gaps, f.measureWriteGap())
				}
				p99 := percentile.Compute(gaps, 99)
				t.Logf(
					"round trip %v: median %v, p99 %v, maximum %v", roundTrip, percentile.Compute(gaps, 50), p99,
					slices.Max(gaps),
				)
				assert.LessOrEqual(t, p99, test.maxGap)
			}
		})
	}
}

func TestStalledLeaderKeepsLeadership(t *testing.T) {
	t.Parallel()
	for roundTrip, stall := range map[time.Duration]time.Duration{
		2 * time.Millisecond:  255 * time.Millisecond,
		40 * time.Millisecond: 165 * time.Millisecond,
	} {
		for seed := range uint64(100) {
			f := newTwoSiteFixture(t, seed, roundTrip)
			electionCount, reportedCount := f.countElections(), f.sumElectionCounters()
			f.FindLeader(0).Pause(stall)
			f.RunFor(time.Second)
			require.Equal(t, electionCount, f.countElections(), "round trip %v, seed %d", roundTrip, seed)
			require.Equal(t, reportedCount, f.sumElectionCounters())
		}
	}
}

// One of the nodes also leads the topology group, which is idle.
func TestStalledBusyNodeKeepsAllLeaderships(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		f := newLoadedFixture(t, seed, 5, 5)
		f.startWorkload(time.Millisecond)
		f.RunFor(50*time.Millisecond + f.DrawDuration(50*time.Millisecond))
		reportedCount := f.sumElectionCounters()
		f.Nodes[seed%5].Pause(290 * time.Millisecond)
		f.RunFor(400 * time.Millisecond)
		require.Equal(t, reportedCount, f.sumElectionCounters(), "seed %d", seed)
	}
}

func (f *fixture) sumElectionCounters() (sum uint64) {
	for _, node := range f.Nodes {
		sum += node.Core.GetStatus().Elections
	}
	return sum
}

// A leader that fails while sending leaves its followers with logs of different lengths.
func TestFollowersWithUnequalLogsNeedOneElection(t *testing.T) {
	t.Parallel()
	for seed := range max(*seedCount, 100) {
		f := newTwoSiteFixture(t, 2*seed+1, 2*time.Millisecond)
		leader, reportedCount := f.FindLeader(0), f.sumElectionCounters()
		cutTimes := map[core.NodeID]time.Duration{}
		for _, node := range f.Nodes {
			cutTimes[node.ID] = f.Now() + f.DrawDuration(20*time.Millisecond)
		}
		f.blockLinks(func(from, to core.NodeID) bool { return from == leader.ID && f.Now() >= cutTimes[to] })
		f.RunFor(20 * time.Millisecond)
		require.LessOrEqual(t, f.measureWriteGap(), 380*time.Millisecond, "seed %d", seed)
		require.Equal(t, reportedCount+1, f.sumElectionCounters(), "seed %d", seed)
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
		"three followers stall for 250 ms": func(f *fixture) {
			for _, node := range f.Nodes[2:] {
				node.Pause(250 * time.Millisecond)
			}
		},
		"one follower stalls for 5 s": func(f *fixture) { f.Node(5).Pause(5 * time.Second) },
		"connections to one follower close": func(f *fixture) {
			f.blockLinks(func(from, to core.NodeID) bool { return from <= 2 && to == 5 })
			for _, node := range f.Nodes[:2] {
				f.Node(5).Execute(func() { f.Node(5).Core.ConnectionClosed(node.ID) })
			}
		},
		"follower that receives nothing": func(f *fixture) {
			f.blockLinks(func(_, to core.NodeID) bool { return to == 5 })
		},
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
func (f *fixture) starveNode(node *replicationsim.Node, maxPause time.Duration) {
	pause := f.DrawDuration(maxPause)
	node.Pause(pause)
	f.Schedule(
		pause+20*time.Millisecond,
		func() { f.starveNode(node, min(maxPause+10*time.Millisecond, 400*time.Millisecond)) },
	)
}

// The shard is idle, so only heartbeats reset the election timers of its followers.
func TestLeaderWithLateTicksKeepsLeadership(t *testing.T) {
	t.Parallel()
	for _, tickPeriod := range []time.Duration{
		25 * time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond, 150 * time.Millisecond,
	} {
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

func TestFollowersWithLateTicksKeepFailoverBudget(t *testing.T) {
	const tickPeriod = 15 * time.Millisecond
	f := newLoadedFixture(t, 1, 5, 1)
	var pauseNodes func()
	pauseNodes = func() {
		for _, node := range f.Nodes {
			node.Pause(tickPeriod)
		}
		f.Schedule(tickPeriod+time.Microsecond, pauseNodes)
	}
	pauseNodes()
	f.RunFor(time.Second)
	f.FindLeader(0).Crash()
	require.LessOrEqual(t, f.measureWriteGap(), 400*time.Millisecond)
}

func TestLeaderBehindOneWayPartitionIsReplaced(t *testing.T) {
	for name, isBlocked := range map[string]func(from, to core.NodeID) bool{
		"cannot send":    func(from, _ core.NodeID) bool { return from == 1 },
		"cannot receive": func(_, to core.NodeID) bool { return to == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLoadedFixture(t, 1, 5, 1)
			f.blockLinks(isBlocked)
			require.LessOrEqual(t, f.measureWriteGap(), 400*time.Millisecond)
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
	require.True(t, slow.Core.GetStatus().DiskSlow)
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
