package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestPictureTakenDuringPauseIsNeverSent(t *testing.T) {
	for name, injectFault := range map[string]func(sim *simulator, field *peer) (undo func()){
		"queue before the plan": func(sim *simulator, field *peer) func() {
			return setTemporarily(sim, field.name, &field.captureDelay, 460*time.Millisecond, 0)
		},
		"queue before the encoder": func(sim *simulator, field *peer) func() {
			return setTemporarily(sim, field.name, &field.encodeDelay, 460*time.Millisecond, 0)
		},
		"camera that hangs during the pause": func(sim *simulator, field *peer) func() {
			return setTemporarily(sim, field.name, &field.isCameraHung, true, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSession(t, func(sim *simulator, s *session) {
				sim.RunFor(joinDuration)
				field, pause := s.field.getNewestInstance(), choiceKey{setting: wire.Setting_PAUSE_VIDEO}
				field.applyAction(pause, true)
				pausedAt := sim.Now()
				sim.RunFor(time.Second)
				undo := injectFault(sim, s.field)
				sim.RunFor(time.Second)
				resumedAt := sim.Now()
				field.applyAction(pause, false)
				sim.RunFor(2 * time.Second)
				undo()
				sim.RunFor(2 * time.Second)
				for _, picture := range s.pictures {
					assert.False(t, picture.takenAt > pausedAt && picture.takenAt < resumedAt, "taken at %v", picture.takenAt)
				}
				assert.Greater(t, s.pictures[len(s.pictures)-1].takenAt, resumedAt)
			})
		})
	}
}

func TestPictureTakenDuringTheExpertsPauseIsNotShownAfterIt(t *testing.T) {
	for _, delay := range []time.Duration{40 * time.Millisecond, 300 * time.Millisecond} {
		for _, pauseDuration := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
			for _, loss := range []float64{0, 1} {
				runConfiguredSession(t, newSessionConfig(delay, 5*time.Millisecond), func(sim *simulator, s *session) {
					s.field.encodeDelay = 100 * time.Millisecond
					sim.RunFor(3 * joinDuration)
					expert, pause := s.expert.getNewestInstance(), choiceKey{setting: wire.Setting_PAUSE_VIDEO}
					undo := s.field.impairLinks(downlinkOnly, impairment{Traffic: allTraffic, Loss: loss})
					expert.applyAction(pause, true)
					pausedAt := sim.Now()
					sim.runFault(pauseDuration, undo)
					resumedAt := sim.Now()
					expert.applyAction(pause, false)
					sim.RunFor(3 * time.Second)
					for _, picture := range s.pictures {
						assert.False(t, picture.takenAt > pausedAt && picture.takenAt < resumedAt,
							"taken at %v, in a pause of %v with delay %v and loss %v", picture.takenAt, pauseDuration, delay, loss)
					}
					assert.Greater(t, s.pictures[len(s.pictures)-1].takenAt, resumedAt)
				})
			}
		}
	}
}
