package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestRegistryIsNewOnlyUntilItCanHaveDeletedASession(t *testing.T) {
	f := newFixture(t, Policy{IdleTimeout: time.Minute, Retention: time.Minute})
	field, expert := f.joinSession()
	field.hello.SessionKnown = true
	lostID, hello := f.newSessionID(), field.hello.CloneVT()
	var err error
	hello.Token, err = f.keys.Issue(lostID, token.RoleField, f.GetWallTime(), time.Hour)
	require.NoError(t, err)
	require.True(t, f.openSocket(lostID, hello).socketError.GetIsRegistryNew())

	field.isSilent, expert.isSilent = true, true
	f.advanceTime(10 * time.Minute)
	refusal := f.openSocket(field.sessionID, field.hello).socketError
	require.Equal(t, wire.ErrorCode_SESSION_NOT_FOUND, refusal.GetCode())
	require.False(t, refusal.IsRegistryNew)
}
