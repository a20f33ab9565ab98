package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire/token"
)

func TestSweepsMarkEveryPresentSessionOfALargeShard(t *testing.T) {
	const idleTimeout = 8 * time.Second
	f := newFixture(t, Policy{IdleTimeout: idleTimeout})
	for index := range 2*maxSweepSessionCount + 200 {
		f.connectPeer(f.newSessionID(), token.RoleField)
		if index%500 == 499 {
			f.advanceTime(time.Second)
		}
	}
	f.advanceTime(2 * idleTimeout)
	for _, p := range f.peers {
		require.NotZero(t, p.knownVersion)
		require.Zero(t, p.endReason, p.sessionID)
	}
}
