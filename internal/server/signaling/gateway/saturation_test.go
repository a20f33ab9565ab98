package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// runLoad ticks with load for duration, and returns the last result of RecordLoad.
func (f *fixture) runLoad(duration time.Duration, load Load) (isSaturated bool) {
	for range duration / TickInterval {
		f.now = f.now.Add(TickInterval)
		isSaturated = f.RecordLoad(load)
		f.Tick()
	}
	return isSaturated
}

func (p *fakePeer) fetchNodeDelay() time.Duration {
	p.sendMessage(&wire.ClientMessage{Ping: 1})
	return nodewire.ToDuration(p.getLastMessage().NodeDelayMs)
}

func TestSaturationFollowsTheLoadAndOutlastsIt(t *testing.T) {
	for name, load := range map[string]Load{"busy": {IsCPUBusy: true}, "waiting for a CPU": {InputDelay: saturatedDelay}} {
		f, _ := newLoadedFixture(t, nodewire.BusyPeerCount)
		require.False(t, f.runLoad(time.Second, Load{InputDelay: saturatedDelay / 2}), name)
		require.True(t, f.runLoad(delaySampleCount*TickInterval, load), name)
		require.True(t, f.runLoad(saturationHold/2, Load{}), name)
		require.False(t, f.runLoad(saturationHold, Load{}), name)
		require.False(t, f.GetStats().IsShedding, name)
	}
}

func TestPauseOrFewSocketsAreNoSaturation(t *testing.T) {
	f, p := newLoadedFixture(t, minSaturatedSocketCount)
	require.False(t, f.runLoad(2*TickInterval, Load{InputDelay: 5 * time.Second}))
	require.Zero(t, p.fetchNodeDelay())

	f, p = newLoadedFixture(t, minSaturatedSocketCount-1)
	require.False(t, f.runLoad(10*time.Second, Load{InputDelay: time.Second, IsCPUBusy: true}))
	require.Zero(t, p.fetchNodeDelay())
	require.False(t, f.GetStats().IsShedding)
}

func TestPongStatesTheDelayUntilItHasDecayed(t *testing.T) {
	f, p := newLoadedFixture(t, minSaturatedSocketCount)
	f.runLoad(time.Second, Load{InputDelay: 200 * time.Millisecond})
	require.Equal(t, 200*time.Millisecond, p.fetchNodeDelay())
	f.runLoad(delayHalfLife, Load{})
	require.InDelta(t, 100, p.fetchNodeDelay().Milliseconds(), 5)
	f.runLoad(3*delayHalfLife, Load{})
	require.Zero(t, p.fetchNodeDelay())
	f.runLoad(time.Second, Load{InputDelay: time.Minute})
	require.Equal(t, wire.MaxNodeDelay, p.fetchNodeDelay())
}

func TestStarvedNodeShedsNewSessionsButNoResume(t *testing.T) {
	f, _ := newLoadedFixture(t, minSaturatedSocketCount)
	f.runLoad((overloadWindowCount+1)*latencyWindow, Load{InputDelay: overloadedDelay})
	require.Equal(t, nodewire.Shedding_SHED_UNJOINED, f.connectPeer().socket.identity.Shedding)
	require.Equal(t, nodewire.Shedding_NO_SHEDDING, f.resumePeer().socket.identity.Shedding)
}

func TestSaturatedNodeRepeatsARequestLessOftenAndStillAnswersIt(t *testing.T) {
	f, p := newLoadedFixture(t, minSaturatedSocketCount)
	load := Load{InputDelay: 500 * time.Millisecond}
	f.runLoad(time.Second, load)
	clear(f.forwards)
	p.sendRequest(1)
	f.runLoad(maxReplyTimeout-TickInterval, load)
	require.Len(t, f.forwards[firstLeader], 3)
	require.Zero(t, f.GetStats().UnavailableReplies)
	f.runLoad(time.Second, load)
	require.Equal(t, wire.Result_UNAVAILABLE, p.getLastMessage().Reply.GetResult())
}

func TestSaturatedNodeShedsOnlyUnansweredPresence(t *testing.T) {
	const signalCount = 20
	starved, presence := Load{InputDelay: overloadedDelay}, &wire.Signal{ReplyRequested: true}
	for name, test := range map[string]struct {
		load          Load
		signal        *wire.Signal
		isAnswered    bool
		expectedCount int
	}{
		"unanswered":   {starved, presence, false, signalCount / 4},
		"answered":     {starved, presence, true, signalCount},
		"descriptions": {starved, &wire.Signal{Descriptions: []*wire.Description{{Path: 1}}}, false, signalCount},
		"complaint":    {starved, &wire.Signal{FaultyPath: 1}, false, signalCount},
		"ticket":       {starved, &wire.Signal{RequestsTicket: true}, false, signalCount},
		"spare CPU":    {Load{}, presence, false, signalCount},
	} {
		f, p := newLoadedFixture(t, minSaturatedSocketCount)
		f.runLoad(time.Second, test.load)
		clear(f.forwards)
		for range signalCount {
			if test.isAnswered {
				f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Message: &wire.ServerMessage{Signal: presence}})
			}
			p.sendMessage(&wire.ClientMessage{Signal: test.signal})
			f.runLoad(400*time.Millisecond, test.load)
		}
		require.Len(t, f.forwards[firstLeader], test.expectedCount, name)
	}
}

func TestBatchingOfASaturatedNodeIsNoOverload(t *testing.T) {
	const batchedCommit = fastCommit + 2*maxExcessLatency
	for _, isSaturated := range []bool{false, true} {
		f, p := newLoadedFixture(t, minSheddingSocketCount)
		for range overloadWindowCount {
			f.RecordLoad(Load{IsCPUBusy: isSaturated})
			p.runWindows(1, batchedCommit, batchedCommit, batchedCommit)
		}
		require.Equal(t, !isSaturated, f.GetStats().IsShedding)
	}
}

func TestSavesWaitLongerWhileTheNodeStaysStarved(t *testing.T) {
	f, p := newLoadedFixture(t, minSaturatedSocketCount)
	measureSaveDelay := func(load Load) time.Duration {
		clear(f.forwards)
		startedAt, save := f.now, registrytest.NewChanges(registrytest.NewSave(1, 0, 1))
		save.Id = 1
		for p.sendMessage(&wire.ClientMessage{Requests: []*wire.Request{save}}); len(f.forwards[firstLeader]) == 0; {
			require.Less(t, f.now.Sub(startedAt), time.Minute)
			f.runLoad(TickInterval, load)
		}
		p.deliverReply(wire.Result_APPLIED)
		return f.now.Sub(startedAt)
	}
	starved := Load{InputDelay: overloadedDelay}
	f.runLoad(12*time.Second, starved)
	require.Equal(t, overloadSaveDelay+maxExtraSaveDelay, measureSaveDelay(starved))
	f.runLoad(40*time.Second, Load{})
	p = f.resumePeer()
	require.Equal(t, TickInterval, measureSaveDelay(Load{}))
}

func TestNodeWithoutSocketsMayBeStarvedUntilItsTicksArePrompt(t *testing.T) {
	f := newFixture(t, Config{})
	require.True(t, f.MayBeStarved())
	f.runLoad(delaySampleCount*TickInterval, Load{})
	require.False(t, f.MayBeStarved())
	f.runLoad(TickInterval, Load{InputDelay: starvedDelay})
	f.runLoad((delaySampleCount-1)*TickInterval, Load{})
	require.True(t, f.MayBeStarved())
	require.False(t, f.IsLoaded())
}

func TestWaitingConnectionsCountAsTheSocketsOfAStartingNode(t *testing.T) {
	f := newFixture(t, Config{})
	require.False(t, f.runLoad(time.Second, Load{InputDelay: overloadedDelay, WaitingCount: minSaturatedSocketCount - 1}))
	require.True(t, f.runLoad(TickInterval, Load{InputDelay: overloadedDelay, WaitingCount: minSaturatedSocketCount}))
	require.Equal(t, overloadedDelay, f.GetNodeDelay())
}
