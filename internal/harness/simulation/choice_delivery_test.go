package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

// runWithoutFieldSignaling runs script on a call whose field peer has working routes but reaches no node.
func runWithoutFieldSignaling(t *testing.T, script func(sim *simulator, s *session, field, expert *instance)) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		defer s.field.impairLinks(bothDirections, impairment{Traffic: signalingTraffic, Loss: 1})()
		script(sim, s, s.field.getNewestInstance(), s.expert.getNewestInstance())
	})
}

func TestChoiceIsRepeatedUntilThePeerWithoutSignalingHasIt(t *testing.T) {
	runWithoutFieldSignaling(t, func(sim *simulator, s *session, field, expert *instance) {
		for _, outage := range []time.Duration{150 * time.Millisecond, 5 * time.Second} {
			for _, isPaused := range []bool{true, false} {
				restore := s.field.impairLinks(bothDirections, blackout)
				expert.applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, isPaused)
				sim.runFault(outage, restore)
				sim.RunFor(3 * time.Second)
				assert.Equal(t, isPaused, field.settings.Remote.GetVideoPaused())
				assert.Equal(t, isPaused, sim.Now()-s.pictures[len(s.pictures)-1].takenAt > time.Second)
			}
		}
	})
}

func TestIntentThatExceedsAHeartbeatArrivesWithoutSignaling(t *testing.T) {
	runWithoutFieldSignaling(t, func(sim *simulator, _ *session, field, expert *instance) {
		field.handleEvent(func(now time.Duration) {
			for range 150 {
				setting := drawElement(sim, wire.Setting_PAUSE_TRANSFER, wire.Setting_CANCEL_TRANSFER)
				action := &wire.Action{Setting: setting, Value: true, Transfer: sim.Random.Uint64()}
				assert.NoError(t, field.engine.ApplyAction(now, action))
			}
		})
		sim.RunFor(time.Millisecond)
		field.applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, true)
		sim.RunFor(100 * time.Millisecond)
		assert.True(t, expert.settings.Remote.GetVideoPaused(), "the first part has the pause")
		sim.runFault(10*time.Second, field.peer.impairLinks(bothDirections, impairment{Traffic: allTraffic, Loss: 0.2}))
		assert.ElementsMatch(t, field.settings.Local.PausedTransfers, expert.settings.Remote.GetPausedTransfers())
		assert.ElementsMatch(t, field.settings.Local.CancelledTransfers, expert.settings.Remote.GetCancelledTransfers())
	})
}

func TestLeaveReachesThePeerWithoutSignaling(t *testing.T) {
	for _, outage := range []time.Duration{0, 700 * time.Millisecond} {
		runWithoutFieldSignaling(t, func(sim *simulator, s *session, field, expert *instance) {
			expert.applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
			interruptField(s, outage)
			sim.RunFor(time.Second)
			assert.True(t, field.settings.Remote.GetLeft())
			assert.True(t, expert.isStopped, "the receipt ends the announcement")
			encodedAt := field.referenceFrame
			sim.RunFor(3 * time.Second)
			assert.Equal(t, encodedAt, field.referenceFrame, "a frame was encoded after the leave")
			assert.Equal(t, wire.Reason_PEER_ABSENT, field.status.Reason)
		})
	}
}

func TestLeaveOfThePeerWithoutSignalingArrivesAfterAnOutage(t *testing.T) {
	runWithoutFieldSignaling(t, func(sim *simulator, s *session, field, expert *instance) {
		field.sendFile(maxChunkCount * chunkSize)
		restore := s.field.impairLinks(bothDirections, blackout)
		sim.RunFor(500 * time.Millisecond)
		pictureCount := len(s.pictures)
		field.applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
		sim.runFault(5*time.Second, restore)
		sim.RunFor(3 * time.Second)
		assert.True(t, expert.settings.Remote.GetLeft())
		assert.Len(t, s.pictures, pictureCount)
	})
}
