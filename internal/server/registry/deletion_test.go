package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func (f fixture) registerWithToken(instanceID uint64, issuedAt int64) wire.ErrorCode {
	return f.applyCommand(&registry.Command{Register: &registry.RegisterInstance{
		Role: field, Instance: registrytest.NewInstance(instanceID), TokenRecent: true, TokenIssuedAt: issuedAt,
	}}).Error
}

func (f fixture) endAndDelete(endedAt, deletedAt int64) {
	f.applyCommand(&registry.Command{TimeMs: 1000 * endedAt, End: wire.Reason_OPERATOR_ENDED})
	f.applyCommand(&registry.Command{TimeMs: 1000 * deletedAt, Sweep: &registry.Sweep{}})
}

func TestTokenOfADeletedSessionNeverWorksAgain(t *testing.T) {
	const endedAt = 10_000
	for name, test := range map[string]struct{ usedIssuedAt, oldIssuedAt, deletedAt, newIssuedAt int64 }{
		"right clock":                 {endedAt - 5, endedAt - 1, endedAt + 10, endedAt + 10},
		"fast clock, short retention": {endedAt + 240, endedAt + 240, endedAt + 10, endedAt + 250},
		"fast clock, unused token":    {endedAt - 5, endedAt + 240, endedAt + 3600, endedAt + 3600},
	} {
		f := fixture{registry.New(), t}
		require.Zero(t, f.registerWithToken(1, test.usedIssuedAt))
		f.endAndDelete(endedAt, test.deletedAt)
		require.NoError(t, f.Restore(f.takeSnapshot()))
		require.Equal(t, wire.ErrorCode_TOKEN_EXPIRED, f.registerWithToken(2, test.oldIssuedAt), name)
		require.Nil(t, f.getSession(), name)

		require.Zero(t, f.registerWithToken(3, test.newIssuedAt), name)
		require.Equal(t, wire.ErrorCode_TOKEN_EXPIRED, f.registerWithToken(4, test.oldIssuedAt), name)
	}
}

func TestUnusedTokenOfAFastClockIsRefusedAfterAnyRetention(t *testing.T) {
	const endedAt = 10_000
	for retention, lead := range map[int64]int64{10: 300, 299: 300, 3600: 3599} {
		f := newFixture(t)
		f.endAndDelete(endedAt, endedAt+retention)
		register := func(issuedAt int64) wire.ErrorCode {
			return f.applyCommand(&registry.Command{Register: &registry.RegisterInstance{
				Role: field, Instance: registrytest.NewInstance(9), TokenRecent: true, TokenIssuedAt: issuedAt,
				TokenMarginS: registry.GetTokenMargin(time.Duration(retention)*time.Second, registry.FormatVersion),
			}}).Error
		}
		require.Equal(t, wire.ErrorCode_TOKEN_EXPIRED, register(endedAt+lead), "the token of the earlier session works again")
		require.Zero(t, register(endedAt+lead+1))
	}
}

func TestEndedSessionIsKeptUntilEachTransferHasAnOutcome(t *testing.T) {
	f := newFixture(t)
	verified := registrytest.NewSave(1, 0, registrytest.ChunkCount)
	verified.State = finalizing
	f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(1)))
	f.requireApplied(expert, registrytest.NewChanges(verified))
	f.endAndDelete(1, 9)
	require.NotNil(t, f.getSession())

	confirmation := &wire.ConfirmTransfers{Incomplete: []uint64{1}}
	f.requireApplied(expert, &wire.Request{Operation: &wire.Request_ConfirmTransfers{ConfirmTransfers: confirmation}})
	f.endAndDelete(1, 20)
	require.Nil(t, f.getSession())
}

func TestTombstoneListsAllUnconfirmedTransfersOrNone(t *testing.T) {
	f := newFixture(t)
	f.finalizeTransfer(1)
	f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(2)))
	f.finalizeTransfer(3)
	f.applyCommand(&registry.Command{End: wire.Reason_EXPIRED})
	f.endAndDelete(1, 9)
	require.NoError(t, f.Restore(f.takeSnapshot()))
	require.Equal(t, []uint64{1, 3}, f.ListUnconfirmedTransfers(sessionID))
	require.Nil(t, f.ListUnconfirmedTransfers("unknown"))

	// A later list leaves space for only one of the two IDs.
	var snapshot registry.Snapshot
	require.NoError(t, snapshot.UnmarshalVT(f.takeSnapshot()))
	snapshot.UnconfirmedTransfers = append(snapshot.UnconfirmedTransfers, &registry.UnconfirmedTransfers{Ids: make([]uint64, 1<<16-1)})
	encoded, err := snapshot.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, f.Restore(encoded))
	require.Nil(t, f.ListUnconfirmedTransfers(sessionID))
	require.False(t, f.AreOutcomesFinal(sessionID))
}
