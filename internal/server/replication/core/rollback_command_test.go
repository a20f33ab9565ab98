package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
)

const rollbackCommand = "rollback"

// rollbackObserver reports each command that its replica applies.
type rollbackObserver struct {
	core.StateMachine
	onApply func(isRollback bool)
}

func (o rollbackObserver) Apply(command []byte) any {
	o.onApply(string(command) == rollbackCommand)
	return o.StateMachine.Apply(command)
}

// Nodes 1 and 2 are forced while node 5 is down. Nodes 3 and 4 have no flag, and lead some shards.
func TestLeaderWithoutTheFlagCommitsTheRollbackCommandFirst(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newLoadedFixture(t, seed, 5, 5)
			f.RunFor(time.Second)
			crashNodes(f.Nodes)
			isForced, hasUnforcedMark, isMarked := false, false, map[core.ShardID]bool{}
			oldCounts := make([]int, len(f.shards))
			for shard, history := range f.shards {
				oldCounts[shard] = len(history.digests)
			}
			f.adjustOptions = func(options *core.Options) {
				newStateMachine := options.NewStateMachine
				options.AssumeDiskIntact = isForced
				options.NewRollbackCommand = func(core.ShardID) []byte {
					hasUnforcedMark = hasUnforcedMark || !options.AssumeDiskIntact
					return []byte(rollbackCommand)
				}
				options.NewStateMachine = func(shard core.ShardID) core.StateMachine {
					machine := newStateMachine(shard).(*digestMachine)
					return rollbackObserver{machine, func(isRollback bool) {
						if int(machine.state.Count) == oldCounts[shard] {
							require.True(t, isRollback, "the first new command of shard %d", shard)
							isMarked[shard] = true
						}
					}}
				}
			}
			startNodes(f.Nodes[2:4])
			isForced = true
			startNodes(f.Nodes[:2])
			f.startWorkload(time.Millisecond)
			f.commitToAllShards()
			require.Len(t, isMarked, len(f.shards))
			require.True(t, hasUnforcedMark, "no node without the flag has led a shard")
		})
	}
}
