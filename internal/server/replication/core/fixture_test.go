package core_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"hash/crc32"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/server/replication/core"
)

var logNodes = flag.Bool("log-nodes", false, "print the log of every simulated node")

// settleTimeout is the virtual time in which a cluster without faults must converge.
const settleTimeout = time.Minute

// fixture is a simulated cluster that checks the safety invariants as it runs.
type fixture struct {
	*replicationsim.Cluster
	t        *testing.T
	shards   []shardHistory
	machines map[replicaKey]*digestMachine
	// findLostHistory, if set, returns the history to check in place of the one in shards, or nil.
	findLostHistory func(node *replicationsim.Node, shard core.ShardID) *shardHistory
	// adjustOptions, if set, is applied at every later start of a node.
	adjustOptions func(*core.Options)
	// mayStartBehind, if set, exempts a node from the check that a starting replica has every earlier commit.
	mayStartBehind func(node *replicationsim.Node) bool
	commandCount   uint64
}

// shardHistory records what any replica of one shard has done.
type shardHistory struct {
	// digests[i] is the state after command i.
	digests []uint32
	leaders map[uint64]core.NodeID
	// commitIndex is the highest log index that a replica reported as committed.
	commitIndex uint64
}

func newFixture(t *testing.T, seed uint64, nodeCount, shardCount int) *fixture {
	f := &fixture{t: t, shards: make([]shardHistory, shardCount), machines: map[replicaKey]*digestMachine{}}
	for shard := range f.shards {
		f.shards[shard].leaders = map[uint64]core.NodeID{}
	}
	config := replicationsim.Config{NodeCount: nodeCount, ShardCount: shardCount, Configure: f.configureNode}
	f.Cluster = replicationsim.NewCluster(virtualtime.NewScheduler(seed), config)
	return f
}

// newLoadedFixture returns a balanced cluster in which every shard holds data.
func newLoadedFixture(t *testing.T, seed uint64, nodeCount, shardCount int) *fixture {
	f := newFixture(t, seed, nodeCount, shardCount)
	f.waitUntil("balance", f.IsBalanced)
	f.commitToAllShards()
	return f
}

func (f *fixture) configureNode(node *replicationsim.Node, options *core.Options) {
	commitsAtStart := make([]uint64, len(f.shards))
	for shard := range f.shards {
		commitsAtStart[shard] = f.shards[shard].commitIndex
	}
	options.SnapshotBytes = 2048
	// The cluster does not exist yet at the first start of its nodes, whose disks are empty.
	var earliestResumption time.Duration
	if f.Cluster != nil {
		earliestResumption = f.Now() + 2*time.Second
	}
	options.NewStateMachine = func(shard core.ShardID) core.StateMachine {
		log, previous := node.Image.GetLog(uint32(shard)), f.machines[replicaKey{node.ID, shard}]
		// A replica that resumes the node's latest generation may lag, as a paused one does.
		isResumed := node.WasDiskCurrent && f.Now() >= earliestResumption &&
			previous != nil && previous.generation == log.GetStartedGeneration()
		isLost := f.getHistory(node, shard) != &f.shards[shard]
		isExempt := f.mayStartBehind != nil && f.mayStartBehind(node)
		f.checkInvariant(isResumed || isLost || isExempt || log.GetLastPosition().GetIndex() >= commitsAtStart[shard],
			"a replica started without an earlier commit", node, shard)
		machine := &digestMachine{fixture: f, node: node, shard: shard, generation: log.GetStartedGeneration()}
		f.machines[replicaKey{node.ID, shard}] = machine
		return machine
	}
	options.OnLeadership = func(shard core.ShardID, term uint64, isLeader bool) {
		if leaders := f.getHistory(node, shard).leaders; isLeader {
			f.checkInvariant(leaders[term] == 0, "a term has two leaders", node, shard)
			leaders[term] = node.ID
		}
	}
	if *logNodes {
		options.Logger = f.newLogger().With("node", node.ID)
	}
	if f.adjustOptions != nil {
		f.adjustOptions(options)
	}
}

func (f *fixture) getHistory(node *replicationsim.Node, shard core.ShardID) *shardHistory {
	if f.findLostHistory == nil {
		return &f.shards[shard]
	}
	return cmp.Or(f.findLostHistory(node, shard), &f.shards[shard])
}

func (f *fixture) newLogger() *slog.Logger {
	useVirtualTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, f.Now())
		}
		return attribute
	}
	return slog.New(
		slog.NewTextHandler(f.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useVirtualTime}),
	)
}

func (f *fixture) checkInvariant(holds bool, violation string, node *replicationsim.Node, shard core.ShardID) {
	if !holds {
		f.t.Fatalf("%s: node %d, shard %d, time %v", violation, node.ID, shard, f.Now())
	}
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	if f.RunUntil(settleTimeout, condition) {
		return
	}
	for _, node := range f.Nodes {
		if node.Core != nil {
			f.t.Logf("node %d: %+v", node.ID, node.Core.GetStatus())
		}
	}
	f.t.Fatalf("timed out waiting for %s", description)
}

// propose submits a new command at node and calls committed if it commits there.
func (f *fixture) propose(node *replicationsim.Node, shard core.ShardID, committed func()) {
	f.commandCount++
	command := binary.BigEndian.AppendUint64(nil, f.commandCount)
	node.Execute(func() {
		f.checkRefusal(node.Core.Propose(shard, command, func(result any, err error) {
			if err == nil {
				f.checkInvariant(result == string(command), "a proposal got another command's result", node, shard)
				committed()
			}
		}))
	})
}

// read checks that a read at node, if it succeeds, is linearizable.
func (f *fixture) read(node *replicationsim.Node, shard core.ShardID) {
	minimumCount := uint32(len(f.shards[shard].digests))
	node.Execute(func() {
		f.checkRefusal(node.Core.ReadIndex(shard, func(err error) {
			f.checkInvariant(
				err != nil || f.machines[replicaKey{node.ID, shard}].state.Count >= minimumCount, "a read is stale",
				node, shard,
			)
		}))
	})
}

func (f *fixture) checkRefusal(err error) {
	if err != nil {
		require.ErrorIs(f.t, err, core.ErrNotLeader)
	}
}

// commitWithin proposes at every leader of shard until one command commits or timeout passes.
func (f *fixture) commitWithin(shard core.ShardID, timeout time.Duration) bool {
	return f.commitAmong(func(*replicationsim.Node) bool { return true }, shard, timeout)
}

// commitAmong is commitWithin at the nodes that match.
func (f *fixture) commitAmong(matches func(*replicationsim.Node) bool, shard core.ShardID, timeout time.Duration) bool {
	isCommitted := false
	return f.RunUntil(timeout, func() bool {
		for _, node := range f.Nodes {
			if !isCommitted && matches(node) && node.Core != nil && node.Core.GetLeader(shard) == node.ID {
				f.propose(node, shard, func() { isCommitted = true })
			}
		}
		return isCommitted
	})
}

func (f *fixture) commitToAllShards() {
	f.t.Helper()
	for shard := range core.ShardID(len(f.shards)) {
		require.True(f.t, f.commitWithin(shard, settleTimeout), "shard %d commits nothing", shard)
	}
}

// startWorkload makes every leader, deposed ones included, write and read at the given mean interval.
func (f *fixture) startWorkload(interval time.Duration) {
	shard := core.ShardID(f.Random.IntN(len(f.shards)))
	for _, node := range f.Nodes {
		if node.Core == nil || node.Core.GetLeader(shard) != node.ID {
			continue
		}
		if f.Random.IntN(4) == 0 {
			f.read(node, shard)
		} else {
			f.propose(node, shard, func() {})
		}
	}
	f.Schedule(f.DrawDuration(2*interval), func() { f.startWorkload(interval) })
}

// addMember starts a new node and adds it through operator in the background.
func (f *fixture) addMember(operator *replicationsim.Node, completed func()) *replicationsim.Node {
	node := f.AddNode()
	node.Start()
	f.changeMembership(
		operator, func() *core.MembershipChange { return operator.Core.AddMember(node.Member) }, completed,
	)
	return node
}

// removeMember removes node through operator in the background, and then stops it.
func (f *fixture) removeMember(operator, node *replicationsim.Node, completed func()) {
	f.changeMembership(operator, func() *core.MembershipChange { return operator.Core.RemoveMember(node.ID) }, func() {
		node.Crash()
		completed()
	})
}

// changeMembership repeats a change until it completes, across refusals and restarts of operator.
func (f *fixture) changeMembership(
	operator *replicationsim.Node, newChange func() *core.MembershipChange, completed func(),
) {
	var process *core.Core
	var change *core.MembershipChange
	var poll func()
	isComplete := false
	poll = func() {
		if isComplete {
			completed()
			return
		}
		operator.Execute(func() {
			if process != operator.Core {
				process, change = operator.Core, newChange()
			}
			isComplete, _ = change.Advance()
		})
		f.Schedule(50*time.Millisecond, poll)
	}
	poll()
}

func (f *fixture) countElections() int {
	count := 0
	for _, history := range f.shards {
		count += len(history.leaders)
	}
	return count
}

// blockLinks drops all messages on the links that match.
func (f *fixture) blockLinks(matches func(from, to core.NodeID) bool) {
	f.GetLink = func(from, to core.NodeID) replicationsim.Link {
		if matches(from, to) {
			return replicationsim.Link{Loss: 1}
		}
		return replicationsim.HealthyLink
	}
}

// isolateNodes partitions the given nodes from all others.
func (f *fixture) isolateNodes(ids ...core.NodeID) {
	f.blockLinks(func(from, to core.NodeID) bool { return slices.Contains(ids, from) != slices.Contains(ids, to) })
}

type replicaKey struct {
	node  core.NodeID
	shard core.ShardID
}

// digestMachine chains a checksum over its commands. A lost, reordered or
// repeated command makes it differ from the shard's history.
type digestMachine struct {
	fixture *fixture
	node    *replicationsim.Node
	shard   core.ShardID
	state   struct{ Count, Digest uint32 }
	// generation is that of the replica.
	generation uint64
}

func (m *digestMachine) Apply(command []byte) any {
	history := m.fixture.getHistory(m.node, m.shard)
	m.state.Digest = crc32.Update(m.state.Digest, crc32.IEEETable, command)
	if int(m.state.Count) == len(history.digests) {
		history.digests = append(history.digests, m.state.Digest)
	}
	m.fixture.checkInvariant(history.digests[m.state.Count] == m.state.Digest, "replicas diverged", m.node, m.shard)
	m.state.Count++
	history.commitIndex = max(history.commitIndex, m.node.Image.GetLog(uint32(m.shard)).GetCommitIndex())
	return string(command)
}

func (m *digestMachine) Snapshot() ([]byte, error) {
	return binary.Append(nil, binary.BigEndian, m.state)
}

func (m *digestMachine) Restore(snapshot []byte) error {
	_, err := binary.Decode(snapshot, binary.BigEndian, &m.state)
	return err
}
