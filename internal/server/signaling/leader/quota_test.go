package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestSmallSessionsCannotGrowAShardBeyondOneCopy(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	unusedID := f.newSessionID()
	f.leaders[1].HandleMessage(gatewayNode, &nodewire.LeaderMessage{Call: &nodewire.Call{
		Shard: uint32(sessionShard), Operation: nodewire.Operation_CREATE_SESSION, SessionId: unusedID,
	}})
	f.advanceTime(TickInterval)
	f.leaders[1].replicas[sessionShard].led.loadedSize = 112 << 20
	setIntent := func(intent *wire.Intent) wire.Result {
		id := field.submitRequest(&wire.Request{Operation: &wire.Request_SetIntent{SetIntent: intent}})
		return field.getReply(id).GetResult()
	}
	require.Equal(t, wire.Result_APPLIED, setIntent(&wire.Intent{Generation: 1, Sequence: 1, Muted: true}))
	long := &wire.Intent{Generation: 1, Sequence: 2}
	for id := range uint64(1000) {
		long.CancelledTransfers = append(long.CancelledTransfers, id+1)
	}
	require.Equal(t, wire.Result_RETRY_LATER, setIntent(long))
	f.connectPeer(unusedID, token.RoleField)
	require.Nil(t, f.inspectSession(unusedID).State.Field)
}
