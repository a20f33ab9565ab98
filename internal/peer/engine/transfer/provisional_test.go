package transfer

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

// provisionalFixture is a receiver whose disk operations succeed at once.
type provisionalFixture struct {
	*Manager
	state wire.PeerState
}

func newProvisionalFixture() *provisionalFixture {
	return &provisionalFixture{Manager: NewManager(wire.Role_EXPERT, "store")}
}

func newOffer(id, size uint64) *wire.Transfer {
	return &wire.Transfer{Id: id, File: &wire.FileInfo{
		Name: "scan.bin", Size: size, Digest: make([]byte, sha256.Size), ChunkSize: wire.ChunkSize,
	}}
}

func (f *provisionalFixture) offerFile(id, size uint64) {
	f.HandlePeerOffers(&wire.PeerMessage{Offers: []*wire.Transfer{newOffer(id, size)}}, &f.state)
}

func (f *provisionalFixture) commitOffer(id, size uint64) {
	record := newOffer(id, size)
	record.Sender, record.State, record.Version = wire.Role_FIELD, wire.TransferState_TRANSFER_ACTIVE, 1
	f.HandleRecord(record)
}

// runOperations returns the kinds of all operations that become due. An opened file has all its chunks.
func (f *provisionalFixture) runOperations(t *testing.T) (kinds []OperationKind) {
	for {
		operations, _ := f.Poll(1, 0)
		if f.UpdateProvisionalList(&f.state); len(operations) == 0 {
			return kinds
		}
		for _, operation := range operations {
			kinds = append(kinds, operation.Kind)
			result := Result{Operation: operation}
			if operation.Kind == OpenFile {
				result.Durable = operation.File.ListChunks()
			}
			require.NoError(t, f.HandleResult(1, result))
		}
	}
}

func TestProvisionalFileIsListedBeforeItIsOpenedAndUnlistedBeforeItIsSaved(t *testing.T) {
	f := newProvisionalFixture()
	f.offerFile(1, 100)
	require.Equal(t, []OperationKind{AwaitState, OpenFile}, f.runOperations(t))
	require.Equal(t, []uint64{1}, f.state.ProvisionalTransfers)
	require.Nil(t, f.TakeChanges(1))

	f.commitOffer(1, 100)
	require.Nil(t, f.TakeChanges(1))
	require.Equal(t, []OperationKind{AwaitState, VerifyFile, AwaitState}, f.runOperations(t))
	require.Empty(t, f.state.ProvisionalTransfers)
	require.Equal(t, wire.TransferState_TRANSFER_FINALIZING, f.TakeChanges(1)[0].State)
}

func TestRecordOfAnotherFileReplacesAProvisionalOne(t *testing.T) {
	f := newProvisionalFixture()
	f.offerFile(1, 100)
	f.runOperations(t)
	f.commitOffer(1, 200)
	require.Equal(t, []OperationKind{RemoveFile, AwaitState, OpenFile, VerifyFile, AwaitState}, f.runOperations(t))
	require.EqualValues(t, 200, f.Receiver.byID[1].file.Size)
}

func TestProvisionalFilesAreBounded(t *testing.T) {
	for size, expectedCount := range map[uint64]int{0: MaxProvisionalCount, MaxProvisionalSize / 3: 3} {
		f := newProvisionalFixture()
		for id := range uint64(2 * MaxProvisionalCount) {
			f.offerFile(1+id, size)
		}
		f.runOperations(t)
		require.Len(t, f.state.ProvisionalTransfers, expectedCount)

		f.HandlePeerOffers(&wire.PeerMessage{WithdrawnOffers: []uint64{1}}, &f.state)
		f.offerFile(1000, size)
		require.Equal(t, []OperationKind{RemoveFile}, f.runOperations(t), "a file counts until it is removed")
		f.offerFile(1000, size)
		f.runOperations(t)
		require.Contains(t, f.state.ProvisionalTransfers, uint64(1000))
	}
}

func TestWithdrawalAndOfferLeaveRegisteredAndPublishedFilesAlone(t *testing.T) {
	f := newProvisionalFixture()
	f.state.ReceivedTransfers = []uint64{2}
	f.commitOffer(1, 100)
	f.runOperations(t)
	f.HandlePeerOffers(&wire.PeerMessage{WithdrawnOffers: []uint64{1, 2}}, &f.state)
	f.offerFile(2, 100)
	require.Empty(t, f.runOperations(t))
}
