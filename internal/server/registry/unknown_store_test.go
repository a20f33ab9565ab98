package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func (f fixture) registerExpert(instance *wire.Instance) {
	require.Equal(f.t, wire.Result_APPLIED, f.applyCommand(&registry.Command{
		FormatVersion: registry.UnknownStoreFormat, Register: &registry.RegisterInstance{Role: expert, Instance: instance},
	}).Code)
}

func (f fixture) requireTransferStates(expected wire.TransferState) {
	require.Len(f.t, f.getSession().Transfers, 2)
	for _, transfer := range f.getSession().Transfers {
		require.Equal(f.t, expected, transfer.State, "transfer %d", transfer.Id)
	}
}

func TestTransfersOfAnUnknownStoreFailOnlyOnceAnotherStoreIsNamed(t *testing.T) {
	const lastUnknownID = 40
	for storeID, expected := range map[string]wire.TransferState{
		registrytest.NewInstance(2).StoreId: wire.TransferState_TRANSFER_ACTIVE, "other": wire.TransferState_TRANSFER_FAILED,
	} {
		// The instance itself names the store, or its successor.
		for _, namingID := range []uint64{lastUnknownID, lastUnknownID + 1} {
			f := newFixture(t)
			f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(1)))
			f.requireApplied(expert, registrytest.NewChanges(registrytest.NewOffer(2), registrytest.NewSave(1, 0, 1)))
			var unknown *wire.Instance
			// There are more of them than the registry remembers.
			for id := uint64(3); id <= lastUnknownID; id++ {
				unknown = registrytest.NewInstance(id)
				unknown.IsStoreUnknown = true
				f.registerExpert(unknown)
			}
			f.requireTransferStates(wire.TransferState_TRANSFER_ACTIVE)
			require.Equal(t, wire.Result_STALE, f.submitRequest(expert, registrytest.NewChanges(registrytest.NewSave(1, 1, 2))))

			f.registerExpert(&wire.Instance{Id: namingID, StoreId: storeID, StartCount: 2})
			f.requireTransferStates(expected)
			if namingID == lastUnknownID {
				f.registerExpert(unknown) // An earlier hello is delayed.
			}
			require.False(t, f.getSession().AwaitsStore(expert))
			require.Equal(t, storeID, f.getSession().GetPeer(expert).Instance.StoreId)
		}
	}
}
