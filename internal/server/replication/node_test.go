package replication_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/replicationtest"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// textMachine appends each command to its text, unless the text contains it already.
type textMachine struct{ text string }

func (m *textMachine) Apply(command []byte) any {
	if !strings.Contains(m.text, string(command)) {
		m.text += string(command)
	}
	return m.text
}

func (m *textMachine) Snapshot() ([]byte, error) { return []byte(m.text), nil }

func (m *textMachine) Restore(snapshot []byte) error {
	m.text = string(snapshot)
	return nil
}

func configureText(config *replication.Config) {
	config.SnapshotBytes = 512
	config.NewStateMachine = func(replication.ShardID) replication.StateMachine { return &textMachine{} }
}

// appendText retries until the command commits, and returns the shard's text.
func appendText(t *testing.T, cluster *replicationtest.Cluster, shard replication.ShardID, command string) string {
	t.Helper()
	results := make(chan any, 1)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		leader := cluster.Node(cluster.WaitForLeader(shard))
		if leader.Propose(shard, []byte(command), func(result any, _ error) { results <- result }) != nil {
			continue
		}
		if text, isCommitted := (<-results).(string); isCommitted {
			return text
		}
	}
	t.Fatalf("shard %d did not commit %q", shard, command)
	return ""
}

func appendToAllShards(t *testing.T, cluster *replicationtest.Cluster, shardCount int, command, expected string) {
	t.Helper()
	for shard := range replication.ShardID(shardCount) {
		require.Equal(t, expected, appendText(t, cluster, shard, command))
	}
}

func TestClustersCommitAndSurviveFullRestart(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 5, 12} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			cluster := replicationtest.Start(t, nodeCount, configureText)
			appendToAllShards(t, cluster, 2*nodeCount, "a", "a")
			for id := range replication.NodeID(nodeCount) {
				cluster.StopNode(id + 1)
			}
			for id := range replication.NodeID(nodeCount) {
				cluster.StartNode(id + 1)
			}
			cluster.WaitUntilReady()
			appendToAllShards(t, cluster, 2*nodeCount, "b", "ab")
		})
	}
}

func TestDataSurvivesWipingEachDiskInTurn(t *testing.T) {
	cluster := replicationtest.Start(t, 3, configureText)
	appendToAllShards(t, cluster, 6, "a", "a")
	for id := range replication.NodeID(3) {
		cluster.StopNode(id + 1)
		cluster.WipeDisk(id + 1)
		cluster.StartNode(id + 1)
		cluster.WaitUntilReady()
	}
	appendToAllShards(t, cluster, 6, "b", "ab")
}

func TestDeadNodeIsReplaced(t *testing.T) {
	cluster := replicationtest.Start(t, 3, configureText)
	appendToAllShards(t, cluster, 6, "a", "a")
	cluster.StopNode(1)
	require.ErrorIs(t, cluster.Node(2).RemoveMember(t.Context(), 1), replication.ErrInvalidMembership)
	require.NoError(t, cluster.Node(2).AddMember(t.Context(), cluster.StartNewNode()))
	require.NoError(t, cluster.Node(2).RemoveMember(t.Context(), 1))
	cluster.WaitUntilBalanced()
	for _, shard := range cluster.Node(4).GetStatus().Shards {
		require.ElementsMatch(t, []replication.NodeID{2, 3, 4}, shard.Voters)
	}
	appendToAllShards(t, cluster, 6, "b", "ab")
}

func TestDrainHandsOverLeadership(t *testing.T) {
	cluster := replicationtest.Start(t, 3, configureText)
	cluster.WaitUntilBalanced()
	require.NoError(t, cluster.Node(1).Drain(t.Context()))
	for shard := range replication.ShardID(6) {
		require.NotEqual(t, replication.NodeID(1), cluster.WaitForLeader(shard))
	}
}

func TestRequestsAreRefusedWithCause(t *testing.T) {
	cluster := replicationtest.Start(t, 1, configureText)
	node := cluster.Node(1)
	outcome := make(chan error, 1)
	require.NoError(t, node.ReadIndex(0, func(err error) { outcome <- err }))
	require.NoError(t, <-outcome)
	require.ErrorIs(t, node.Propose(0, make([]byte, core.MaxCommandBytes+1), nil), replication.ErrCommandTooLarge)
	require.ErrorIs(t, node.Propose(2, nil, nil), replication.ErrNotLeader)
	require.NoError(t, node.Drain(t.Context()), "a single node has no successor to wait for")
	require.NoError(t, node.Err())
	cluster.StopNode(1)
	<-node.Done()
	require.ErrorIs(t, node.Err(), replication.ErrClosed)
	require.ErrorIs(t, node.Execute(func() {}), replication.ErrClosed)
	require.False(t, node.IsReady())
}

func TestCommitOvertakesABacklogOfTasks(t *testing.T) {
	cluster := replicationtest.Start(t, 1, configureText)
	appendText(t, cluster, 0, "a")
	const taskCount = 20_000
	var completedCount atomic.Int64
	var isCommitted atomic.Bool
	for range taskCount {
		require.NoError(t, cluster.Node(1).Execute(func() {
			if completedCount.Add(1); !isCommitted.Load() {
				time.Sleep(time.Millisecond)
			}
		}))
	}
	require.Equal(t, "ab", appendText(t, cluster, 0, "b"))
	require.Less(t, completedCount.Load(), int64(taskCount))
	isCommitted.Store(true)
	cluster.StopNode(1)
	require.EqualValues(t, taskCount, completedCount.Load())
}

func TestBlockedNodeGoroutineKeepsItsLeadershipForOneSecond(t *testing.T) {
	cluster := replicationtest.Start(t, 3, configureText)
	cluster.WaitUntilBalanced()
	leader := cluster.WaitForLeader(0)
	follower := cluster.Node(leader%3 + 1)
	blockedAt, unblock := make(chan time.Time, 1), make(chan struct{})
	defer close(unblock)
	require.NoError(t, cluster.Node(leader).Execute(func() {
		blockedAt <- time.Now()
		<-unblock
	}))
	start := <-blockedAt
	require.Eventually(t, func() bool { return follower.GetLeader(0) != leader }, time.Minute, time.Millisecond)
	require.Greater(t, time.Since(start), time.Second)
	require.Eventually(t, func() bool { return follower.GetLeader(0) != 0 }, time.Minute, time.Millisecond)
}
