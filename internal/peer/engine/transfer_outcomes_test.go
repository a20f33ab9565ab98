package engine_test

import (
	"errors"
	"os"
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

func TestCompletedOfferIsNotRepeatedAfterTheRegistryHasPrunedIt(t *testing.T) {
	sender := startStoredInstance(t, t.TempDir())
	records := make([]*wire.Transfer, 3*wire.MaxUnfinishedTransferCount)
	for index := range records {
		records[index] = sender.buildRecord(wire.Role_EXPERT, wire.TransferState_TRANSFER_COMPLETED)
		records[index].Id += uint64(index)
	}
	sender.receiveRecords(records...)
	for _, isRegistered := range []bool{false, true} {
		// The earlier instance has released its outcomes.
		var state wire.PeerState
		encoded, err := sender.stored.LoadState()
		require.NoError(t, errors.Join(err, state.UnmarshalVT(encoded)))
		state.UnreleasedTransfers = nil
		encoded, err = state.MarshalVT()
		require.NoError(t, err)
		sender.SaveState(encoded)

		if sender = sender.startSuccessor(); isRegistered {
			sender.receiveRecords()
		}
		sender.offerFile()
		sender.receiveRecords()
		sender.runUntilIdle()
		require.Empty(t, sender.listProposedChanges())
		require.Equal(t, []wire.TransferState{wire.TransferState_TRANSFER_COMPLETED}, sender.listReportedStates())
	}
}

func TestReceiverAcceptsANewOfferUnderAPrunedID(t *testing.T) {
	receiver := startStoredInstance(t, t.TempDir())
	receiver.receiveRecords(receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_FAILED))
	receiver.runUntilIdle()
	stale := receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_ACTIVE)
	receiver.receiveRecords(stale)
	require.NotContains(t, receiver.listReportedStates(), wire.TransferState_TRANSFER_ACTIVE)
	offered := stale.CloneVT()
	offered.Version = 9
	receiver.receiveRecords(offered)
	require.Contains(t, receiver.listReportedStates(), wire.TransferState_TRANSFER_ACTIVE)
}

func TestRestartedReceiverRepeatsAnUnconfirmedFailure(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		receiver := startStoredInstance(t, directory)
		record := receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_FAILED)
		record.UnconfirmedSince, record.StoreId = 1, "another store"
		receiver.receiveRecords(record)
		receiver.runUntilIdle()
		require.Equal(t, []wire.TransferState{wire.TransferState_TRANSFER_FAILED}, receiver.listReportedStates())
	}
}

func TestSavedBytesDoNotDecreaseAcrossARestartOfTheSender(t *testing.T) {
	sender := startStoredInstance(t, t.TempDir())
	sender.offerFile()
	sender.receiveRecords(sender.buildRecord(wire.Role_EXPERT, wire.TransferState_TRANSFER_FINALIZING))
	reports := sender.startSuccessor().reports
	require.NotEmpty(t, reports)
	for _, report := range append(reports, sender.startSuccessor().reports...) {
		require.EqualValues(t, len(fileContent), report.SavedBytes, "the restarted sender reports fewer saved bytes")
	}
}

func TestVerifiedFileOfAMissingSessionIsWithheldUnlessItsOutcomeIsFinal(t *testing.T) {
	for _, areOutcomesFinal := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			receiver := startStoredInstance(t, t.TempDir())
			receiver.storeAllChunks()
			record := receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_ACTIVE)
			receiver.receiveRecords(record)
			if receiver.runUntilIdle(); restarts {
				receiver.startSuccessor().receiveRecords(record)
				receiver = receiver.startSuccessor()
			}
			receiver.HandleMessage(receiver.now, 1, &wire.ServerMessage{Error: &wire.SocketError{
				Code: wire.ErrorCode_SESSION_NOT_FOUND, AreOutcomesFinal: areOutcomesFinal,
			}})
			receiver.runUntilIdle()
			require.NoFileExists(t, filepath.Join(receiver.directory, fileName))
			outcome := receiver.reports[len(receiver.reports)-1]
			require.Equal(t, wire.TransferState_TRANSFER_FAILED, outcome.State)
			require.Empty(t, outcome.Location)
			location := filepath.Join(receiver.directory, ".galewright", "withheld", outcome.ID.String(), fileName)
			if content, err := os.ReadFile(location); areOutcomesFinal {
				require.ErrorIs(t, err, os.ErrNotExist, "restarts %t", restarts)
			} else {
				require.EqualValues(t, fileContent, content, "restarts %t", restarts)
				require.Contains(t, outcome.Failure, location)
			}
		}
	}
}

func TestCancelledOfferIsNotRepeatedAfterTheRegistryHasPrunedIt(t *testing.T) {
	sender := startStoredInstance(t, t.TempDir())
	sender.receiveRecords(sender.buildRecord(wire.Role_EXPERT, wire.TransferState_TRANSFER_CANCELLED))
	sender.runUntilIdle()
	sender = sender.startSuccessor()
	sender.receiveRecords()
	sender.offerFile()
	require.Empty(t, sender.listProposedChanges())
	require.Equal(t, []wire.TransferState{wire.TransferState_TRANSFER_CANCELLED}, sender.listReportedStates())
}
