package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/server/registry"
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

type restoredCancellation struct{ isOfferLost, isCancellationLost, restartsPeers, isReceiverFirst bool }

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

	reconnectReceiver()
	sim.RunFor(time.Minute)
	require.Nil(t, file.hashReceivedFile(), cancelledFileMessage)
	require.Equal(t, wire.TransferState_TRANSFER_CANCELLED, s.expert.getNewestInstance().transfers[file.id].State)
}

func TestMissedCancellationHoldsAfterARestore(t *testing.T) {
	for _, test := range []restoredCancellation{{}, {isCancellationLost: true}, {isCancellationLost: true, isOfferLost: true}} {
		for _, test.restartsPeers = range []bool{false, true} {
			t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) { checkCancellationAfterRestore(t, test) })
		}
	}
}

func TestMissedCancellationHoldsAfterARestoreWhileTheSenderIsOffline(t *testing.T) {
	knownissue.ExpectFailure(t, cancelledFileMessage)
	checkCancellationAfterRestore(t, restoredCancellation{isCancellationLost: true, isReceiverFirst: true})
}
