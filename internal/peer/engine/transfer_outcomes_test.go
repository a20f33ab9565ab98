package engine_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func (i *storedInstance) receiveSessionNotFound() {
	i.HandleMessage(i.now, 1, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_SESSION_NOT_FOUND}})
	i.runUntilIdle()
}

func TestReceiverOfDeletedSessionPublishesOnlyAFinalizingFile(t *testing.T) {
	for known, expected := range map[wire.TransferState]wire.TransferState{
		// The sender may have cancelled an active transfer.
		wire.TransferState_TRANSFER_ACTIVE:     wire.TransferState_TRANSFER_FAILED,
		wire.TransferState_TRANSFER_FINALIZING: wire.TransferState_TRANSFER_COMPLETED,
	} {
		for _, restarts := range []bool{false, true} {
			receiver := startStoredInstance(t, t.TempDir())
			receiver.storeAllChunks()
			receiver.receiveRecords(receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_ACTIVE))
			if receiver.receiveRecords(receiver.buildRecord(wire.Role_FIELD, known)); restarts {
				receiver = receiver.startSuccessor()
			}
			receiver.receiveSessionNotFound()
			require.Contains(t, receiver.listReportedStates(), expected, "known %v, restarts %t", known, restarts)
			published, err := filepath.Glob(filepath.Join(receiver.directory, fileName))
			require.NoError(t, err)
			require.Equal(t, expected == wire.TransferState_TRANSFER_COMPLETED, len(published) == 1)
		}
	}
}

func TestRepeatedOfferKeepsItsOutcomeWhenTheSessionEndsFirst(t *testing.T) {
	for _, outcome := range []wire.TransferState{
		wire.TransferState_TRANSFER_COMPLETED, wire.TransferState_TRANSFER_CANCELLED,
	} {
		sender := startStoredInstance(t, t.TempDir())
		sender.offerFile()
		sender.receiveRecords(sender.buildRecord(wire.Role_EXPERT, outcome))
		sender.receiveSessionNotFound()

		sender = sender.startSuccessor()
		sender.offerFile()
		sender.receiveRegistration(&wire.Update{CreatedAtMs: 1, EndReason: wire.Reason_USER_LEFT}, 2, nil)
		sender.runUntilIdle()
		require.Equal(t, []wire.TransferState{outcome}, sender.listReportedStates())
	}
}

func TestFinalizingFileThatAnOlderStoreLacksFailsAsUnconfirmed(t *testing.T) {
	receiver := startStoredInstance(t, t.TempDir())
	receiver.receiveRecords(receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_FINALIZING))
	receiver.runUntilIdle()
	changes := receiver.listProposedChanges()
	require.Len(t, changes, 1)
	require.Contains(t, changes[0].Failure, wire.UnconfirmedFailureSuffix)
}
