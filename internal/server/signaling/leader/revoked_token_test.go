package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func (f *fixture) renewToken(p *fakePeer) {
	claims, err := token.ParseUnverified(p.hello.Token)
	require.NoError(f.t, err)
	p.hello.Token, err = f.keys.Issue(claims.SessionID, claims.Role, f.GetWallTime(), time.Hour)
	require.NoError(f.t, err)
}

func TestPeerThatMissedALostEndNeedsANewerToken(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	f.loseCommits(true, func() {
		field.socket.Close()
		expert.submitRequest(registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1, Left: true}))
		f.advanceTime(2 * time.Second)
	})
	require.True(t, field.resume().socketError.GetIsTokenRevoked())
	require.False(t, f.inspectSession(field.sessionID).Peers[0].Reachable)

	f.renewToken(field)
	field = field.resume()
	require.Nil(t, field.socketError)
	// The old token of a peer that saw the end can still end the session.
	require.Equal(t, wire.Reason_REGISTRY_ROLLED_BACK, expert.resume().endReason)
	require.Equal(t, wire.Reason_REGISTRY_ROLLED_BACK, field.endReason)
}

// A leader serves sockets before its replica of a forced start has been marked.
func TestSocketThatAttachedBeforeTheRollbackWasMarkedNeedsANewerToken(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.advanceTime(2 * time.Second)
	f.electLeader(sessionShard, 2)
	f.advanceTime(2 * time.Second)
	f.markRollback()
	f.advanceTime(wire.HealthLease)
	require.True(t, field.socketError.GetIsTokenRevoked())
}

func TestOnlyTheClustersOwnTokenJoinsAReusedIDAtOnceAfterAShortRetention(t *testing.T) {
	f := newFixture(t, Policy{Retention: 10 * time.Second})
	id := f.newSessionID()
	connect := func(issuedAt time.Time, isFromCluster bool) *fakePeer {
		issued, err := f.keys.SignClaims(token.Claims{
			SessionID: id, Role: token.RoleField, IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(time.Hour), IsFromCluster: isFromCluster,
		})
		require.NoError(t, err)
		instance := registrytest.NewInstance(uint64(len(f.peers) + 1))
		return f.openSocket(id, &wire.Hello{ProtocolVersion: wire.ProtocolVersion, Token: issued, Instance: instance})
	}
	earlier, fastTime := connect(f.GetWallTime(), false), f.GetWallTime().Add(5*time.Minute)
	earlier.submitRequest(registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1, Left: true}))
	earlier.socket.Close()
	f.advanceTime(time.Minute)
	require.True(t, connect(fastTime, false).socketError.GetIsTokenRevoked())
	require.Nil(t, connect(f.GetWallTime(), true).socketError)
	f.advanceTime(5 * time.Minute)
	require.True(t, connect(fastTime, false).socketError.GetIsTokenRevoked())
	require.Nil(t, connect(f.GetWallTime(), false).socketError)
}
