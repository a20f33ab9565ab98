package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// runAtPacketBoundary runs script directly after the speaker has completed a packet, at the same virtual instant.
func runAtPacketBoundary(t *testing.T, isMuted bool, script func(sim *simulator, speaker *instance)) {
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	chosen.speech = scenario.Speech{Format: sparseSpeech}
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		speaker := s.field.getNewestInstance()
		speaker.applyAction(muteKey, isMuted)
		// The overdue packet is completed when the suspension ends.
		sim.runFault(2*sparseSpeech.PacketDuration, speaker.suspendInstance(false))
		script(sim, speaker)
	})
}

func TestPacketThatStartsAtAnUnmuteIsPlayed(t *testing.T) {
	runAtPacketBoundary(t, true, func(sim *simulator, speaker *instance) {
		unmutedAt := sim.Now()
		speaker.applyAction(muteKey, false)
		sim.RunFor(2 * sparseSpeech.PacketDuration)
		assert.Equal(t, unmutedAt, speaker.peer.getOtherPeer().getNewestInstance().speech.newestCapturedAt)
		assert.True(t, speaker.peer.mutedPackets[unmutedAt-sparseSpeech.PacketDuration], "the preceding packet is forbidden")
	})
}

func TestPacketThatOverlapsAMuteIsForbidden(t *testing.T) {
	for _, startsMuted := range []bool{true, false} {
		runAtPacketBoundary(t, startsMuted, func(sim *simulator, speaker *instance) {
			capturedAt := sim.Now()
			sim.RunFor(time.Nanosecond)
			speaker.applyAction(muteKey, true)
			sim.RunFor(time.Nanosecond)
			speaker.applyAction(muteKey, false)
			sim.RunFor(time.Second)
			assert.True(t, speaker.peer.mutedPackets[capturedAt], "startsMuted %t", startsMuted)
		})
	}
}
