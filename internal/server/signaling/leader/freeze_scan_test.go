package leader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func (f *fixture) newSummaryCall(minuteCount int) *nodewire.Call {
	return &nodewire.Call{
		Id: rand.Uint64(), Operation: nodewire.Operation_SUMMARIZE_FREEZES, FreezePeriod: nodewire.NewFreezePeriod(f.now, minuteCount),
	}
}

// summarizeFreezes expects a shard that is small enough for one slice.
func (f *fixture) summarizeFreezes(minuteCount int) *nodewire.FreezeSummary {
	return f.callShard(f.newSummaryCall(minuteCount)).Freezes
}

func findGroup(summary *nodewire.FreezeSummary, dimension nodewire.FreezeDimension) *nodewire.FreezeGroup {
	index := slices.IndexFunc(summary.Groups, func(group *nodewire.FreezeGroup) bool { return group.Dimension == dimension })
	if index < 0 {
		return nil
	}
	return summary.Groups[index]
}

func (f *fixture) getTotal(minuteCount int) *nodewire.FreezeGroup {
	return findGroup(f.summarizeFreezes(minuteCount), nodewire.FreezeDimension_TOTAL)
}

func (f *fixture) recordFreezes(expert *fakePeer, count int) {
	for range count {
		f.advanceTime(2 * time.Second)
		require.Equal(f.t, wire.Result_APPLIED, expert.reportFreezes(expert.newFreeze(time.Second)))
	}
}

func TestSumsOutlastLeadersUntilTheRetentionAndThenSaySo(t *testing.T) {
	f := newFixture(t, Policy{Retention: time.Minute})
	field, expert := f.joinSession()
	f.leaders[1].replicas[sessionShard].led.sessions[field.sessionID].placement.location = &sessionLocation{
		peers: [2]*nodewire.PeerLocation{{GatewayRegion: "asia"}},
	}
	f.recordFreezes(expert, 2)
	last := expert.listFreezes()[1]
	field.isSilent, expert.isSilent = true, true
	f.callShard(&nodewire.Call{Operation: nodewire.Operation_END_SESSION, SessionId: field.sessionID})
	f.advanceTime(2 * unloadDelay)
	f.electLeader(sessionShard, 2)
	summary := f.summarizeFreezes(60)
	require.Equal(t, &nodewire.FreezeGroup{Name: "asia", Count: 2, TotalMs: 2000, LongestMs: 1000, LongestSessionId: field.sessionID},
		findGroup(summary, nodewire.FreezeDimension_BY_REGION))
	require.Equal(t, wire.Status_ENDED, summary.Sessions[0].Status)
	require.Zero(t, summary.CompleteSinceMs)

	f.advanceTime(2 * time.Minute)
	f.electLeader(sessionShard, 1)
	summary = f.summarizeFreezes(60)
	require.Empty(t, summary.Groups)
	require.Equal(t, last.GetEndedAtMs(), summary.CompleteSinceMs)
}

func TestOpenFreezeCountsOnceBeforeAndAfterItsRecord(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	f.advanceTime(10 * time.Second)
	expert.sendMessage(&wire.ClientMessage{Report: &wire.Report{
		Epoch: 1, Status: wire.Status_RECOVERING, Reason: wire.Reason_VIDEO_STALLED, Picture: &wire.PictureReport{FrozenMs: 3000},
	}})
	total := f.getTotal(5)
	require.Equal(t, []uint64{1, 1, 3000}, []uint64{total.GetCount(), total.GetOpenCount(), total.GetTotalMs()})

	expert.report.Picture = &wire.PictureReport{}
	expert.sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.Result_APPLIED, expert.reportFreezes(expert.newFreeze(3*time.Second)))
	total = f.getTotal(5)
	require.Equal(t, []uint64{1, 0, 3000}, []uint64{total.GetCount(), total.GetOpenCount(), total.GetTotalMs()})
}

func TestSumsSayThatASessionHasExceededItsRecords(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	f.recordFreezes(expert, wire.MaxFreezeCount)
	require.Zero(t, f.summarizeFreezes(60).TruncatedSessionCount)
	f.recordFreezes(expert, 1)
	require.EqualValues(t, 1, f.summarizeFreezes(60).TruncatedSessionCount)
	require.Zero(t, f.summarizeFreezes(1).TruncatedSessionCount)
}

// shardLoad is the sessions of one shard. Those that have ended did so evenly over endedPeriod.
type shardLoad struct {
	liveCount, endedCount, freezeCount int
	endedPeriod, freezeDuration        time.Duration
}

// restoreLoad fills sessionShard with copies of one session, each at a site of its own.
func (f *fixture) restoreLoad(load shardLoad) {
	_, expert := f.joinSession()
	f.recordFreezes(expert, 1)
	template, snapshot := f.leaders[1].replicas[sessionShard].registry.GetSession(expert.sessionID), new(registry.Snapshot)
	record := expert.listFreezes()[0]
	record.DurationMs, record.RouteBefore = nodewire.ToMilliseconds(load.freezeDuration), &wire.FreezeRoute{RelayId: "relay-1"}
	for index := range load.liveCount + load.endedCount {
		copied, endedAt := template.CloneVT(), f.now
		copied.Id, copied.Field.Site = fmt.Sprint("copy-", index), fmt.Sprint("site-", index)
		if index < load.endedCount {
			copied.EndReason, copied.Placements, copied.Grant.Paths = wire.Reason_USER_LEFT, nil, nil
			endedAt = f.now.Add(-load.endedPeriod / time.Duration(load.endedCount) * time.Duration(index))
		}
		record.StartedAtMs = endedAt.Add(-load.freezeDuration).UnixMilli()
		encoded, err := record.MarshalVT()
		require.NoError(f.t, err)
		copied.Freezes.History, copied.Freezes.Count = slices.Repeat([][]byte{encoded}, load.freezeCount), uint64(load.freezeCount)
		copied.Freezes.Latest, copied.Freezes.LongestMs = record.CloneVT(), record.DurationMs
		snapshot.Sessions = append(snapshot.Sessions, copied)
	}
	snapshot.FormatVersion, f.peers = registry.FormatVersion, nil
	encoded, err := snapshot.MarshalVT()
	require.NoError(f.t, err)
	require.NoError(f.t, f.leaders[2].replicas[sessionShard].registry.Restore(encoded))
	f.electLeader(sessionShard, 2)
	for f.leaders[2].replicas[sessionShard].led.loader != nil {
		f.leaders[2].Tick()
	}
}

func TestLargeShardIsSummedInSlicesThatCallsShare(t *testing.T) {
	const sessionCount, freezeCount = 1000, 16
	f := newFixture(t, Policy{})
	f.restoreLoad(shardLoad{endedCount: sessionCount, freezeCount: freezeCount, endedPeriod: time.Minute, freezeDuration: time.Second})
	first := f.newSummaryCall(5)
	for _, call := range []*nodewire.Call{first, first, f.newSummaryCall(5)} {
		require.Nil(t, f.callShard(call))
	}
	require.Len(t, f.leaders[2].freezeScans.scans, 1)
	f.advanceTime(10 * TickInterval)
	require.EqualValues(t, sessionCount*freezeCount, findGroup(f.callResult.Freezes, nodewire.FreezeDimension_TOTAL).Count)
	require.NotNil(t, f.callShard(first), "a repetition gets the result at once")
	f.advanceTime(scanTimeout + TickInterval)
	require.Empty(t, f.leaders[2].freezeScans.scans)
}

// BenchmarkFreezeScan sums the last hour in one of 24 shards, of 40,000 live sessions and a day of 20-minute calls.
func BenchmarkFreezeScan(b *testing.B) {
	const liveCount, day = 40_000 / 24, 24 * time.Hour
	for name, load := range map[string]shardLoad{
		"3 short freezes each": {liveCount, 72 * liveCount, 3, day, 3 * time.Second},
		"64 long freezes each": {liveCount, 72 * liveCount, wire.MaxFreezeCount, day, time.Minute},
	} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, Policy{})
			f.restoreLoad(load)
			var longestSliceSum time.Duration
			sliceCount, scanner := 0, &f.leaders[2].freezeScans
			for b.Loop() {
				scanner.scans, scanner.usedWork = nil, scanWorkPerTick
				var longestSlice time.Duration
				for f.callShard(f.newSummaryCall(60)); scanner.scans[0].result == nil; sliceCount++ {
					start := time.Now()
					scanner.handleTick(f.now)
					longestSlice = max(longestSlice, time.Since(start))
				}
				longestSliceSum += longestSlice
				f.runTasks()
			}
			b.ReportMetric(longestSliceSum.Seconds()*1000/float64(b.N), "ms/longest-slice")
			b.ReportMetric(float64(sliceCount)/float64(b.N), "ticks/op")
		})
	}
}
