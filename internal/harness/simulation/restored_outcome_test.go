package simulation

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/leader"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// backUpShard returns a function that replaces the only node with an empty one, and restores the shard of s into it.
func backUpShard(t *testing.T, s *session) (restoreBackup func()) {
	sim, shard := s.simulator, nodewire.GetShard(s.id, shardCount)
	node := sim.cluster.servers[0]
	backup, err := node.process.replicas[shard].(*registry.Registry).Snapshot()
	require.NoError(t, err)
	return func() {
		node.stopProcess(true)
		sim.cluster = newCluster(sim)
		require.True(t, sim.RunUntil(bootstrapTimeout, sim.cluster.IsReady))
		command := &registry.Command{TimeMs: sim.getWallTime().UnixMilli(), Restore: &registry.RestoreChunk{Data: backup, IsLast: true}}
		node = sim.cluster.servers[0]
		node.Execute(func() { require.NoError(t, node.Propose(shard, command.Encode(), func(any, error) {})) })
		require.True(t, sim.RunUntil(time.Second, func() bool { return sim.cluster.readSession(s.id) != nil }))
		node.stopProcess(true)
		node.Start()
		require.True(t, sim.RunUntil(bootstrapTimeout, sim.cluster.IsReady))
	}
}

type restoredCancellation struct{ isOfferLost, isCancellationLost, restartsPeers, isReceiverFirst, isSessionDeleted bool }

// checkCancellationAfterRestore cancels a file that a receiver without signaling has verified.
func checkCancellationAfterRestore(t *testing.T, test restoredCancellation) {
	sim, s := startFileSession()
	restoreBackup := backUpShard(t, s)
	receiver := s.expert.getNewestInstance()
	s.field.getNewestInstance().sendFile(chunkSize)
	file := s.files[0]
	unblockSignaling := s.expert.impairLinks(uplinkOnly, signalingBlackout)
	require.True(t, sim.RunUntil(time.Minute, func() bool { return receiver.hasVerifiedFile(file.id) }))
	require.NoError(t, receiver.writeState())
	reconnectReceiver := s.expert.impairLinks(bothDirections, blackout)
	if unblockSignaling(); !test.isOfferLost {
		restoreBackup = backUpShard(t, s)
	}
	cancelFile := func() {
		sender := s.field.getNewestInstance()
		sender.applyAction(choiceKey{wire.Setting_CANCEL_TRANSFER, file.id}, true)
		sim.RunFor(time.Second)
		require.Equal(t, wire.TransferState_TRANSFER_CANCELLED, sender.transfers[file.id].State)
		// The next intent no longer lists the transfer.
		sender.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
		sim.RunFor(time.Second)
	}
	if test.isCancellationLost {
		cancelFile()
	}
	reconnectSender := s.field.impairLinks(bothDirections, blackout)
	if restoreBackup(); test.restartsPeers {
		for _, restarted := range []*peer{s.field, s.expert} {
			restarted.crashDevice(true)
			restarted.startInstance()
		}
	}
	if !test.isReceiverFirst {
		reconnectSender()
		sim.RunFor(time.Minute)
	}
	if !test.isCancellationLost {
		cancelFile()
	}
	expectedState := wire.TransferState_TRANSFER_CANCELLED
	if test.isSessionDeleted {
		sim.RunFor(leader.DefaultRetention + 2*time.Minute)
		require.Nil(t, sim.cluster.readSession(s.id))
		// A tombstone does not tell a cancellation from a failure.
		expectedState = wire.TransferState_TRANSFER_FAILED
	}

	reconnectReceiver()
	sim.RunFor(time.Minute)
	require.Nil(t, file.hashReceivedFile(), cancelledFileMessage)
	if test.isReceiverFirst {
		reconnectSender()
		sim.RunFor(time.Minute)
		require.Nil(t, file.hashReceivedFile(), cancelledFileMessage)
	}
	if test.isReceiverFirst && test.isOfferLost {
		// The receiver has ended the session, and has waited for the sender in vain.
		expectedState = wire.TransferState_TRANSFER_FAILED
		file.requireWithheld(t)
	}
	require.Equal(t, expectedState, s.expert.getNewestInstance().transfers[file.id].State)
}

func TestMissedCancellationHoldsAfterARestore(t *testing.T) {
	for _, test := range []restoredCancellation{{}, {isCancellationLost: true}, {isCancellationLost: true, isOfferLost: true}} {
		for _, test.restartsPeers = range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) { checkCancellationAfterRestore(t, test) })
		}
	}
}

func TestMissedCancellationHoldsAfterARestoreWhileTheSenderIsOffline(t *testing.T) {
	for _, test := range []restoredCancellation{{}, {isOfferLost: true}} {
		test.isCancellationLost, test.isReceiverFirst = true, true
		for _, test.restartsPeers = range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) { checkCancellationAfterRestore(t, test) })
		}
	}
}

// requireWithheld requires that the expert keeps the file durably and unpublished, and has said where.
func (f *sourceFile) requireWithheld(t *testing.T) {
	receiver, path := f.sender.peer.getOtherPeer(), ".galewright/withheld/"+f.id.String()+"/"+f.info.Name
	content, isKept := receiver.getDisk().ReadDurable(path)
	require.True(t, isKept, "the receiver deleted a verified file")
	require.EqualValues(t, f.info.Digest, new(sha256.Sum256(content))[:])
	require.Nil(t, f.hashReceivedFile())
	outcome := receiver.getNewestInstance().transfers[f.id]
	require.Equal(t, wire.TransferState_TRANSFER_FAILED, outcome.State)
	require.Contains(t, outcome.Failure, filepath.FromSlash(path))
}

// The file arrives while no node runs. The backup lacks a later choice, so the restore ends the session.
func TestFileThatArrivedWithoutARegistryIsPublishedOnItsSendersApproval(t *testing.T) {
	for _, isOfferLost := range []bool{false, true} {
		for _, senderDelay := range []time.Duration{0, 10 * time.Second} {
			sim, s := startFileSession()
			restoreBackup := backUpShard(t, s)
			sender, receiver := s.field.getNewestInstance(), s.expert.getNewestInstance()
			sender.sendFile(64 * chunkSize)
			file := s.files[0]
			require.True(t, sim.RunUntil(time.Minute, func() bool { return receiver.transfers[file.id].State == wire.TransferState_TRANSFER_ACTIVE }))
			if !isOfferLost {
				restoreBackup = backUpShard(t, s)
			}
			receiver.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
			sim.RunFor(100 * time.Millisecond)
			sim.cluster.servers[0].stopProcess(true)
			require.True(t, sim.RunUntil(time.Minute, func() bool { return receiver.hasVerifiedFile(file.id) }))
			reconnectSender := s.field.impairLinks(bothDirections, blackout)
			sim.cluster.servers[0].Start()
			restoreBackup()
			require.True(t, sim.RunUntil(time.Minute, func() bool { return sim.cluster.readSession(s.id).HasEnded() }))
			sim.RunFor(senderDelay)
			require.Nil(t, file.hashReceivedFile())

			reconnectSender()
			sim.RunFor(time.Minute)
			require.NotNil(t, file.hashReceivedFile(), "offer lost %t, sender delay %v", isOfferLost, senderDelay)
			if assertCompleted(t, file.id, s.expert); !isOfferLost {
				assertCompleted(t, file.id, s.field)
			}
		}
	}
}

// The transfer is paused, so no save follows the rollback.
func TestTransferOfAnOnlineReceiverEndsConfirmedAfterARollback(t *testing.T) {
	for _, losesCommit := range []bool{false, true} {
		sim, s := startFileSession()
		sender := s.field.getNewestInstance()
		sender.sendFile(64 * chunkSize)
		file := s.files[0]
		sender.applyAction(choiceKey{wire.Setting_PAUSE_TRANSFER, file.id}, true)
		sim.RunFor(5 * time.Second)
		restoreBackup := backUpShard(t, s)
		if losesCommit {
			sender.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
			sim.RunFor(time.Second)
		}
		restoreBackup()
		sim.RunFor(time.Minute)
		if require.Equal(t, losesCommit, sim.cluster.readSession(s.id).HasEnded()); !losesCommit {
			require.Equal(t, wire.Status_HEALTHY, sender.status.Status)
			// Both peers have returned, so no confirmation is needed.
			s.expert.crashDevice(true)
			s.field.leaveCall()
			sim.RunFor(time.Minute)
		}
		record := sim.cluster.readSession(s.id).Transfers[0]
		require.Equal(t, wire.TransferState_TRANSFER_FAILED, record.State)
		require.Zero(t, record.UnconfirmedSince, "loses a commit: %t", losesCommit)
		require.Equal(t, "the session ended", sender.transfers[file.id].Failure)
	}
}

// checkVerifiedFileAfterRestore restores a backup that lacks a file whose receiver has crashed before it saw finalizing.
func checkVerifiedFileAfterRestore(t *testing.T, maxDiskDelay, absence time.Duration) {
	sim, s := startFileSession()
	restoreBackup := backUpShard(t, s)
	s.expert.maxDiskDelay = maxDiskDelay
	s.field.getNewestInstance().sendFile(chunkSize)
	file := s.files[0]
	for deadline := sim.Now() + time.Minute; ; sim.RunFor(timerResolution / 2) {
		require.Less(t, sim.Now(), deadline, "the transfer is not finalizing")
		if records := sim.cluster.readSession(s.id).Transfers; len(records) > 0 && records[0].State == wire.TransferState_TRANSFER_FINALIZING {
			break
		}
	}
	require.Equal(t, wire.TransferState_TRANSFER_ACTIVE, s.expert.getNewestInstance().transfers[file.id].State)
	s.expert.crashDevice(true)
	sim.RunFor(time.Second)
	restoreBackup()
	sim.RunFor(absence)
	require.Equal(t, absence > leader.DefaultRetention, sim.cluster.readSession(s.id) == nil)

	s.expert.startInstance()
	sim.RunFor(time.Minute)
	if absence > leader.DefaultRetention {
		// A tombstone does not keep the sender's approval.
		file.requireWithheld(t)
		return
	}
	require.NotNil(t, file.hashReceivedFile(), "the receiver deleted a saved file")
	require.Equal(t, wire.TransferState_TRANSFER_COMPLETED, s.expert.getNewestInstance().transfers[file.id].State)
}

func TestSavedFileThatABackupLacksIsKept(t *testing.T) {
	for _, maxDiskDelay := range []time.Duration{0, 2 * time.Second} {
		for _, absence := range []time.Duration{time.Minute, leader.DefaultRetention + 2*time.Minute} {
			t.Run(fmt.Sprintf("disk delay %v, absence %v", maxDiskDelay, absence), func(t *testing.T) {
				checkVerifiedFileAfterRestore(t, maxDiskDelay, absence)
			})
		}
	}
}

// failingStateSession fails each write of the state, and no other call.
type failingStateSession struct{ store.Session }

func (failingStateSession) SaveState([]byte) error { return syscall.ENOSPC }

// sendFileWithFailingState returns a minute after a receiver whose state writes fail has verified a file.
// If the registry records finalizing, it returns before the receiver hears that.
func sendFileWithFailingState(t *testing.T, s *session) (repairDisk func()) {
	sim, receiver := s.simulator, s.expert.getNewestInstance()
	s.field.getNewestInstance().sendFile(chunkSize)
	id, stored := s.files[0].id, receiver.stored
	require.True(t, sim.RunUntil(time.Minute, func() bool { return receiver.transfers[id].State == wire.TransferState_TRANSFER_ACTIVE }))
	require.NoError(t, receiver.writeState())
	require.False(t, receiver.hasVerifiedFile(id))
	receiver.stored = failingStateSession{stored}
	for deadline := sim.Now() + time.Minute; sim.Now() < deadline; sim.RunFor(timerResolution / 2) {
		if sim.cluster.readSession(s.id).Transfers[0].State == wire.TransferState_TRANSFER_FINALIZING {
			break
		}
	}
	require.True(t, receiver.hasVerifiedFile(id))
	return func() { receiver.stored = stored }
}

func TestRestoreLosesNoSavedFileOfAReceiverWhoseStateWriteFails(t *testing.T) {
	sim, s := startFileSession()
	restoreBackup := backUpShard(t, s)
	sendFileWithFailingState(t, s)
	isSaved := len(sim.cluster.readSession(s.id).Transfers[0].Saved) > 0
	s.expert.crashDevice(true)
	sim.RunFor(time.Second)
	restoreBackup()
	sim.RunFor(time.Minute)
	s.expert.startInstance()
	sim.RunFor(time.Minute)
	require.Equal(t, isSaved, s.files[0].hashReceivedFile() != nil, "the file must be published if and only if it was saved")
}

func TestVerifiedFileWaitsForAFailingStateWrite(t *testing.T) {
	sim, s := startFileSession()
	repairDisk := sendFileWithFailingState(t, s)
	for _, p := range s.listPeers() {
		require.Equal(t, wire.Reason_STORAGE_BACKPRESSURE, p.getNewestInstance().status.Reason)
	}
	repairDisk()
	sim.RunFor(5 * time.Second)
	require.NotNil(t, s.files[0].hashReceivedFile())
	require.Equal(t, wire.TransferState_TRANSFER_COMPLETED, s.field.getNewestInstance().transfers[s.files[0].id].State)
}

func TestMissedCancellationHoldsAfterTheDeletionOfARestoredSession(t *testing.T) {
	for _, isOfferLost := range []bool{false, true} {
		checkCancellationAfterRestore(t, restoredCancellation{isCancellationLost: true, isOfferLost: isOfferLost, isSessionDeleted: true})
	}
}
