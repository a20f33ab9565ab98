package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func TestBusyGatewayBatchesEveryTransferChangeButFailure(t *testing.T) {
	f := newFixture(t, Config{})
	for range nodewire.BusyPeerCount {
		f.connectPeer()
	}
	failure := &wire.TransferChange{Id: 1, State: wire.TransferState_TRANSFER_FAILED}
	for _, change := range []*wire.TransferChange{
		failure, registrytest.NewOffer(1), {Id: 1, State: wire.TransferState_TRANSFER_COMPLETED},
	} {
		f.connectPeer().sendMessage(&wire.ClientMessage{Requests: []*wire.Request{registrytest.NewChanges(change)}})
		require.Equal(t, change == failure, len(f.forwards[firstLeader]) == 1)
		f.advanceTime(TickInterval)
		require.Len(t, f.forwards[firstLeader], 1)
	}
	require.EqualValues(t, 3, f.GetStats().ReceivedParts["transfer"].Count)
}

func TestOnlySavedRangesWaitForTick(t *testing.T) {
	save := registrytest.NewSave(1, 0, 1)
	for _, change := range []*wire.TransferChange{
		save, registrytest.NewOffer(1), {Id: 1, State: wire.TransferState_TRANSFER_FINALIZING},
	} {
		f := newFixture(t, Config{})
		request := registrytest.NewChanges(change)
		request.Id = 1
		f.connectPeer().sendMessage(&wire.ClientMessage{Requests: []*wire.Request{request}})
		require.Equal(t, change == save, len(f.forwards[firstLeader]) == 0)
		f.advanceTime(TickInterval)
		require.Len(t, f.forwards[firstLeader], 1)
		require.Len(t, f.forwards[firstLeader][0].Requests, 1)
	}
}

func TestSaveIntervalGrowsWithTheSocketCount(t *testing.T) {
	f := newFixture(t, Config{ResumeRate: 20_000})
	for _, test := range []struct {
		socketCount int
		expectedMs  uint32
	}{{1000, 0}, {5000, 1500}, {12_000, 3000}} {
		for len(f.sockets) < test.socketCount-1 {
			f.connectPeer()
		}
		p, request := f.connectPeer(), registrytest.NewChanges(registrytest.NewSave(1, 0, 1))
		request.Id = 1
		p.sendMessage(&wire.ClientMessage{Requests: []*wire.Request{request}})
		reply := &wire.ServerMessage{Reply: &wire.Reply{RequestId: 1, Result: wire.Result_APPLIED}}
		f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Message: reply})
		require.Equal(t, test.expectedMs, p.received[len(p.received)-1].Reply.DelayMs)
	}
}
