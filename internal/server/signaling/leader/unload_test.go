package leader

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func (f *fixture) callShard(call *nodewire.Call) *nodewire.CallResult {
	call.Shard, f.callResult = uint32(sessionShard), nil
	f.leaders[f.leaderIDs[sessionShard]].HandleMessage(gatewayNode, &nodewire.LeaderMessage{Call: call})
	f.runTasks()
	return f.callResult
}

func TestEndedSessionIsServedTheSameOnceItIsPacked(t *testing.T) {
	f := newFixture(t, Policy{Retention: time.Minute})
	field, expert := f.joinSession()
	field.submitRequest(registrytest.NewChanges(registrytest.NewOffer(1)))
	expert.isSilent, field.isSilent = true, true
	ended := f.callShard(&nodewire.Call{Operation: nodewire.Operation_END_SESSION, SessionId: field.sessionID}).Session
	list := &nodewire.Call{Operation: nodewire.Operation_LIST_SESSIONS, Query: &nodewire.ListQuery{Limit: 10}}
	listed, stats := f.callShard(list).Summaries, f.leaders[1].GetStats()
	require.Len(t, listed, 1)

	f.advanceTime(2 * unloadDelay)
	require.Empty(t, f.leaders[1].replicas[sessionShard].led.sessions)
	require.Equal(t, listed, f.callShard(list).Summaries)
	require.Equal(t, stats.StatusCounts, f.leaders[1].GetStats().StatusCounts)
	require.Positive(t, stats.LargestShardSize)
	require.Zero(t, f.leaders[1].GetStats().LargestShardSize, "a packed session is within the allowance")
	require.Equal(t, wire.Result_STALE, field.getReply(field.beginStep(wire.Step_WAIT, 0)).Result)
	require.True(t, ended.State.EqualVT(f.inspectSession(field.sessionID).State))

	f.electLeader(sessionShard, 2)
	require.Equal(t, listed, f.callShard(list).Summaries)
	f.advanceTime(2 * time.Minute)
	require.Empty(t, f.callShard(list).Summaries)
	_, packedSize := f.leaders[2].replicas[sessionShard].registry.MeasurePackedSessions()
	require.Zero(t, packedSize)
}

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// BenchmarkEndedSessionMemory reports the mean over a leader and a follower.
func BenchmarkEndedSessionMemory(b *testing.B) {
	const sessionCount = 100_000
	for b.Loop() {
		f := newFixture(b, Policy{})
		led, before := f.leaders[1].replicas[sessionShard].led, measureLiveHeap()
		for index := range sessionCount {
			id := fmt.Sprintf("%026d", index)
			led.proposeCommand(&registry.Command{SessionId: id, Create: true}, func(registry.Result, error) {})
			f.callShard(&nodewire.Call{Operation: nodewire.Operation_END_SESSION, SessionId: id})
			if f.events = nil; index%100 == 0 {
				f.advanceTime(100 * time.Millisecond)
			}
		}
		f.advanceTime(2 * unloadDelay)
		b.ReportMetric(float64(measureLiveHeap()-before)/sessionCount/2, "B/session")
		_, packedSize := led.registry.MeasurePackedSessions()
		b.ReportMetric(float64(packedSize)/sessionCount, "encoded-B/session")
		runtime.KeepAlive(f)
	}
}
