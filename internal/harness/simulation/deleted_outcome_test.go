package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/leader"
	"github.com/galewright/galewright/internal/wire"
)

// startFileSession returns a joined session without video, on one node.
func startFileSession() (*simulator, *session) {
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	chosen.isVideoDisabled = true
	sim := newSimulator(1, nil)
	sim.startCluster(config{nodeCount: 1, relayCount: 1})
	s := sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
	s.startPeers()
	sim.RunFor(joinDuration)
	return sim, s
}

func (i *instance) hasVerifiedFile(id wire.TransferID) bool {
	var state wire.PeerState
	checkError(state.UnmarshalVT(i.state))
	return slices.ContainsFunc(state.OtherTransfers, func(stored *wire.Transfer) bool {
		return stored.Id == uint64(id) && stored.StoreId != ""
	})
}

const cancelledFileMessage = "the receiver published a cancelled file"

// checkMissedCancellation cancels a verified file of a crashed receiver, which returns after the session's deletion.
// With hasUnconfirmedTransfer, another transfer is finalizing at the crash.
func checkMissedCancellation(t *testing.T, hasUnconfirmedTransfer bool) {
	sim, s := startFileSession()
	sender, receiver := s.field.getNewestInstance(), s.expert.getNewestInstance()
	sender.sendFile(0)
	sender.sendFile(chunkSize)
	other, cancelled := s.files[0], s.files[1]
	otherState := wire.TransferState_TRANSFER_ACTIVE
	if hasUnconfirmedTransfer {
		otherState = wire.TransferState_TRANSFER_FINALIZING
	}
	for deadline := sim.Now() + time.Minute; receiver.transfers[other.id].State != otherState; sim.RunFor(timerResolution / 2) {
		require.Less(t, sim.Now(), deadline, "the other transfer is not %v", otherState)
	}
	restoreLinks := s.expert.impairLinks(uplinkOnly, signalingBlackout)
	require.True(t, sim.RunUntil(time.Minute, func() bool { return receiver.hasVerifiedFile(cancelled.id) }))
	require.NoError(t, receiver.writeState())
	s.expert.crashDevice(true)

	sender.applyAction(choiceKey{wire.Setting_CANCEL_TRANSFER, cancelled.id}, true)
	sim.RunFor(time.Second)
	require.Equal(t, wire.TransferState_TRANSFER_CANCELLED, sender.transfers[cancelled.id].State)
	require.Equal(t, otherState, sender.transfers[other.id].State)
	sender.applyAction(leaveKey, true)
	sim.RunFor(leader.DefaultRetention + 2*time.Minute)
	require.Nil(t, sim.cluster.readSession(s.id))

	restoreLinks()
	s.expert.startInstance()
	require.True(t, sim.RunUntil(time.Minute, func() bool { return s.expert.getNewestInstance().isStopped }))
	require.Equal(t, hasUnconfirmedTransfer, other.hashReceivedFile() != nil, "the other file is published only if it was finalizing")
	require.Nil(t, cancelled.hashReceivedFile(), cancelledFileMessage)
}

func TestMissedCancellationHoldsAfterSessionDeletion(t *testing.T) {
	checkMissedCancellation(t, false)
}

func TestMissedCancellationHoldsAfterSessionDeletionWithAnUnconfirmedTransfer(t *testing.T) {
	checkMissedCancellation(t, true)
}

const duplicateFileMessage = "the receiver published the file twice"

// checkRepeatedOffer completes one file and laterFileCount more, and then offers the first again from an empty store.
func checkRepeatedOffer(t *testing.T, laterFileCount int) {
	const filesPerBatch = 32
	sim, s := startFileSession()
	completeFiles := func(count, size int) {
		sender := s.field.getNewestInstance()
		for range count {
			sender.sendFile(size)
		}
		for _, file := range s.files[len(s.files)-count:] {
			require.True(t, sim.RunUntil(time.Minute, func() bool {
				return sender.transfers[file.id].State == wire.TransferState_TRANSFER_COMPLETED
			}))
		}
	}
	completeFiles(1, chunkSize)
	for remainingCount := laterFileCount; remainingCount > 0; remainingCount -= filesPerBatch {
		completeFiles(min(remainingCount, filesPerBatch), 0)
	}

	s.field.changeDevice()
	require.Len(t, s.field.disks, 2)
	sim.RunFor(joinDuration)
	sender, file := s.field.getNewestInstance(), s.files[0]
	require.NoError(t, sender.changeDurably(func(now time.Duration) error {
		return sender.engine.SendFile(now, &wire.OutgoingFile{Id: uint64(file.id), File: file.info, Source: file.info.Name})
	}))
	sim.RunFor(time.Minute)
	assertCompleted(t, file.id, s.field)
	_, isDuplicated := s.expert.getDisk().ReadDurable("file-1 (1).bin")
	require.False(t, isDuplicated, duplicateFileMessage)
}

func TestOfferFromAnotherStoreDoesNotDuplicateARecordedFile(t *testing.T) {
	// The file is older than the 8 KiB of records that a new instance receives.
	checkRepeatedOffer(t, 256)
}

func TestOfferFromAnotherStoreDoesNotDuplicateAPrunedFile(t *testing.T) {
	t.Parallel()
	checkRepeatedOffer(t, registry.MaxFinishedTransferCount)
}
