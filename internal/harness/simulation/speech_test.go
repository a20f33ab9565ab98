package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// runConversation runs script on a healthy session whose users talk. It returns the
// field user's words from then until 10 s before the script's end, and those that were heard.
func runConversation(
	t *testing.T, maxDelay time.Duration, script func(sim *simulator, s *session),
) (spoken, heard []history.Word) {
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	chosen.speech = scenario.Speech{Format: conversation.DefaultFormat, MaxDelay: maxDelay}
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		start := sim.Now()
		script(sim, s)
		selectWords := func(words []history.Word) (selected []history.Word) {
			for _, word := range words {
				spokenAt := word.GetCaptureTime()
				if word.GetSpeaker() == wire.Role_FIELD && spokenAt >= start && spokenAt < sim.Now()-10*time.Second {
					selected = append(selected, word)
				}
			}
			return selected
		}
		spoken, heard = s.recorder.ListWords()
		spoken, heard = selectWords(spoken), selectWords(heard)
	})
	return spoken, heard
}

// interruptField takes the field peer's links down for duration.
func interruptField(s *session, duration time.Duration) {
	restore := s.field.impairLinks(bothDirections, impairment{Traffic: allTraffic, Loss: 1})
	s.simulator.RunFor(duration)
	restore()
}

func TestSpeechOfAnOutageIsPlayedLateAndTheListenerIsTold(t *testing.T) {
	spoken, heard := runConversation(t, 0, func(sim *simulator, s *session) {
		interruptField(s, 6*time.Second)
		sim.RunFor(2 * time.Second)
		status := s.expert.getNewestInstance().status
		assert.Equal(t, wire.Reason_AUDIO_LATE, status.AudioReason)
		assert.InDelta(t, 5*time.Second, status.AudioDelay, float64(2*time.Second))
		sim.RunFor(25 * time.Second)
		assert.Equal(t, wire.Reason_NO_REASON, s.expert.getNewestInstance().status.AudioReason)
	})
	assert.NotEmpty(t, spoken)
	assert.Len(t, heard, len(spoken))
}

func TestSpeechBeyondTheBoundIsDroppedAndTheListenerIsTold(t *testing.T) {
	spoken, heard := runConversation(t, 500*time.Millisecond, func(sim *simulator, s *session) {
		interruptField(s, 6*time.Second)
		sim.RunFor(2 * time.Second)
		assert.Equal(t, wire.Reason_AUDIO_DROPPED, s.expert.getNewestInstance().status.AudioReason)
		sim.RunFor(15 * time.Second)
		assert.Equal(t, wire.Reason_NO_REASON, s.expert.getNewestInstance().status.AudioReason)
	})
	assert.NotEmpty(t, heard)
	assert.Less(t, len(heard), len(spoken))
	for _, word := range heard {
		assert.Less(t, word.GetDelay(), time.Second)
	}
}

func TestMuteDiscardsSpeechThatHasNotArrived(t *testing.T) {
	var downAt, unmutedAt time.Duration
	_, heard := runConversation(t, 0, func(sim *simulator, s *session) {
		field := s.field.getNewestInstance()
		downAt, unmutedAt = sim.Now(), sim.Now()+4*time.Second
		sim.Schedule(3*time.Second, func() { field.applyAction(choiceKey{setting: wire.Setting_MUTE}, true) })
		sim.Schedule(4*time.Second, func() { field.applyAction(choiceKey{setting: wire.Setting_MUTE}, false) })
		interruptField(s, 6*time.Second)
		sim.RunFor(20 * time.Second)
	})
	assert.NotEmpty(t, heard)
	for _, word := range heard {
		assert.False(t, word.GetCaptureTime() > downAt && word.GetCaptureTime() < unmutedAt, "word %v", word)
	}
}

func TestAudioTimestampsAheadOfTheClockLeaveThePictureFresh(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		expert.expectedAudioCount = 250
		for range expert.expectedAudioCount {
			field.handleEvent(func(now time.Duration) {
				field.engine.SendAudio(now, wire.AudioPacket{CapturedAt: now + time.Second, Payload: []byte{0}}, now)
			})
			sim.RunFor(20 * time.Millisecond)
		}
		assert.Equal(t, wire.Status_HEALTHY, expert.status.Status)
		sim.RunFor(time.Second)
		field.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
	})
}

func TestSpeechThatOvertakesItsUnmuteIsHeard(t *testing.T) {
	spoken, heard := runConversation(t, 0, func(sim *simulator, s *session) {
		field := s.field.getNewestInstance()
		field.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
		sim.RunFor(2 * time.Second)
		// The listener learns of the unmute only from the registry, and that takes longer than the speech.
		defer s.expert.impairLinks(downlinkOnly, signalingBlackout)()
		sim.Schedule(time.Second, func() { field.applyAction(choiceKey{setting: wire.Setting_MUTE}, false) })
		restore := s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic | relayTraffic, Loss: 1})
		sim.RunFor(4 * time.Second)
		restore()
		sim.RunFor(20 * time.Second)
	})
	assert.NotEmpty(t, spoken)
	assert.Len(t, heard, len(spoken))
}

func TestTimelyListenerHearsSpeechAfterTheRouteBecomesSlow(t *testing.T) {
	spoken, heard := runConversation(t, 300*time.Millisecond, func(sim *simulator, s *session) {
		defer s.field.impairLinks(bothDirections, impairment{Traffic: allTraffic, Delay: 300 * time.Millisecond})()
		sim.RunFor(70 * time.Second)
	})
	assert.Greater(t, len(heard), len(spoken)*3/4)
}

func TestListenerIsToldTheDelayOfABacklogAfterItsProcessWasPaused(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		var maxDelay time.Duration
		sendPackets := func(count int) {
			expert.expectedAudioCount += count
			for range count {
				field.handleEvent(func(now time.Duration) {
					field.engine.SendAudio(now, wire.AudioPacket{CapturedAt: now, Payload: []byte{0}}, now)
				})
				sim.RunFor(20 * time.Millisecond)
				maxDelay = max(maxDelay, expert.status.AudioDelay)
			}
		}
		sendPackets(50)
		resume := expert.suspendInstance(false)
		sendPackets(200)
		resume()
		sendPackets(25)
		assert.Equal(t, wire.Reason_AUDIO_LATE, expert.status.AudioReason)
		assert.InDelta(t, 4*time.Second, maxDelay, float64(500*time.Millisecond))
		sendPackets(250)
		assert.Equal(t, wire.Reason_NO_REASON, expert.status.AudioReason)
		field.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
	})
}
