package transfer

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

var fuzzedFile = &wire.FileInfo{
	Name: "scan.bin", Size: 2*wire.ChunkSize + 1, Digest: make([]byte, 32), ChunkSize: wire.ChunkSize,
}

// FuzzSegmentReceived requires that the inventory after any two segments is valid for the file.
func FuzzSegmentReceived(f *testing.F) {
	header := binary.BigEndian.AppendUint64(nil, 1)
	f.Add(append(append(header, 0, 2, 0), make([]byte, 33)...), append(append(header[:8:8], 0, 1, 7), make([]byte, 1093)...))
	f.Add(append(header[:8:8], 0xff, 0xff, 0xff), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		manager := NewManager(wire.Role_EXPERT, "store")
		manager.SetEpoch(1)
		manager.HandleRecord(&wire.Transfer{
			Id: 1, Sender: wire.Role_FIELD, File: fuzzedFile, State: wire.TransferState_TRANSFER_ACTIVE,
		})
		operations, _ := manager.Poll(0, 0)
		require.NoError(t, manager.HandleResult(0, Result{Operation: operations[0]}))
		for _, segment := range [][]byte{first, second} {
			if _, err := manager.Receiver.HandleSegment(0, 1, segment); err != nil {
				require.ErrorIs(t, err, wire.ErrMalformed)
			}
		}
		require.LessOrEqual(t, manager.Receiver.GetUniqueBytes(), uint64(len(first)+len(second)))
		manager.Receiver.HandleQuery(1)
		for _, inventory := range manager.Receiver.TakeInventories() {
			_, _, err := parseInventory(inventory, fuzzedFile)
			require.NoError(t, err)
		}
	})
}

// FuzzHandleInventory requires that a true inventory under a new epoch undoes any other.
func FuzzHandleInventory(f *testing.F) {
	for _, inventory := range []*Inventory{
		{Transfer: 1, RunLengths: []uint32{0, 3}},
		{Transfer: 1, RunLengths: []uint32{1<<32 - 1, 2}},
		{Transfer: 1, PartialIndexes: []uint32{1}, PartialMasks: []uint64{5}},
	} {
		encoded, err := inventory.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		manager := NewManager(wire.Role_FIELD, "store")
		manager.SetEpoch(1)
		manager.HandleRecord(&wire.Transfer{
			Id: 1, Sender: wire.Role_FIELD, File: fuzzedFile, State: wire.TransferState_TRANSFER_ACTIVE,
		})
		if inventory := new(Inventory); inventory.UnmarshalVT(encoded) == nil {
			_ = manager.Sender.HandleInventory(inventory)
		}
		manager.SetEpoch(2)
		require.NoError(t, manager.Sender.HandleInventory(&Inventory{Transfer: 1}))
		operations, _ := manager.Poll(0, 100_000_000)
		require.Len(t, operations[0].Chunks, 3)
	})
}
