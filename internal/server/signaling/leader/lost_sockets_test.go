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
	f.gateway = gateway.New(gateway.Config{
		ShardCount: shardCount, Keys: f.keys, Network: fakeNode{f, gatewayNode}, Clock: f, MaxSocketCount: maxSocketCount,
	})
	f.gateway.HandleLeaderChange(sessionShard, 1)
	return f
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
