package registry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// newConfirmationAction acts as an instance that is not registered, under a stale epoch.
func newConfirmationAction(role wire.Role, confirmation *wire.ConfirmTransfers) action {
	return func(f fixture) {
		result := f.applyCommand(&registry.Command{RecordEvents: true, Request: &registry.PeerRequest{
			Role: role, InstanceId: 99,
			Request: &wire.Request{Operation: &wire.Request_ConfirmTransfers{ConfirmTransfers: confirmation}},
		}})
		require.Equal(f.t, wire.Result_APPLIED, result.Code)
	}
}

func TestConfirmationDecidesTransferOfEndedSession(t *testing.T) {
	newEndAction := func(reason wire.Reason) action {
		return func(f fixture) { f.applyCommand(&registry.Command{End: reason, RecordEvents: true}) }
	}
	end, ids := newEndAction(wire.Reason_OPERATOR_ENDED), []uint64{1}
	savePart := newChangeAction(expert, registrytest.NewSave(1, 1, registrytest.ChunkCount))
	finalize := func(f fixture) {
		newChangeAction(expert, registrytest.NewSave(1, 0, registrytest.ChunkCount))(f)
		newChangeAction(expert, &wire.TransferChange{Id: 1, State: finalizing})(f)
	}
	complete := newConfirmationAction(expert, &wire.ConfirmTransfers{StoreId: "store-2", Completed: ids})
	fail := newConfirmationAction(expert, &wire.ConfirmTransfers{StoreId: "store-2", Incomplete: ids})
	completeAsSender := newConfirmationAction(field, &wire.ConfirmTransfers{StoreId: "store-2", Completed: ids})
	completeElsewhere := newConfirmationAction(expert, &wire.ConfirmTransfers{StoreId: "store-3", Completed: ids})
	const confirmed, unconfirmed = "TRANSFER_COMPLETED false", "TRANSFER_FAILED true"

	for name, test := range map[string]struct {
		actions []action
		// expected has the state of each outcome event, and whether it is unconfirmed.
		expected []string
	}{
		"completed once":   {[]action{finalize, end, complete, complete, fail}, []string{confirmed}},
		"incomplete":       {[]action{finalize, end, fail, fail}, []string{unconfirmed}},
		"completed late":   {[]action{finalize, end, fail, complete}, []string{unconfirmed, confirmed}},
		"by the sender":    {[]action{finalize, end, completeAsSender}, nil},
		"by another store": {[]action{finalize, end, completeElsewhere}, nil},
		"before the end":   {[]action{finalize, complete, fail}, nil},
		"never verified":   {[]action{savePart, end, complete}, []string{"TRANSFER_FAILED false"}},
		"expired":          {[]action{finalize, newEndAction(wire.Reason_EXPIRED)}, []string{unconfirmed}},
		"after a restore":  {[]action{savePart, newEndAction(wire.Reason_REGISTRY_ROLLED_BACK), complete}, []string{confirmed}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			newChangeAction(field, registrytest.NewOffer(1))(f)
			for _, action := range test.actions {
				action(f)
			}
			var outcomes []string
			for _, event := range f.CopyOutbox().Events {
				if event.Kind == registry.EventKind_TRANSFER_FINISHED {
					outcomes = append(outcomes, fmt.Sprint(event.Transfer.State, event.Transfer.UnconfirmedSince != 0))
					require.Equal(t, event.Transfer.State == completed && event.SavedBytes == event.Transfer.File.Size,
						event.Transfer.Failure == "")
				}
			}
			require.Equal(t, test.expected, outcomes)
		})
	}
}

func TestEarlierFormatFailsVerifiedTransferAndRefusesConfirmation(t *testing.T) {
	f := newFixture(t)
	f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(1)))
	f.requireApplied(expert, registrytest.NewChanges(registrytest.NewSave(1, 0, registrytest.ChunkCount)),
		registrytest.NewChanges(&wire.TransferChange{Id: 1, State: finalizing}))
	confirmation := f.buildCommand(expert, 1, &wire.Request{Operation: &wire.Request_ConfirmTransfers{
		ConfirmTransfers: &wire.ConfirmTransfers{StoreId: "store-2", Completed: []uint64{1}},
	}})
	for _, command := range []*registry.Command{{End: wire.Reason_OPERATOR_ENDED}, confirmation} {
		command.SessionId, command.FormatVersion = sessionID, 2
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		f.Apply(encoded)
		require.Equal(t, failed, f.getSession().Transfers[0].State)
	}
}

func TestSenderRestoresItsCancellationsOnlyAfterARollback(t *testing.T) {
	for _, reason := range []wire.Reason{wire.Reason_REGISTRY_ROLLED_BACK, wire.Reason_OPERATOR_ENDED} {
		f, isRolledBack := newFixture(t), reason == wire.Reason_REGISTRY_ROLLED_BACK
		newChangeAction(field, registrytest.NewOffer(1))(f)
		newChangeAction(expert, registrytest.NewOffer(2))(f)
		f.applyCommand(&registry.Command{End: reason})
		newConfirmationAction(field, &wire.ConfirmTransfers{Cancelled: []uint64{1, 2, 3}})(f)
		session := f.getSession()
		require.Equal(t, isRolledBack, session.Transfers[0].State == wire.TransferState_TRANSFER_CANCELLED)
		require.NotEqual(t, wire.TransferState_TRANSFER_CANCELLED, session.Transfers[1].State)
		require.Equal(t, isRolledBack, len(f.BuildUpdate(session, 0).LostCancellations) == 1)
	}
}
