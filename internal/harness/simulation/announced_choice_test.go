package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestAnnouncedChoicesHoldThroughARestartOfEitherPeer(t *testing.T) {
	for index, name := range []string{"sender", "receiver"} {
		t.Run(name, func(t *testing.T) {
			runSession(t, func(sim *simulator, s *session) {
				sim.RunFor(joinDuration)
				field := s.field.getNewestInstance()
				field.sendFile(maxChunkCount * chunkSize)
				sim.RunFor(time.Second)
				restore := s.field.impairLinks(bothDirections, impairment{Traffic: signalingTraffic, Loss: 1})
				field.applyAction(choiceKey{wire.Setting_CANCEL_TRANSFER, 1}, true)
				field.applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, true)
				sim.RunFor(time.Second)

				restarted := s.listPeers()[index]
				restarted.crashDevice(true)
				restarted.uplinks[0].generation++
				restarted.startInstance()
				sim.Schedule(time.Second, restore)
				assert.False(t, sim.RunUntil(15*time.Second, func() bool {
					expert := s.expert.getNewestInstance()
					isCancelled := slices.Contains(expert.settings.Remote.GetCancelledTransfers(), 1) ||
						expert.transfers[1].State == wire.TransferState_TRANSFER_CANCELLED
					return !isCancelled || !expert.settings.Remote.GetVideoPaused()
				}), "the expert has forgotten a choice")
			})
		})
	}
}
