package registry_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
)

// isIdle relies on GetSession returning a copy of an encoded session.
func (f fixture) isIdle() bool {
	first, second := f.getSession(), f.getSession()
	return first != second && !first.HasEnded()
}

func (c *chooser) chooseShardCommand() *registry.Command {
	sweep := &registry.Sweep{ElapsedMs: 1, IdleTimeoutMs: 12, RetentionMs: 1 << 40}
	switch c.chooseBelow(16) {
	case 0:
		return &registry.Command{MarkRollback: true}
	case 1, 2:
		sweep.ActiveSessionIds = []string{sessionID}
	}
	return &registry.Command{Sweep: sweep}
}

func TestFollowerWithIdleSessionsEqualsLeader(t *testing.T) {
	idleCount, expiredCount := 0, 0
	for seed := range byte(50) {
		c := &chooser{make([]byte, 1024)}
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(c.remaining)
		leader, follower := newJoiningFixture(t), newJoiningFixture(t)
		leader.SetManualPacking(true)
		for timeMs := int64(0); len(c.remaining) > 0; timeMs += 20_000 {
			command, wasIdle := c.chooseShardCommand(), follower.isIdle()
			if c.chooseBelow(3) == 0 {
				command = c.chooseCommand(leader)
			}
			command.TimeMs = timeMs
			result := leader.applyCommand(command)
			require.Equal(t, result, follower.applyCommand(command))
			require.Equal(t, leader.takeSnapshot(), follower.takeSnapshot())
			require.Equal(t, []string{sessionID}, follower.ListSessionIDs())
			require.True(t, follower.HasSession(sessionID))
			require.False(t, leader.isIdle())
			if wasIdle {
				idleCount, expiredCount = idleCount+1, expiredCount+len(result.SweptSessionIDs)
			}
		}
	}
	require.Greater(t, idleCount, 500)
	require.Positive(t, expiredCount)
}

func TestIdleSessionSharesTheMemoryOfTheLatestSnapshot(t *testing.T) {
	f := newFixture(t)
	for timeMs := range int64(3) {
		f.applyCommand(&registry.Command{TimeMs: 20_000 * timeMs, Sweep: &registry.Sweep{IdleTimeoutMs: 1}})
	}
	require.True(t, f.isIdle())
	f.takeSnapshot()
	snapshot := f.takeSnapshot()
	snapshot[bytes.Index(snapshot, []byte(sessionID))] = '#'
	require.Equal(t, "#"+sessionID[1:], f.getSession().Id)
}

func TestSessionWithManyFilesStaysDecoded(t *testing.T) {
	for fileCount, isIdle := range map[uint64]bool{1: true, 100: false} {
		f := newFixture(t)
		for id := range fileCount {
			f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(id+1)))
		}
		for timeMs := range int64(3) {
			f.applyCommand(&registry.Command{TimeMs: 20_000 * timeMs, Sweep: &registry.Sweep{IdleTimeoutMs: 1}})
		}
		require.Equal(t, isIdle, f.isIdle(), "%d files", fileCount)
	}
}

// BenchmarkFollowerSnapshot takes snapshots of 4,000 joined sessions, and reports their memory.
func BenchmarkFollowerSnapshot(b *testing.B) {
	const sessionCount = 4000
	state, snapshot := newFixture(b).getSession(), &registry.Snapshot{FormatVersion: registry.FormatVersion}
	for index := range sessionCount {
		snapshot.Sessions = append(snapshot.Sessions, state.CloneVT())
		snapshot.Sessions[index].Id = fmt.Sprint("session-", index)
	}
	encoded, err := snapshot.MarshalVT()
	require.NoError(b, err)
	for name, timeMs := range map[string]int64{"decoded": 0, "idle": 20_000} {
		b.Run(name, func(b *testing.B) {
			var before, after runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			f := fixture{registry.New(), b}
			require.NoError(b, f.Restore(encoded))
			for range 2 {
				f.applyCommand(&registry.Command{TimeMs: timeMs, Sweep: &registry.Sweep{IdleTimeoutMs: 1}})
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			for b.Loop() {
				f.takeSnapshot()
			}
			b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/sessionCount, "bytes/session")
		})
	}
}
