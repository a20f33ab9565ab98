package registry_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
)

var _ core.SnapshotPreparer = (*registry.Registry)(nil)

func TestPreparationChangesNoSnapshot(t *testing.T) {
	for seed := range byte(50) {
		c := &chooser{make([]byte, 1024)}
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(c.remaining)
		plain, prepared := newJoiningFixture(t), newJoiningFixture(t)
		prepared.SetManualPacking(seed%2 == 0)
		initial := plain.takeSnapshot()
		for timeMs := int64(0); len(c.remaining) > 0; timeMs += 3000 {
			require.True(t, prepared.PrepareSnapshot())
			command := c.chooseShardCommand()
			if c.chooseBelow(3) > 0 {
				command = c.chooseCommand(plain)
			}
			command.TimeMs = timeMs
			require.Equal(t, plain.applyCommand(command), prepared.applyCommand(command))
			require.Equal(t, plain.takeSnapshot(), prepared.takeSnapshot())
		}
		prepared.PrepareSnapshot()
		require.NoError(t, prepared.Restore(initial))
		require.Equal(t, initial, prepared.takeSnapshot())
	}
}

// newLargeShard returns a leader's replica with one shard of 400,000 sessions in 96. A quarter have eight files.
func newLargeShard(t testing.TB) fixture {
	f, snapshot := newFixture(t), &registry.Snapshot{FormatVersion: registry.FormatVersion}
	plain := f.getSession().CloneVT()
	for id := range uint64(8) {
		f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(id+1)))
	}
	for index := range 400_000 / 96 {
		session := []*registry.Session{f.getSession(), plain, plain, plain}[index%4].CloneVT()
		session.Id = fmt.Sprint("session-", index)
		snapshot.Sessions = append(snapshot.Sessions, session)
	}
	encoded, err := snapshot.MarshalVT()
	require.NoError(t, err)
	f.SetManualPacking(true)
	require.NoError(t, f.Restore(encoded))
	return f
}

func TestPreparedSnapshotEncodesNoSession(t *testing.T) {
	f, sliceCount := newLargeShard(t), 1
	expected := f.takeSnapshot()
	for !f.PrepareSnapshot() {
		sliceCount++
	}
	require.Greater(t, sliceCount, 5)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	actual := f.takeSnapshot()
	runtime.ReadMemStats(&after)
	require.Equal(t, expected, actual)
	require.Less(t, int(after.Mallocs-before.Mallocs), len(f.ListSessionIDs())/2)
}

// BenchmarkLeaderSnapshot reports the duration of the call that no commit can interrupt.
func BenchmarkLeaderSnapshot(b *testing.B) {
	for _, isPrepared := range []bool{false, true} {
		b.Run(fmt.Sprint("prepared=", isPrepared), func(b *testing.B) {
			f := newLargeShard(b)
			var total time.Duration
			for b.Loop() {
				for isDone := !isPrepared; !isDone; {
					isDone = f.PrepareSnapshot()
				}
				start := time.Now()
				f.takeSnapshot()
				total += time.Since(start)
			}
			b.ReportMetric(total.Seconds()*1000/float64(b.N), "ms/snapshot")
		})
	}
}
