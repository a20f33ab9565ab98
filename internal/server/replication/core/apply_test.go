package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
)

const preparationSliceCount = 20

// preparingMachine needs preparationSliceCount calls before each snapshot.
type preparingMachine struct {
	*digestMachine
	sliceCount, snapshotCount int
	// initialCommandCount is the command count at the first of these calls.
	initialCommandCount uint32
}

func (m *preparingMachine) PrepareSnapshot() bool {
	if m.sliceCount++; m.sliceCount == 1 {
		m.initialCommandCount = m.state.Count
	}
	return m.sliceCount == preparationSliceCount
}

func (m *preparingMachine) Snapshot() ([]byte, error) {
	require.Equal(m.fixture.t, preparationSliceCount, m.sliceCount)
	require.Greater(m.fixture.t, m.state.Count, m.initialCommandCount, "no command was applied during the preparation")
	m.sliceCount, m.snapshotCount = 0, m.snapshotCount+1
	return m.digestMachine.Snapshot()
}

func TestCommandsAreAppliedWhileASnapshotIsPrepared(t *testing.T) {
	f := newLoadedFixture(t, 1, 3, 2)
	var machines []*preparingMachine
	f.adjustOptions = func(options *core.Options) {
		newDigestMachine := options.NewStateMachine
		options.NewStateMachine = func(shard core.ShardID) core.StateMachine {
			machines = append(machines, &preparingMachine{digestMachine: newDigestMachine(shard).(*digestMachine)})
			return machines[len(machines)-1]
		}
	}
	f.Node(1).Crash()
	f.Node(1).Start()
	f.waitUntil("balance", f.IsBalanced)
	f.startWorkload(10 * time.Millisecond)
	f.RunFor(10 * time.Second)
	require.Len(t, machines, 2)
	for _, machine := range machines {
		require.Greater(t, machine.snapshotCount, 10)
	}
}
