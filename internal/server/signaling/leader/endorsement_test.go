package leader

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestBudgetHoldsThroughRandomFaults")
	seedCount = flag.Uint64("seeds", 4, "number of seeds of TestBudgetHoldsThroughRandomFaults")
)

const clusterNodeCount, clusterShardCount = 9, 9

// admissionCluster runs leaders on real replication cores. Every admitter always has a backlog, whatever the other nodes think.
type admissionCluster struct {
	*replicationsim.Cluster
	t         *testing.T
	rate      int
	leaders   map[core.NodeID]*Leader
	grantedAt []time.Duration
	// sides is the bit mask of the nodes on one side of a partition, and upgraded that of the nodes with format 5.
	sides, upgraded uint64
	requestCount    int
	// slowNode gets the messages of other leaders 5 s late, whereas its Raft groups work.
	slowNode core.NodeID
	// maxReadDelay is the greatest random delay of a confirmation's result.
	maxReadDelay time.Duration
}

// clusterNode is the log, network and clock of one node.
type clusterNode struct {
	*replicationsim.Node
	cluster *admissionCluster
}

func newAdmissionCluster(t *testing.T, seed uint64, rate int, upgraded uint64) *admissionCluster {
	c := &admissionCluster{t: t, rate: rate, leaders: map[core.NodeID]*Leader{}, upgraded: upgraded}
	c.Cluster = &replicationsim.Cluster{Scheduler: virtualtime.NewScheduler(seed)}
	c.Cluster = replicationsim.NewCluster(c.Scheduler, replicationsim.Config{
		NodeCount: clusterNodeCount, ShardCount: clusterShardCount, Configure: c.startLeader,
	})
	delay := []time.Duration{time.Millisecond, 40 * time.Millisecond}[seed%2]
	c.GetLink = func(from, to core.NodeID) replicationsim.Link {
		return replicationsim.Link{Delay: delay, Loss: float64((c.sides>>from ^ c.sides>>to) & 1)}
	}
	c.requireFullRate(10 * time.Second)
	return c
}

func (c *admissionCluster) startLeader(node *replicationsim.Node, options *core.Options) {
	host := clusterNode{node, c}
	l, err := New(Config{
		Policy:     Policy{Admission: admission.Config{RatePerSecond: float64(c.rate), OnGrant: c.recordGrant}},
		ShardCount: clusterShardCount, Log: host, Network: host, Clock: host, SharedClock: nodewire.NewSharedClock(host),
		Relays: newFakeRelays(), Random: rand.NewChaCha8([32]byte{}),
	})
	require.NoError(c.t, err)
	c.leaders[node.ID] = l
	options.NewStateMachine, options.OnLeadership, options.OnLeaderChange = l.NewStateMachine, l.HandleLeadership, l.HandleLeaderChange
	options.OnReelection = l.HandleReelection
	options.OnFormat, options.MaxFormatVersion = l.HandleFormat, uint32(endorsementFormat-1+c.upgraded>>node.ID&1)
	var runTick func()
	runTick = func() {
		for l.admitter != nil && l.admitter.queue.Len(admission.ClassJoin) < c.rate {
			c.requestCount++
			l.admitter.queue.Submit(admission.Request{SessionID: fmt.Sprint(c.requestCount), Class: admission.ClassJoin}, host.Now())
		}
		l.Tick()
		node.Schedule(TickInterval, runTick)
	}
	c.Schedule(0, func() {
		if c.leaders[node.ID] == l {
			node.Schedule(TickInterval, runTick)
		}
	})
}

func (c *admissionCluster) recordGrant(time.Time, int) {
	c.grantedAt = append(c.grantedAt, c.Now())
	require.LessOrEqual(c.t, c.countRecentGrants(), c.rate, "grants in the second before %v", c.Now())
}

func (c *admissionCluster) countRecentGrants() int {
	index, _ := slices.BinarySearch(c.grantedAt, c.Now()-time.Second+1)
	return len(c.grantedAt) - index
}

// requireFullRate returns the time until the start of a second in which nine tenths of the budget are granted.
func (c *admissionCluster) requireFullRate(timeout time.Duration) time.Duration {
	start := c.Now()
	c.RunFor(time.Second)
	require.True(c.t, c.RunUntil(timeout, func() bool { return c.countRecentGrants() >= c.rate*9/10 }), "admissions have stopped")
	return c.Now() - start - time.Second
}

// listAdmissionVoters returns the voters of the shard of an endorsed admitter, its leader first, or nil.
func (c *admissionCluster) listAdmissionVoters() []core.NodeID {
	for _, node := range c.Nodes {
		if a := c.leaders[node.ID].admitter; node.Core != nil && a != nil && a.endorsements.isEndorsed(clusterNode{node, c}.Now()) {
			others := slices.DeleteFunc(node.Core.GetStatus().Shards[a.shard.id].Voters, func(id core.NodeID) bool { return id == node.ID })
			return append([]core.NodeID{node.ID}, others...)
		}
	}
	return nil
}

func (c *admissionCluster) healAll() {
	c.sides = 0
	for _, node := range c.Nodes {
		node.Start()
	}
}

func (n clusterNode) Now() time.Time         { return time.Unix(1e9, 0).Add(n.cluster.Now()) }
func (n clusterNode) GetWallTime() time.Time { return n.Now() }

func (n clusterNode) Propose(shard core.ShardID, command []byte, done func(any, error)) error {
	return n.Core.Propose(shard, command, done)
}

func (n clusterNode) ReadIndex(shard core.ShardID, done func(error)) error {
	return n.Core.ReadIndex(shard, func(err error) {
		n.Schedule(n.cluster.maxReadDelay/5+n.cluster.DrawDuration(n.cluster.maxReadDelay*4/5+1), func() { done(err) })
	})
}

func (n clusterNode) Send(to mesh.NodeID, _ mesh.Channel, payload []byte) bool {
	message := new(nodewire.LeaderMessage)
	require.NoError(n.cluster.t, message.UnmarshalVT(payload))
	if message.AdmissionDecision == nil {
		send := func() { n.cluster.Transmit(n.ID, to, func() { n.cluster.leaders[to].HandleMessage(n.ID, message) }) }
		if to == n.cluster.slowNode && to != n.ID {
			n.cluster.Schedule(5*time.Second, send)
		} else {
			send()
		}
	}
	return true
}

const allNodes = ^uint64(0)

func TestAdmissionsContinueWithoutTheirShard(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		c := newAdmissionCluster(t, seed, admission.DefaultRatePerSecond, allNodes)
		for range 2 {
			require.True(t, c.RunUntil(time.Minute, c.IsBalanced))
			for _, id := range c.listAdmissionVoters()[:3] {
				c.Node(id).Crash()
			}
			t.Log("stopped for", c.requireFullRate(endorsementLease+2*time.Second))
			c.healAll()
			for range 5 {
				c.requireFullRate(time.Second)
			}
		}
	}
}

func TestAdmissionsLeaveALeaderThatRunsButHearsTheOthersLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		c := newAdmissionCluster(t, seed, 100, allNodes)
		for range 2 {
			c.slowNode = c.listAdmissionVoters()[0]
			c.RunFor(endorsementLease)
			t.Log("stopped for", c.requireFullRate(rotationTimeout+3*rotationInterval))
			for range 10 {
				c.requireFullRate(time.Second)
			}
		}
	}
}

func TestAdmissionsResumeAtOnceAfterALongOutageOfMostNodes(t *testing.T) {
	t.Parallel()
	c := newAdmissionCluster(t, 0, 100, allNodes)
	for _, node := range c.Nodes[:6] {
		node.Crash()
	}
	c.RunFor(20 * time.Second)
	c.healAll()
	t.Log("stopped for", c.requireFullRate(admitterTimeout+time.Second))
}

func TestAdmissionLeaderFailsOverWithoutWaitingForALease(t *testing.T) {
	t.Parallel()
	c := newAdmissionCluster(t, 0, admission.DefaultRatePerSecond, allNodes)
	c.Node(c.listAdmissionVoters()[0]).Crash()
	t.Log("stopped for", c.requireFullRate(500*time.Millisecond))
}

func TestAdmissionsKeepTheirRateWhileConfirmationsAreSlowAndUneven(t *testing.T) {
	t.Parallel()
	const seconds = 20
	c := newAdmissionCluster(t, 0, 100, allNodes)
	c.maxReadDelay = 1500 * time.Millisecond
	c.RunFor(5 * time.Second)
	previousCount := len(c.grantedAt)
	c.RunFor(seconds * time.Second)
	require.Greater(t, len(c.grantedAt)-previousCount, seconds*c.rate*9/10)

	c.maxReadDelay = 0
	c.RunFor(longLeaseTimeout + 2*time.Second)
	c.Node(c.listAdmissionVoters()[0]).Crash()
	c.requireFullRate(500 * time.Millisecond)
}

func TestSaturatedNodesPrepareTheLongLeaseAndKeepALateAdmitter(t *testing.T) {
	t.Parallel()
	c := newAdmissionCluster(t, 0, 100, allNodes)
	for _, leader := range c.leaders {
		leader.config.GetNodeDelay = func() time.Duration { return time.Second }
	}
	c.RunFor(time.Second)
	admitterID := c.listAdmissionVoters()[0]
	led := c.leaders[admitterID].admitter.shard
	require.True(t, led.registry.HasLongAdmissionLease())

	c.slowNode = admitterID
	c.RunFor(endorsementLease + admitterTimeout + time.Second)
	for _, leader := range c.leaders {
		require.Equal(t, led.id, leader.endorser.shard)
	}
	c.requireFullRate(rotationTimeout + 4*rotationInterval)
}

func TestReelectedAdmitterDoesNotWaitForItsOwnLongLease(t *testing.T) {
	t.Parallel()
	c := newAdmissionCluster(t, 0, 100, allNodes)
	for _, leader := range c.leaders {
		leader.config.GetNodeDelay = func() time.Duration { return longLeaseNodeDelay }
	}
	c.RunFor(endorsementLease)
	voters := c.listAdmissionVoters()
	leader := c.leaders[voters[0]]
	earlier := leader.admitter.shard
	require.True(t, earlier.registry.HasLongAdmissionLease())

	// The start of a voter makes the leader win another election.
	c.Node(voters[1]).Crash()
	c.Node(voters[1]).Start()
	require.True(t, c.RunUntil(10*time.Second, func() bool { return leader.admitter != nil && leader.admitter.shard != earlier }))
	c.requireFullRate(time.Second)
}

// The faults begin during a rolling upgrade. A partition often leaves the admission leader with a majority of its own shard.
func TestBudgetHoldsThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newAdmissionCluster(t, seed, []int{4, 100}[seed/2%2], allNodes&^(1<<1))
			c.Node(1).Crash()
			c.upgraded = allNodes
			c.Node(1).Start()
			c.RunFor(c.DrawDuration(300 * time.Millisecond))
			for range 12 {
				c.maxReadDelay = time.Duration(c.Random.Uint64N(4)/3) * time.Second
				c.slowNode = core.NodeID(c.Random.IntN(4 * clusterNodeCount))
				c.injectFault()
				c.RunFor(c.DrawDuration(2 * endorsementLease))
			}
			c.maxReadDelay, c.slowNode = 0, 0
			c.healAll()
			c.RunFor(2 * endorsementLease)
			c.requireFullRate(rotationInterval + endorsementLease)
		})
	}
}

func (c *admissionCluster) injectFault() {
	voters := c.listAdmissionVoters()
	if voters == nil || c.Random.IntN(4) == 0 {
		c.healAll()
		c.sides = c.Random.Uint64() * c.Random.Uint64N(2)
		return
	}
	faultIndex := c.Random.IntN(4)
	for _, id := range voters[:[]int{1, len(voters)/2 + 1}[min(c.Random.IntN(4), 1)]] {
		switch faultIndex {
		case 0:
			c.Node(id).Crash()
		case 1:
			c.Node(id).Pause(c.DrawDuration(2 * endorsementLease))
		default:
			c.sides |= 1 << id
		}
	}
}

func TestAdmissionsKeepTheirRateWhileConfirmationsTakeMostOfALease(t *testing.T) {
	t.Parallel()
	const seconds = 20
	c := newAdmissionCluster(t, 0, 100, allNodes)
	for _, leader := range c.leaders {
		leader.config.GetNodeDelay = func() time.Duration { return wire.MaxNodeDelay }
	}
	c.maxReadDelay = endorsementLease
	c.RunFor(5 * time.Second)
	previousCount := len(c.grantedAt)
	c.RunFor(seconds * time.Second)
	require.Greater(t, len(c.grantedAt)-previousCount, seconds*c.rate*9/10)
}

func TestAllShardsRenewTheirEndorsementsTogether(t *testing.T) {
	t.Parallel()
	c := newAdmissionCluster(t, 0, 100, allNodes)
	c.Nodes[0].Crash()
	c.RunFor(3 * time.Second)
	shardCount := 0
	for _, node := range c.Nodes[1:] {
		for led := range c.leaders[node.ID].iterateLedShards {
			shardCount++
			require.Zero(t, led.endorsement.renewAt.UnixNano()%int64(endorsementRenewalInterval))
		}
	}
	require.Equal(t, clusterShardCount, shardCount)
}
