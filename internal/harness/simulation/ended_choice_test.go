package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestChoicesAboutEndedTransfersDoNotAccumulate(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		field := s.field.getNewestInstance()
		field.sendFile(chunkSize)
		sim.RunFor(5 * time.Second)
		cancelTransfers := func(first, count uint64) []uint64 {
			field.handleEvent(func(now time.Duration) {
				for id := first; id < first+count; id++ {
					assert.NoError(t, field.engine.ApplyAction(now, &wire.Action{Setting: wire.Setting_CANCEL_TRANSFER, Value: true, Transfer: id}))
				}
			})
			sim.RunFor(5 * time.Second)
			return sim.cluster.readSession(s.id).Field.Peer.Intent.GetCancelledTransfers()
		}
		assert.Empty(t, cancelTransfers(1, 1), "a completed transfer")
		// A restarted instance no longer knows most of the transfers that have ended.
		const maxCount = 2 * wire.MaxUnfinishedTransferCount
		assert.LessOrEqual(t, len(cancelTransfers(100, maxCount+1)), maxCount, "unknown transfers")
	})
}
