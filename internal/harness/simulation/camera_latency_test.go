package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestPicturesWithinTheCameraLatencyOfAResumeAreWithheld(t *testing.T) {
	for name, test := range map[string]struct {
		encoder              *fixedEncoder
		configured, expected time.Duration
	}{
		"planned":               {nil, 0, 250 * time.Millisecond},
		"planned, configured":   {nil, 3 * time.Second, 3 * time.Second},
		"forwarded":             {&fixedEncoder{keyframeInterval: 1, keyframeSize: 1000}, 0, 500 * time.Millisecond},
		"forwarded, configured": {&fixedEncoder{keyframeInterval: 1, keyframeSize: 1000}, 5 * time.Second, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
			chosen.fixedEncoder, chosen.cameraLatency = test.encoder, test.configured
			runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
				sim.RunFor(joinDuration)
				for _, user := range s.listPeers() {
					pausing, pause := user.getNewestInstance(), choiceKey{setting: wire.Setting_PAUSE_VIDEO}
					pausing.applyAction(pause, true)
					sim.RunFor(2 * time.Second)
					resumedAt, pausedCount, epoch := sim.Now(), len(s.pictures), pausing.grant.Epoch
					pausing.applyAction(pause, false)
					sim.RunFor(test.expected + 3*time.Second)
					assert.InDelta(t, test.expected+100*time.Millisecond, s.pictures[pausedCount].takenAt-resumedAt, float64(100*time.Millisecond))
					assert.Equal(t, wire.Status_HEALTHY, pausing.status.Status)
					assert.True(t, slices.Contains([]uint64{epoch, epoch + 1}, pausing.grant.Epoch), "the wait has caused a recovery step")
					assert.True(t, test.configured != 0 || pausing.grant.Epoch == epoch, "the default latency has caused a stall")
				}
			})
		})
	}
}
