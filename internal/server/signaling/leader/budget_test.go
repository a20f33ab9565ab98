package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestRecoveryLoopIsSlowedButNeitherRestartNorStandby(t *testing.T) {
	for _, step := range []wire.Step{wire.Step_PATH_RESTART, wire.Step_RELAY_FALLBACK, wire.Step_REJOIN} {
		f := newFixture(t, Policy{})
		field, expert := f.joinSession()
		var reply *wire.Reply
		for index := range 300 {
			id := expert.beginStep(step, 0)
			f.advanceTime(100 * time.Millisecond)
			if reply = expert.getReply(id); index < pathBurstCount {
				require.Equal(t, wire.Result_APPLIED, reply.Result)
			}
		}
		require.InDelta(t, 1+pathBurstCount+10, expert.grant.Epoch, 1, "attempts in 30 s")
		require.Equal(t, wire.Result_RETRY_LATER, reply.Result)
		require.LessOrEqual(t, nodewire.ToDuration(reply.DelayMs), pathInterval)

		epoch := expert.grant.Epoch
		field.restart()
		f.advanceTime(TickInterval)
		require.Equal(t, epoch+1, expert.grant.Epoch)
		id := expert.submitRequest(registrytest.NewSparePath(wire.PathKind_RELAY, expert.grant.Version))
		f.advanceTime(100 * time.Millisecond)
		require.Equal(t, wire.Result_APPLIED, expert.getReply(id).GetResult())
	}
}

func TestPipelinedRequestsStayWithinThePathBurst(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	expert.beginStep(wire.Step_WAIT, 0)
	message := new(wire.ClientMessage)
	for index := range uint64(30) {
		request := registrytest.NewAttempt(wire.Outcome_OPEN, wire.Step_PATH_RESTART, 0)
		request.Id, request.Epoch = 100+index, 2+index
		message.Requests = append(message.Requests, request)
	}
	expert.sendMessage(message)
	require.EqualValues(t, 2+pathBurstCount, expert.grant.Epoch)
}

func TestExpensiveSavesAreDeferredButRecoveryIsNot(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	offer, save := registrytest.NewOffer(1), &wire.TransferChange{Id: 1}
	offer.Offer.Size = wire.MaxFileSize
	field.submitRequest(registrytest.NewChanges(offer))
	for index := range uint32(4096) {
		save.Saved = append(save.Saved, &wire.ChunkRange{Start: 2 * index, End: 2*index + 1})
	}
	var id uint64
	for range 20 {
		id = expert.submitRequest(registrytest.NewChanges(save))
	}
	f.advanceTime(TickInterval)
	refusal := expert.getReply(id)
	require.Equal(t, wire.Result_RETRY_LATER, refusal.GetResult())
	require.Equal(t, wire.Result_APPLIED, expert.getReply(expert.beginStep(wire.Step_WAIT, 0)).GetResult())
	f.advanceTime(nodewire.ToDuration(refusal.DelayMs))
	expert.changeTransfers(1, func(uint64) *wire.TransferChange { return save })
}

func TestFullShardRefusesLargeSessionsFirstAndKeepsCallsWorking(t *testing.T) {
	f := newFixture(t, Policy{})
	large, largeReceiver := f.joinSession()
	small, _ := f.joinSession()
	large.changeTransfers(1000, registrytest.NewOffer)
	led := f.leaders[1].replicas[sessionShard].led
	snapshot, err := led.registry.Snapshot()
	require.NoError(t, err)
	require.InDelta(t, len(snapshot), led.getSize(), 20)
	getFailure := func(p *fakePeer, id uint64) string {
		p.submitRequest(registrytest.NewChanges(registrytest.NewOffer(id)))
		return p.transfers[id].Failure
	}

	led.loadedSize = largeOfferLimit
	require.Equal(t, shardFullMessage, getFailure(large, 5000))
	refusedID := large.lastRequestID
	require.Empty(t, getFailure(small, 1))
	led.loadedSize = shardSizeLimit
	require.Equal(t, shardFullMessage, getFailure(small, 2))
	require.Equal(t, shardFullMessage, f.connectPeer(f.newSessionID(), token.RoleField).socketError.GetMessage())
	largeReceiver.changeTransfers(1, func(id uint64) *wire.TransferChange { return registrytest.NewSave(id, 0, 1) })
	led.loadedSize = growthLimit
	id := largeReceiver.submitRequest(registrytest.NewChanges(registrytest.NewSave(1, 2, 3)))
	f.advanceTime(TickInterval)
	require.Equal(t, shardFullMessage, largeReceiver.getReply(id).GetMessage())
	f.waitForEpoch(small.restart(), 2)

	led.loadedSize, large.lastRequestID = 0, refusedID-1
	require.Equal(t, shardFullMessage, getFailure(large, 5000), "a delayed copy of a refused offer must not apply")
	require.Empty(t, getFailure(large, 5001))
}

func TestFreezeReportsPayForTheHistoryThatTheyVisit(t *testing.T) {
	f := newFixture(t, Policy{})
	_, expert := f.joinSession()
	report := new(wire.RecordFreezes)
	for range wire.MaxFreezeCount {
		report.Freezes = append(report.Freezes, new(wire.Freeze))
	}
	var ids []uint64
	for range 4 {
		ids = append(ids, expert.submitRequest(&wire.Request{Operation: &wire.Request_RecordFreezes{RecordFreezes: report}}))
	}
	f.advanceTime(time.Second)
	require.Equal(t, wire.Result_APPLIED, expert.getReply(ids[0]).GetResult())
	require.Equal(t, wire.Result_RETRY_LATER, expert.getReply(ids[3]).GetResult())
}

// Each follower decodes and encodes a settled session for every command.
func TestRequestsOfAnEndedSessionPayForItsSize(t *testing.T) {
	requests := map[string]*wire.Request{
		"confirmation": {Operation: &wire.Request_ConfirmTransfers{ConfirmTransfers: &wire.ConfirmTransfers{Incomplete: []uint64{1}}}},
		"path":         {Operation: &wire.Request_DropPath{DropPath: &wire.DropPath{Path: 1}}},
		"offer":        registrytest.NewChanges(registrytest.NewOffer(5000)),
	}
	for name, request := range requests {
		f := newFixture(t, Policy{})
		field, expert := f.joinSession()
		field.changeTransfers(1000, registrytest.NewOffer)
		leave := &wire.Intent{Generation: 1, Sequence: 1, Left: true}
		field.submitRequest(&wire.Request{Operation: &wire.Request_SetIntent{SetIntent: leave}})
		f.advanceTime(time.Second)
		size, commitCount := f.leaders[1].replicas[sessionShard].led.getSize(), f.commitCount
		for range time.Second / TickInterval {
			expert.submitRequest(request)
			f.advanceTime(TickInterval)
		}
		require.Greater(t, f.commitCount, commitCount+1, name)
		require.Less(t, (f.commitCount-commitCount)*size, 3*workRate/2, name)
	}
}
