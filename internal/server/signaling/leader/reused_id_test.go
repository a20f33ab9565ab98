package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestTokenOfAnEarlierSessionDoesNotReadItsEndedSuccessor(t *testing.T) {
	f := newFixture(t, Policy{Retention: time.Minute})
	id := f.newSessionID()
	runSession := func() *fakePeer {
		p, intent := f.connectPeer(id, token.RoleField), &wire.Intent{Generation: 1, Sequence: 1, Left: true}
		p.submitRequest(&wire.Request{Operation: &wire.Request_SetIntent{SetIntent: intent}})
		require.Equal(t, wire.Reason_USER_LEFT, p.endReason)
		p.socket.Close()
		return p
	}
	earlier := runSession()
	f.advanceTime(10 * time.Minute)
	later := runSession()
	refused := earlier.restart()
	require.Equal(t, wire.ErrorCode_TOKEN_EXPIRED, refused.socketError.GetCode())
	require.Zero(t, refused.knownVersion)
	require.Equal(t, wire.Reason_USER_LEFT, later.restart().endReason)
}
