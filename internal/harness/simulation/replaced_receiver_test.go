package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func TestReplacedReceiverWithoutSignalingPublishesNoFile(t *testing.T) {
	sim, s := startFileSession()
	sender, replaced, replacedDisk := s.field.getNewestInstance(), s.expert.getNewestInstance(), s.expert.getDisk()
	sender.sendFile(2000 * chunkSize)
	interrupted := s.files[0]
	require.True(t, sim.RunUntil(time.Minute, func() bool { return sender.transfers[interrupted.id].SavedBytes > 0 }))
	for _, socket := range replaced.sockets {
		socket.down.transmit = func(*uplink, trafficSet, int, func()) bool { return false }
	}
	sim.cluster.deliveryFilters.addFault(func(delivery *nodewire.Delivery) bool {
		return delivery.GetMessage().GetError().GetCode() == wire.ErrorCode_INSTANCE_REPLACED
	})
	s.expert.changeDevice()
	sim.RunFor(joinDuration)
	chunks := interrupted.listDurableChunks(replacedDisk)
	sender.sendFile(chunkSize)
	sim.RunFor(time.Minute)

	require.False(t, replaced.isStopped, "the instance has learned of its replacement")
	require.Equal(t, chunks, interrupted.listDurableChunks(replacedDisk))
	require.Equal(t, wire.TransferState_TRANSFER_FAILED, sender.transfers[interrupted.id].State)
	assertCompleted(t, s.files[1].id, s.field, s.expert)
	for _, file := range s.files {
		_, isPublished := replacedDisk.ReadDurable(file.info.Name)
		require.False(t, isPublished, file.info.Name)
	}
}
