package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestAudioOfAStoredMuteIsNotSentAfterTheRegistryReportsAnUnmute(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		muteKey := choiceKey{setting: wire.Setting_MUTE}
		s.field.getNewestInstance().applyAction(muteKey, true)
		sim.RunFor(time.Second)
		// The unmute reaches the registry, but not the disk.
		repairDisk := setTemporarily(sim, s.field.name, &s.field.getDisk().FailureRatio, 1, 0)
		s.field.getNewestInstance().applyAction(muteKey, false)
		sim.RunFor(time.Second)
		s.field.crashDevice(true)
		repairDisk()
		s.field.ensureInstance()
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		assert.True(t, field.settings.Local.GetMuted())
		mutedAt := field.getTime()
		sim.RunFor(joinDuration)
		assert.False(t, field.settings.Local.GetMuted())

		// Only the second packet may be played.
		expert.expectedAudioCount = 1
		field.handleEvent(func(now time.Duration) {
			for _, capturedAt := range []time.Duration{mutedAt, now} {
				field.engine.SendAudio(now, wire.AudioPacket{CapturedAt: capturedAt, Payload: []byte{0}}, capturedAt)
			}
		})
		sim.RunFor(time.Second)
		assert.Zero(t, expert.expectedAudioCount)
		field.applyAction(muteKey, true)
	})
}
