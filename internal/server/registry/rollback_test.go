package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestFreezeThatWasOpenInABackupIsNotContinued(t *testing.T) {
	f := newFixture(t)
	f.applyCommand(&registry.Command{TimeMs: 20_000, FormatVersion: 4, FreezeEstimate: &wire.Freeze{StartedAtMs: 10_000, DurationMs: 10_000}})
	require.NotNil(t, f.getSession().Freezes.Open)
	f.applyCommand(&registry.Command{TimeMs: 60_000, MarkRollback: true})
	require.Nil(t, f.getSession().Freezes.Open)
}

func TestRestoredEventSeparatesTheStatusEventsOfTwoHistories(t *testing.T) {
	for _, isDegradedInBackup := range []bool{false, true} {
		f := newFixture(t)
		f.applyCommand(&registry.Command{SetDegraded: new(isDegradedInBackup)})
		backup := f.takeSnapshot()
		f.applyCommand(&registry.Command{SetDegraded: new(!isDegradedInBackup), RecordEvents: true})
		lost := f.CopyOutbox().Events[0]

		require.NoError(t, f.Restore(backup))
		f.applyCommand(&registry.Command{TimeMs: 60_000, MarkRollback: true, RecordEvents: true})
		f.applyCommand(&registry.Command{SetDegraded: new(!isDegradedInBackup), RecordEvents: true})
		events := f.CopyOutbox().Events
		require.Len(t, events, 2)
		require.Equal(t, []registry.EventKind{registry.EventKind_SESSION_RESTORED, lost.Kind}, []registry.EventKind{events[0].Kind, events[1].Kind})
		require.Equal(t, isDegradedInBackup, events[0].IsDegraded)
		require.Greater(t, events[0].Sequence, lost.Sequence)
	}
}

const rolledBackAt = 60

// newRolledBackFixture has transfer 1, which the field peer has offered before a rollback.
func newRolledBackFixture(t *testing.T) fixture {
	f := newFixture(t)
	f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(1)))
	f.applyCommand(&registry.Command{TimeMs: 1000 * rolledBackAt, MarkRollback: true})
	require.NoError(t, f.Restore(f.takeSnapshot()))
	return f
}

func (f fixture) registerAgain(role wire.Role, issuedAt int64) wire.ErrorCode {
	return f.applyCommand(&registry.Command{Register: &registry.RegisterInstance{
		Role: role, Instance: f.getSession().GetPeer(role).Instance, WasRegistered: true, TokenIssuedAt: issuedAt,
	}}).Error
}

func TestTokenFromBeforeARollbackJoinsAndCreatesNoSession(t *testing.T) {
	f := newRolledBackFixture(t)
	require.Equal(t, wire.ErrorCode_TOKEN_EXPIRED, f.registerAgain(field, rolledBackAt-1))
	require.Equal(t, wire.ErrorCode_TOKEN_EXPIRED, f.registerWithToken(9, rolledBackAt-1))
	require.True(t, f.getSession().AwaitsReturn(field))
	require.Zero(t, f.registerWithToken(9, rolledBackAt))

	// The backup lacks a session that began and ended after it.
	f = fixture{registry.New(), t}
	f.applyCommand(&registry.Command{TimeMs: 1000 * rolledBackAt, MarkRollback: true})
	require.Equal(t, wire.ErrorCode_TOKEN_EXPIRED, f.registerWithToken(1, rolledBackAt-1))
	require.Nil(t, f.getSession())
}

func TestFileIsNotFinalizedBeforeItsSenderReturns(t *testing.T) {
	f, verified := newRolledBackFixture(t), registrytest.NewSave(1, 0, registrytest.ChunkCount)
	verified.State = finalizing
	require.Zero(t, f.registerAgain(expert, rolledBackAt))
	f.requireApplied(expert, registrytest.NewChanges(verified))
	require.Empty(t, f.getSession().Transfers[0].Saved)
	require.Equal(t, wire.TransferState_TRANSFER_ACTIVE, f.getSession().Transfers[0].State)

	require.Zero(t, f.registerAgain(field, rolledBackAt))
	f.requireApplied(expert, registrytest.NewChanges(verified))
	require.Equal(t, finalizing, f.getSession().Transfers[0].State)
}

func TestOnlyTheReceiversStoreConfirmsThatAFileIsAbsent(t *testing.T) {
	for _, isOwnStore := range []bool{false, true} {
		f := newRolledBackFixture(t)
		f.applyCommand(&registry.Command{End: wire.Reason_REGISTRY_ROLLED_BACK})
		confirmation := &wire.ConfirmTransfers{StoreId: "other", Incomplete: []uint64{1}, Absent: []uint64{1}}
		if isOwnStore {
			confirmation.StoreId = f.getSession().GetPeer(expert).Instance.StoreId
		}
		f.requireApplied(expert, &wire.Request{Operation: &wire.Request_ConfirmTransfers{ConfirmTransfers: confirmation}})
		transfer := f.getSession().Transfers[0]
		require.Equal(t, wire.TransferState_TRANSFER_FAILED, transfer.State)
		require.Equal(t, isOwnStore, transfer.UnconfirmedSince == 0)
	}
}
