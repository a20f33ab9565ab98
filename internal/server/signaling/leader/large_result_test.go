package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// channelCounter counts the large messages of each channel.
type channelCounter struct {
	nodewire.Network
	counts map[mesh.Channel]int
}

func (c channelCounter) Send(to mesh.NodeID, channel mesh.Channel, payload []byte) bool {
	if len(payload) >= largeResultSize {
		c.counts[channel]++
	}
	return c.Network.Send(to, channel, payload)
}

func TestLargeResultIsSentOnceAndApartFromThePeersMessages(t *testing.T) {
	for operation, channel := range map[nodewire.Operation]mesh.Channel{
		nodewire.Operation_INSPECT_SESSION: nodewire.LargeResultChannel,
		nodewire.Operation_BACK_UP_SHARD:   nodewire.BackupChannel,
	} {
		f := newFixture(t, Policy{})
		field, _ := f.joinSession()
		field.changeTransfers(2000, registrytest.NewOffer)
		counter := channelCounter{f.leaders[1].config.Network, map[mesh.Channel]int{}}
		f.leaders[1].config.Network = counter
		call := &nodewire.Call{
			Id: 1, Shard: uint32(sessionShard), Operation: operation, SessionId: field.sessionID, AcceptsResultChannels: true,
		}
		// The second round stands for a result that was lost.
		for round := 1; round <= 2; round++ {
			for range 5 {
				f.leaders[1].HandleMessage(gatewayNode, &nodewire.LeaderMessage{Call: call})
			}
			f.advanceTime(time.Second)
			require.Equal(t, map[mesh.Channel]int{channel: round}, counter.counts)
		}
	}
}

func TestRepeatedWriteGetsNoNonceThatCouldOvertakeItsLargeResult(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.changeTransfers(2000, registrytest.NewOffer)
	call := &nodewire.Call{
		Id: 1, Shard: uint32(sessionShard), Operation: nodewire.Operation_END_SESSION, SessionId: field.sessionID,
		AcceptsResultChannels: true, Guard: &nodewire.CallGuard{OperationId: 1, TimeoutMs: 5000},
	}
	sendCall := func() {
		f.leaders[1].HandleMessage(gatewayNode, &nodewire.LeaderMessage{Call: call.CloneVT()})
		f.advanceTime(250 * time.Millisecond)
	}
	sendCall()
	call.Id, call.Guard.Nonce = 2, f.callResult.Nonce
	for range 19 {
		sendCall()
		require.Zero(t, f.callResult.Nonce)
		require.True(t, f.callResult.Session.State.HasEnded())
		f.inspectSession(field.sessionID)
	}
}
