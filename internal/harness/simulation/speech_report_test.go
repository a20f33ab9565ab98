package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/wire"
)

// speakFor makes the peer of a session without model speech supply packets of packetDuration without a gap.
func (p *peer) speakFor(duration, packetDuration time.Duration) {
	for range duration / packetDuration {
		p.session.simulator.RunFor(packetDuration)
		speaker := p.getNewestInstance()
		p.getOtherPeer().getNewestInstance().expectedAudioCount++
		speaker.handleEvent(func(now time.Duration) {
			speaker.engine.SendAudio(now, wire.AudioPacket{CapturedAt: now - packetDuration, Payload: []byte{0}}, now-packetDuration)
		})
	}
}

func (p *peer) waitForAudioReason(timeout time.Duration, expected wire.Reason) bool {
	return p.session.simulator.RunUntil(timeout, func() bool { return p.getNewestInstance().status.AudioReason == expected })
}

// runWithAudioBound runs script on a call without model speech whose listeners accept maxDelay.
func runWithAudioBound(t *testing.T, maxDelay time.Duration, script func(sim *simulator, s *session)) {
	chosen := newSessionConfig(15*time.Millisecond, 5*time.Millisecond)
	chosen.speech.MaxDelay = maxDelay
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		script(sim, s)
		for _, p := range s.listPeers() {
			p.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
		}
	})
}

func TestSpeechOfARestartedSpeakerWaitsForItsRejoin(t *testing.T) {
	var restartedAt time.Duration
	spoken, heard := runConversation(t, 0, func(sim *simulator, s *session) {
		s.field.crashDevice(false)
		s.field.startInstance()
		restartedAt = sim.Now()
		interruptField(s, 8*time.Second)
		sim.RunFor(30 * time.Second)
	})
	isEarlier := func(word history.Word) bool { return word.GetCaptureTime() < restartedAt }
	spoken = slices.DeleteFunc(spoken, isEarlier)
	assert.NotEmpty(t, spoken)
	assert.Len(t, slices.DeleteFunc(heard, isEarlier), len(spoken))
}

func TestSpeechThatExpiresBeforeARejoinIsReported(t *testing.T) {
	runWithAudioBound(t, 0, func(_ *simulator, s *session) {
		s.field.crashDevice(false)
		restore := s.field.impairLinks(bothDirections, blackout)
		s.field.startInstance()
		s.field.speakFor(wire.DefaultAudioDelay+5*time.Second, 20*time.Millisecond)
		restore()
		assert.True(t, s.expert.waitForAudioReason(10*time.Second, wire.Reason_AUDIO_DROPPED))
	})
}

func TestSpeechThatIsDroppedBeforeAMuteIsReportedAtOnce(t *testing.T) {
	runWithAudioBound(t, 300*time.Millisecond, func(sim *simulator, s *session) {
		speaker, mute := s.expert.getNewestInstance(), choiceKey{setting: wire.Setting_MUTE}
		s.expert.speakFor(time.Second, 20*time.Millisecond)
		speaker.applyAction(mute, true)
		assert.False(t, s.field.waitForAudioReason(2*time.Second, wire.Reason_AUDIO_DROPPED), "a mute alone drops nothing")
		speaker.applyAction(mute, false)

		restore := s.expert.impairLinks(bothDirections, blackout)
		s.expert.speakFor(700*time.Millisecond, 20*time.Millisecond)
		speaker.applyAction(mute, true)
		restore()
		assert.True(t, s.field.waitForAudioReason(2*time.Second, wire.Reason_AUDIO_DROPPED))

		sim.RunFor(10 * time.Second)
		speaker.applyAction(mute, false)
		s.expert.speakFor(time.Second, 20*time.Millisecond)
		assert.Zero(t, s.field.getNewestInstance().status.AudioReason, "after the unmute")
	})
}

func TestDroppedPacketsCountWithTheirDuration(t *testing.T) {
	runWithAudioBound(t, 500*time.Millisecond, func(_ *simulator, s *session) {
		const packetDuration = 100 * time.Millisecond
		s.expert.speakFor(2*time.Second, packetDuration)
		restore := s.expert.impairLinks(bothDirections, blackout)
		s.expert.speakFor(700*time.Millisecond, packetDuration)
		restore()
		s.expert.speakFor(2*time.Second, packetDuration)
		assert.Equal(t, wire.Reason_AUDIO_DROPPED, s.field.getNewestInstance().status.AudioReason)
	})
}

func TestDeadMicrophoneIsReportedBesideADeadCamera(t *testing.T) {
	runWithAudioBound(t, 0, func(sim *simulator, s *session) {
		defer failMedia(sim, s.field)()
		s.expert.speakFor(5*time.Second, 20*time.Millisecond)
		assert.Zero(t, s.field.getNewestInstance().status.AudioReason)
		sim.RunFor(recoveryStartDeadline)
		for _, p := range s.listPeers() {
			status := p.getNewestInstance().status
			assert.Equal(t, wire.Reason_CAPTURE_STALLED, status.Reason, p.name)
			assert.Equal(t, wire.Reason_AUDIO_STALLED, status.AudioReason, p.name)
		}
	})
}
