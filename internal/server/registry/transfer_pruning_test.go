package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// finalizeTransfer offers the transfer id and verifies it.
func (f fixture) finalizeTransfer(id uint64) {
	verified := registrytest.NewSave(id, 0, registrytest.ChunkCount)
	verified.State = finalizing
	f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(id)))
	f.requireApplied(expert, registrytest.NewChanges(verified))
}

func TestRepeatedOfferKeepsAPrunedCompletionOrCancellation(t *testing.T) {
	const cancelledID, failedID, completedID = 1, 2, 3
	f := newFixture(t)
	f.requireApplied(field,
		registrytest.NewChanges(registrytest.NewOffer(cancelledID), registrytest.NewOffer(failedID)),
		registrytest.NewChanges(&wire.TransferChange{Id: failedID, State: wire.TransferState_TRANSFER_FAILED}),
		&wire.Request{Operation: &wire.Request_SetIntent{
			SetIntent: &wire.Intent{Generation: 1, Sequence: 1, CancelledTransfers: []uint64{cancelledID}},
		}})
	for index := range uint64(registry.MaxFinishedTransferCount + 1) {
		f.finalizeTransfer(completedID + index)
		f.requireApplied(expert,
			registrytest.NewChanges(&wire.TransferChange{Id: completedID + index, State: wire.TransferState_TRANSFER_COMPLETED}))
	}
	f.requireApplied(field, &wire.Request{Operation: &wire.Request_SetIntent{SetIntent: &wire.Intent{Generation: 1, Sequence: 2}}})
	require.NoError(t, f.Restore(f.takeSnapshot()))

	for id, expected := range map[uint64]wire.TransferState{
		cancelledID: wire.TransferState_TRANSFER_CANCELLED, failedID: active, completedID: wire.TransferState_TRANSFER_COMPLETED,
	} {
		require.Nil(t, f.FindTransfer(f.getSession(), id))
		f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(id)))
		require.Equal(t, expected, f.FindTransfer(f.getSession(), id).State)
		require.Equal(t, f.getSession().SizeVT(), f.MeasureSession(f.getSession()))
	}
	require.Equal(t, f.getSession().GetPeer(expert).Instance.StoreId, f.FindTransfer(f.getSession(), completedID).StoreId)
}
