package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestSessionsExpireAlthoughEveryTermIsShorterThanASweepInterval(t *testing.T) {
	const timeout = 20 * time.Second
	f := newFixture(t, Policy{IdleTimeout: timeout, Retention: timeout})
	idleID, usedID := f.newSessionID(), f.newSessionID()
	f.connectPeer(usedID, token.RoleField)
	idle := f.connectPeer(idleID, token.RoleField)
	idle.Close()
	idle.socket.HandleClose()
	changeLeaders := func(duration time.Duration) {
		for range duration / time.Second {
			f.electLeader(sessionShard, core.NodeID(1+f.term%2))
			f.advanceTime(time.Second)
		}
	}
	changeLeaders(timeout)
	require.False(t, f.inspectSession(idleID).State.HasEnded(), "the session expired early")
	changeLeaders(timeout)
	require.True(t, f.inspectSession(idleID).State.HasEnded(), "the session did not expire")
	changeLeaders(timeout)
	require.Nil(t, f.inspectSession(idleID))
	require.False(t, f.inspectSession(usedID).State.HasEnded())
}

func TestPauseOfTheLeaderDoesNotShortenALaterRetention(t *testing.T) {
	const retention = 20 * time.Second
	f := newFixture(t, Policy{Retention: retention})
	id := f.newSessionID()
	f.connectPeer(id, token.RoleField)
	f.now = f.now.Add(2 * retention)
	f.leaders[1].HandleMessage(gatewayNode, &nodewire.LeaderMessage{Call: &nodewire.Call{
		Shard: uint32(sessionShard), Operation: nodewire.Operation_END_SESSION, SessionId: id,
	}})
	f.advanceTime(retention - time.Second)
	require.NotNil(t, f.inspectSession(id))
	f.advanceTime(retention)
	require.Nil(t, f.inspectSession(id))
}
