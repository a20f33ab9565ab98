package engine_test

import (
	"crypto/sha256"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/wire"
)

const (
	fileID      = 7
	fileName    = "scan.bin"
	fileContent = "content"
)

var fileDigest = sha256.Sum256([]byte(fileContent))

func newFileInfo() *wire.FileInfo {
	return &wire.FileInfo{Name: fileName, Size: uint64(len(fileContent)), ChunkSize: wire.ChunkSize, Digest: fileDigest[:]}
}

// storedInstance is an expert on a directory store. Its field peer is offline, so it gets no epoch.
type storedInstance struct {
	*driver
	t          *testing.T
	directory  string
	instance   *wire.Instance
	stored     store.Session
	executor   *transferio.Executor
	operations []transfer.Operation
	reports    []transfer.Progress
	settings   engine.Settings
}

func (i *storedInstance) SaveState(state []byte)                   { require.NoError(i.t, i.stored.SaveState(state)) }
func (i *storedInstance) SettingsChanged(settings engine.Settings) { i.settings = settings }
func (*storedInstance) EngineStopped()                             {}

func (i *storedInstance) StartOperation(operation transfer.Operation) {
	i.operations = append(i.operations, operation)
}

func (i *storedInstance) TransferProgressed(progress transfer.Progress) {
	i.reports = append(i.reports, progress)
}

func startStoredInstance(t *testing.T, directory string) *storedInstance {
	stored, err := chunkstore.New(directory).OpenSession("session", wire.Role_EXPERT)
	require.NoError(t, err)
	state, err := stored.LoadState()
	require.NoError(t, err)
	storeID, startCount := stored.GetIdentity()
	i := &storedInstance{
		driver: &driver{now: time.Hour}, t: t, directory: directory, stored: stored,
		instance: &wire.Instance{Id: startCount, StoreId: storeID, StartCount: startCount},
		executor: transferio.NewExecutor(stored, func(wire.TransferID) (io.ReaderAt, error) {
			return strings.NewReader(fileContent), nil
		}),
	}
	t.Cleanup(i.executor.Close)
	i.Engine, err = engine.New(i.now, engine.Config{
		Role: wire.Role_EXPERT, Instance: i.instance, NodeURLs: []string{"wss://node"}, State: state,
	}, i)
	require.NoError(t, err)
	i.runUntilIdle()
	i.HandleSocketOpen(i.now, 1, "")
	return i
}

func (i *storedInstance) startSuccessor() *storedInstance {
	return startStoredInstance(i.t, i.directory)
}

func (i *storedInstance) runUntilIdle() {
	for i.advanceBy(time.Millisecond); len(i.operations) > 0; i.advanceBy(time.Millisecond) {
		operation := i.operations[0]
		i.operations = i.operations[1:]
		i.HandleOperationResult(i.now, i.executor.Execute(operation))
	}
}

// receiveRegistration delivers update with this instance as the role's generation, and starts no operation.
func (i *storedInstance) receiveRegistration(update *wire.Update, generation uint64, intent *wire.Intent) {
	update.Version = 10 * generation
	update.Peers = []*wire.Peer{{Role: wire.Role_EXPERT, Instance: i.instance, Generation: generation, Intent: intent}}
	i.HandleMessage(i.now, 1, &wire.ServerMessage{Update: update})
	i.advanceBy(time.Millisecond)
}

// receiveRecords registers the instance in the session of its predecessors.
func (i *storedInstance) receiveRecords(records ...*wire.Transfer) {
	i.receiveRegistration(&wire.Update{CreatedAtMs: 1, Transfers: records}, i.instance.StartCount, nil)
}

func (i *storedInstance) buildRecord(sender wire.Role, state wire.TransferState) *wire.Transfer {
	record := &wire.Transfer{Id: fileID, Version: uint64(state), Sender: sender, File: newFileInfo(), State: state}
	if state == wire.TransferState_TRANSFER_FINALIZING || state == wire.TransferState_TRANSFER_COMPLETED {
		record.Saved, record.StoreId = record.File.ListChunks(), i.instance.StoreId
	}
	return record
}

func (i *storedInstance) offerFile() {
	require.NoError(i.t, i.SendFile(i.now, &wire.OutgoingFile{Id: fileID, File: newFileInfo(), WholeSource: true}))
	i.runUntilIdle()
}

// storeAllChunks stands for the reception of the file.
func (i *storedInstance) storeAllChunks() {
	file, _, err := i.stored.OpenFile(0, fileID, newFileInfo())
	require.NoError(i.t, err)
	require.NoError(i.t, file.WriteChunk(0, 0, []byte(fileContent), fileDigest))
	_, err = file.Sync()
	require.NoError(i.t, err)
	require.NoError(i.t, file.Close())
}

func (i *storedInstance) listReportedStates() (states []wire.TransferState) {
	for _, report := range i.reports {
		states = append(states, report.State)
	}
	return states
}

func (i *storedInstance) listProposedChanges() (changes []*wire.TransferChange) {
	for _, message := range i.messages {
		for _, request := range message.Requests {
			changes = append(changes, request.GetChangeTransfers().GetChanges()...)
		}
	}
	return changes
}

func TestRestartedSenderReportsCompletionWhileTheReceiverIsOffline(t *testing.T) {
	sender := startStoredInstance(t, t.TempDir())
	sender.offerFile()
	sender = sender.startSuccessor()
	sender.receiveRecords(sender.buildRecord(wire.Role_EXPERT, wire.TransferState_TRANSFER_COMPLETED))
	sender.runUntilIdle()
	require.Contains(t, sender.listReportedStates(), wire.TransferState_TRANSFER_COMPLETED)
}

func TestFinishedTransferDoesNotCountTowardTheLimit(t *testing.T) {
	sender := startStoredInstance(t, t.TempDir())
	sender.receiveRecords(sender.buildRecord(wire.Role_EXPERT, wire.TransferState_TRANSFER_COMPLETED))
	for index := range uint64(wire.MaxUnfinishedTransferCount) {
		require.NoError(t, sender.SendFile(sender.now, &wire.OutgoingFile{Id: fileID + 1 + index, File: newFileInfo()}))
	}
	err := sender.SendFile(sender.now, &wire.OutgoingFile{Id: 1, File: newFileInfo()})
	require.ErrorIs(t, err, transfer.ErrTooManyTransfers)
}

func TestSenderRestartsWithAFullQueueAndAnUnreportedCompletion(t *testing.T) {
	sender := startStoredInstance(t, t.TempDir())
	sender.offerFile()
	completed := sender.buildRecord(wire.Role_EXPERT, wire.TransferState_TRANSFER_COMPLETED)
	sender.receiveRecords(completed)
	for index := range uint64(wire.MaxUnfinishedTransferCount) {
		require.NoError(t, sender.SendFile(sender.now, &wire.OutgoingFile{Id: fileID + 1 + index, File: newFileInfo()}))
	}
	sender.advanceBy(time.Millisecond)
	require.NotContains(t, sender.listReportedStates(), wire.TransferState_TRANSFER_COMPLETED)
	sender = sender.startSuccessor()
	require.NotNil(t, sender.FindOutgoingFile(fileID))
	require.NotNil(t, sender.FindOutgoingFile(fileID+wire.MaxUnfinishedTransferCount))
}

func TestRestartedReceiverVerifiesAndPublishesWhileTheSenderIsOffline(t *testing.T) {
	receiver := startStoredInstance(t, t.TempDir())
	receiver.storeAllChunks()
	receiver = receiver.startSuccessor()
	receiver.receiveRecords(receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_ACTIVE))
	receiver.runUntilIdle()
	changes := receiver.listProposedChanges()
	require.Len(t, changes, 1)
	require.Equal(t, wire.TransferState_TRANSFER_FINALIZING, changes[0].State)

	receiver = receiver.startSuccessor()
	receiver.receiveRecords(receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_FINALIZING))
	receiver.runUntilIdle()
	require.FileExists(t, filepath.Join(receiver.directory, fileName))
}

func TestDiskTimeoutDoesNotRunWhileTheStatusCannotShowIt(t *testing.T) {
	receiver := startStoredInstance(t, t.TempDir())
	receiver.storeAllChunks()
	receiver.receiveRecords(receiver.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_FINALIZING))
	for range 3 {
		require.Len(t, receiver.operations, 1)
		receiver.HandleOperationResult(receiver.now, transfer.Result{Operation: receiver.operations[0], Err: syscall.ENOSPC})
		receiver.operations = nil
		receiver.advanceBy(transfer.DiskTimeout)
	}
	require.NotEqual(t, wire.Reason_STORAGE_BACKPRESSURE, receiver.status.Reason)
	receiver.runUntilIdle()
	require.FileExists(t, filepath.Join(receiver.directory, fileName))
}
