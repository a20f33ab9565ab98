package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// resumeOnBridge repeats the hello of the field peer p on a bridge, with the instance's tunnel key.
func (p *fakePeer) resumeOnBridge() *fakePeer {
	f, hello := p.fixture, p.hello.CloneVT()
	_, err := f.keys.Verify(hello.Token, f.GetWallTime())
	require.ErrorIs(f.t, err, token.ErrExpired)
	keyID := f.keys.GetSigningKeyID()
	hello.SessionKnown, hello.SocketSequence, hello.TunnelKey = true, hello.SocketSequence+1, &wire.TunnelKey{
		TokenKeyId: keyID, Secret: f.keys.DeriveTunnelSecret(keyID, p.sessionID, token.RoleField, hello.Instance.Id),
	}
	resumed := *p
	resumed.socket, resumed.receivedSize = f.gateway.OpenBridgedSocket(&resumed), 0
	resumed.sendMessage(&wire.ClientMessage{Hello: hello})
	return &resumed
}

func TestExpiredTokenOnABridgeResumesOnlyTheCurrentInstance(t *testing.T) {
	f := newFixture(t, Policy{Retention: time.Minute})
	id := f.newSessionID()
	issued, err := f.keys.Issue(id, token.RoleField, f.GetWallTime(), time.Second)
	require.NoError(t, err)
	first := f.openSocket(id, &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion, Token: issued, Instance: registrytest.NewInstance(100),
	})
	f.advanceTime(2 * time.Second)
	require.Nil(t, first.resumeOnBridge().socketError)

	requireRefusal := func(situation string) {
		refused := first.resumeOnBridge()
		require.NotNil(t, refused.socketError, situation)
		require.Equal(t, first.knownVersion, refused.knownVersion, situation)
	}
	leaveSession := func(p *fakePeer, generation uint64) {
		intent := &wire.Intent{Generation: generation, Sequence: 1, Left: true}
		p.submitRequest(&wire.Request{Operation: &wire.Request_SetIntent{SetIntent: intent}})
		require.Equal(t, wire.Reason_USER_LEFT, p.endReason)
		p.socket.Close()
	}
	second := f.connectPeer(id, token.RoleField)
	requireRefusal("a replaced instance")
	leaveSession(second, 2)
	require.Equal(t, wire.Reason_USER_LEFT, first.resumeOnBridge().endReason, "it learns only of the end")
	f.advanceTime(10 * time.Minute)
	requireRefusal("a deleted session")
	successor := f.connectPeer(id, token.RoleField)
	requireRefusal("a later session with the ID")
	leaveSession(successor, 1)
	requireRefusal("the end of that session")
}
