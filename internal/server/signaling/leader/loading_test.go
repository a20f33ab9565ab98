package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// joinDisconnectedSessions creates sessions with a relay path and without sockets.
func (f *fixture) joinDisconnectedSessions(count int) {
	for range count {
		field, expert := f.joinSession()
		field.socket.HandleClose()
		expert.socket.HandleClose()
		field.isSilent, expert.isSilent = true, true
	}
	f.runTasks()
}

func TestNewLeaderCommitsBeforeItHasLoadedAllSessions(t *testing.T) {
	const otherCount = 2*loadSliceLength + 1
	f := newFixture(t, Policy{Admission: admission.Config{RatePerSecond: 1e4}})
	_, expert := f.joinSession()
	f.joinDisconnectedSessions(otherCount)
	previousReservations := f.relays.reservations

	f.electLeader(sessionShard, 2)
	require.Len(t, f.leaders[2].replicas[sessionShard].led.sessions, loadSliceLength+1)
	require.Equal(t, wire.Result_APPLIED, expert.getReply(expert.beginStep(wire.Step_RELAY_FALLBACK, 2)).Result)
	require.Nil(t, f.callShard(&nodewire.Call{Operation: nodewire.Operation_COUNT_SESSIONS}), "a partial count")
	require.Len(t, f.relays.reservations, otherCount+1, "a partial list would close the other relay paths")
	require.True(t, previousReservations[expert.sessionID].Paths[0].Standby)

	f.advanceTime(2 * TickInterval)
	totalCount := 0
	for _, count := range f.callResult.StatusCounts {
		totalCount += int(count)
	}
	require.Equal(t, otherCount+1, totalCount)
	require.Len(t, f.relays.reservations, otherCount+1)
	require.False(t, f.relays.reservations[expert.sessionID].Paths[0].Standby)
}

// BenchmarkLeaderLoading reports the longest call in which a new leader loads one shard of 400,000 sessions in 96.
func BenchmarkLeaderLoading(b *testing.B) {
	const sessionCount = 400_000 / 96
	f := newFixture(b, Policy{})
	for range sessionCount {
		f.joinDisconnectedSessions(1)
		f.advanceTime(TickInterval)
	}
	var longestCallSum time.Duration
	for b.Loop() {
		start := time.Now()
		f.electLeader(sessionShard, 2)
		longestCall := time.Since(start)
		for led := f.leaders[2].replicas[sessionShard].led; led.loader != nil; {
			start = time.Now()
			f.leaders[2].Tick()
			longestCall = max(longestCall, time.Since(start))
		}
		longestCallSum += longestCall
	}
	b.ReportMetric(longestCallSum.Seconds()*1000/float64(b.N), "ms/longest-call")
}
