package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// joinOnFullNode returns a session that has both sockets of the gateway.
func joinOnFullNode(t *testing.T) (f *fixture, field, expert *fakePeer) {
	f = newFixture(t, Policy{})
	f.gateway = gateway.New(gateway.Config{
		ShardCount: shardCount, Keys: f.keys, Network: fakeNode{f, gatewayNode}, Clock: f, MaxSocketCount: 2,
	})
	f.gateway.HandleLeaderChange(sessionShard, 1)
	field, expert = f.joinSession()
	return f, field, expert
}

func (f *fixture) acceptsNewSession() bool {
	return f.connectPeer(f.newSessionID(), token.RoleField).socketError == nil
}

func TestPeerKeepsItsSocketCapacityThroughALongOutage(t *testing.T) {
	f, field, _ := joinOnFullNode(t)
	field.isSilent = true
	for range 5 {
		f.advanceTime(time.Minute)
		f.electLeader(sessionShard, 2)
		require.False(t, f.acceptsNewSession())
	}
	field.hello.SessionKnown = true
	f.openSocket(field.sessionID, field.hello).sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
}

func TestAbandonedSessionLosesItsSocketCapacity(t *testing.T) {
	f, field, expert := joinOnFullNode(t)
	field.isSilent, expert.isSilent = true, true
	f.advanceTime(abandonedTimeout + 2*time.Minute)
	require.True(t, f.acceptsNewSession())
	require.True(t, f.acceptsNewSession())
}
