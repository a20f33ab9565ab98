package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication/core"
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
