package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func newLimitedFixture(t *testing.T, maxSocketCount int) *fixture {
	f := newFixture(t, Policy{})
	f.replaceGateway(maxSocketCount, 0)
	return f
}

func (f *fixture) replaceGateway(maxSocketCount, nodeCount int) {
	f.gateway = gateway.New(gateway.Config{
		ShardCount: shardCount, Keys: f.keys, Network: fakeNode{f, gatewayNode}, Clock: f, MaxSocketCount: maxSocketCount,
		NodeCount: nodeCount,
	})
	f.gateway.HandleLeaderChange(sessionShard, 1)
}

func (f *fixture) acceptsNewSession() bool {
	return f.connectPeer(f.newSessionID(), token.RoleField).socketError == nil
}

func TestPeerKeepsItsSocketCapacityThroughALongOutage(t *testing.T) {
	f := newLimitedFixture(t, 2)
	field, _ := f.joinSession()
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
	f := newLimitedFixture(t, 2)
	field, expert := f.joinSession()
	field.isSilent, expert.isSilent = true, true
	f.advanceTime(abandonedTimeout + 2*time.Minute)
	later, _ := f.joinSession()
	require.Equal(t, wire.Status_HEALTHY, later.getServerStatus())
}

func TestJoinedSessionKeepsItsSocketCapacityThroughARestartOfItsGateway(t *testing.T) {
	f := newLimitedFixture(t, 2)
	field, expert := f.joinSession()
	field.isSilent, expert.isSilent = true, true
	f.replaceGateway(2, 1)
	f.electLeader(sessionShard, 2)
	acceptsAfter := func(delay time.Duration) bool {
		f.advanceTime(delay)
		demand, _ := f.leaders[2].GetSocketDemand()
		f.gateway.RecordSocketDemand(2, demand, 1)
		return f.acceptsNewSession()
	}
	early := f.connectPeer(f.newSessionID(), token.RoleField)
	require.False(t, acceptsAfter(0))
	f.advanceTime(time.Second)
	require.Equal(t, wire.ErrorCode_NODE_OVERLOADED, early.socketError.GetCode(), "a hello before the first announcement")
	require.False(t, acceptsAfter(5*time.Minute))
	require.True(t, acceptsAfter(abandonedTimeout))
}
