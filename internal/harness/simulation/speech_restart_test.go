package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/wire"
)

func TestSpeechWaitsForTheFeaturesOfARestartedListener(t *testing.T) {
	var rejoinedAt time.Duration
	spoken, heard := runConversation(t, 0, func(sim *simulator, s *session) {
		s.expert.crashDevice(true)
		// The speaker learns of the new instance long before any route to it works.
		restore := s.expert.impairLinks(bothDirections, impairment{Traffic: directTraffic | relayTraffic, Loss: 1})
		s.expert.startInstance()
		sim.RunFor(time.Second)
		rejoinedAt = sim.Now()
		sim.runFault(4*time.Second, restore)
		sim.RunFor(30 * time.Second)
	})
	isEarlier := func(word history.Word) bool { return word.GetCaptureTime() < rejoinedAt }
	spoken = slices.DeleteFunc(spoken, isEarlier)
	assert.NotEmpty(t, spoken)
	assert.Len(t, slices.DeleteFunc(heard, isEarlier), len(spoken))
}

func TestReturningListenerDoesNotHearWhatARestartedSpeakerSaidAlone(t *testing.T) {
	for _, isPowerLoss := range []bool{false, true} {
		var leftAt, returnedAt time.Duration
		_, heard := runConversation(t, 0, func(sim *simulator, s *session) {
			s.expert.crashDevice(isPowerLoss)
			leftAt = sim.Now()
			s.field.restartProgram(time.Second, false)
			sim.runFault(15*time.Second, s.expert.startInstance)
			returnedAt = sim.Now()
			sim.RunFor(3 * time.Second)
			assert.NotEqual(t, wire.Reason_AUDIO_DROPPED, s.expert.getNewestInstance().status.AudioReason)
			sim.RunFor(30 * time.Second)
		})
		assert.NotEmpty(t, heard)
		assert.False(t, slices.ContainsFunc(heard, func(word history.Word) bool {
			return word.GetCaptureTime() > leftAt && word.GetCaptureTime() < returnedAt
		}), "power loss %t", isPowerLoss)
	}
}
