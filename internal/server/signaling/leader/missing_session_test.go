package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestOutcomesAreFinalOnlyForADeletedSessionWithoutUnconfirmedTransfers(t *testing.T) {
	for _, isFinalizing := range []bool{false, true} {
		f := newFixture(t, Policy{IdleTimeout: time.Minute, Retention: time.Minute})
		field, expert := f.joinSession()
		field.hello.SessionKnown = true
		lostID, hello := f.newSessionID(), field.hello.CloneVT()
		var err error
		hello.Token, err = f.keys.Issue(lostID, token.RoleField, f.GetWallTime(), time.Hour)
		require.NoError(t, err)
		refusal := f.openSocket(lostID, hello).socketError
		require.Equal(t, wire.ErrorCode_SESSION_NOT_FOUND, refusal.GetCode())
		require.False(t, refusal.AreOutcomesFinal)

		if field.submitRequest(registrytest.NewChanges(registrytest.NewOffer(1))); isFinalizing {
			change := registrytest.NewSave(1, 0, registrytest.ChunkCount)
			change.State = wire.TransferState_TRANSFER_FINALIZING
			expert.submitRequest(registrytest.NewChanges(change))
		}
		field.isSilent, expert.isSilent = true, true
		f.advanceTime(10 * time.Minute)
		refusal = f.openSocket(field.sessionID, field.hello).socketError
		require.Equal(t, wire.ErrorCode_SESSION_NOT_FOUND, refusal.GetCode())
		require.Equal(t, !isFinalizing, refusal.AreOutcomesFinal)
		require.Equal(t, isFinalizing, len(refusal.UnconfirmedTransfers) == 1)
	}
}
