package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestSenderReportsAnUnconfirmedOutcomeWhileTheReceiverIsCutOffAtTheEnd(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		id := sendUntilVerified(sim, s, chunkSize)
		restoreLinks := s.expert.impairLinks(uplinkOnly, signalingBlackout)
		sender, receiver := s.field.getNewestInstance(), s.expert.getNewestInstance()
		sender.applyAction(leaveKey, true)
		sim.RunFor(time.Minute)
		assert.Equal(t, wire.TransferState_TRANSFER_COMPLETED, receiver.transfers[id].State)
		assert.Equal(t, wire.TransferState_TRANSFER_FAILED, sender.transfers[id].State)
		assert.Contains(t, sender.transfers[id].Failure, wire.UnconfirmedFailureSuffix)
		assert.NotZero(t, sim.cluster.readSession(s.id).Transfers[0].UnconfirmedSince)

		restoreLinks()
		for _, p := range []*peer{s.expert, s.field} {
			p.startInstance()
			sim.RunFor(joinDuration)
		}
		assertCompleted(t, id, s.field, s.expert)
	})
}
