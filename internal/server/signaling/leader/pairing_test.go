package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire/token"
)

func TestFirstPeersLeaveSocketsForTheirSecondPeers(t *testing.T) {
	f := newLimitedFixture(t, 8)
	var waiting []*fakePeer
	for range 20 {
		if p := f.connectPeer(f.newSessionID(), token.RoleField); p.socketError == nil {
			waiting = append(waiting, p)
		} else {
			require.Positive(t, p.socketError.RetryAfterMs)
		}
	}
	require.Len(t, waiting, 4)
	for _, p := range waiting {
		require.Nil(t, f.connectPeer(p.sessionID, token.RoleExpert).socketError)
	}
}

func TestJoinedSessionsCountEachSocketOnce(t *testing.T) {
	f := newLimitedFixture(t, 8)
	for range 4 {
		f.joinSession()
	}
	require.False(t, f.acceptsNewSession())
}
