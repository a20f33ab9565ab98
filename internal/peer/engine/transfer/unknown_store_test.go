package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// newSavedReceiver has transfer 1, of which a chunk is saved in the store "store", and transfer 2, which has none.
func newSavedReceiver(storeID string) *Manager {
	manager := NewManager(wire.Role_EXPERT, storeID)
	if storeID == "" {
		manager.MarkStoreUnknown()
	}
	manager.SetEpoch(1)
	offered := &wire.Transfer{Id: 2, Sender: wire.Role_FIELD, File: fuzzedFile, State: wire.TransferState_TRANSFER_ACTIVE}
	saved := offered.CloneVT()
	saved.Id, saved.StoreId, saved.Saved = 1, "store", wire.Ranges{}.Add(0, 1)
	manager.HandleRecord(saved)
	manager.HandleRecord(offered)
	return manager
}

func TestUnreadableStoreFailsNoTransferAtTheDiskTimeout(t *testing.T) {
	for _, storeID := range []string{"store", ""} {
		manager := newSavedReceiver(storeID)
		for now := time.Second; now < 2*DiskTimeout; now += time.Second {
			operations, _ := manager.Poll(now, 0)
			require.Equal(t, storeID == "", len(operations) == 0, "only a known store gets operations")
			for _, operation := range operations {
				require.NoError(t, manager.HandleResult(now, Result{Operation: operation, Err: store.ErrUnreadable}))
			}
			require.Empty(t, manager.TakeChanges(now))
		}
		require.Equal(t, wire.Reason_STORAGE_BACKPRESSURE, manager.Receiver.GetHealth().Backpressure)
	}
}

func TestClearedStoreFailsOnlyTheTransfersWithChunks(t *testing.T) {
	manager := newSavedReceiver("store")
	manager.SetIntent([]uint64{1}, nil)
	manager.HandleClearedStore()
	expected := &wire.TransferChange{Id: 1, State: wire.TransferState_TRANSFER_FAILED, Failure: ErrChunksLost.Error()}
	require.Equal(t, []*wire.TransferChange{expected}, manager.TakeChanges(time.Second))
}
