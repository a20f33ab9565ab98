package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestQueueThatPrecedesEveryProbeIsNotHealthy(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		assert.True(t, sim.RunUntil(joinDuration, func() bool {
			return s.expert.connectedNumber > 0 || s.field.connectedNumber > 0
		}))
		defer s.field.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Delay: 1200 * time.Millisecond})()
		expert := s.expert.getNewestInstance()
		assert.False(t, sim.RunUntil(12*time.Second, func() bool { return expert.status.Status == wire.Status_HEALTHY }))
	})
}

// A queue that starts while the first probes are in flight is too rare among the random faults.
func TestQueueDuringFirstProbesIsNotHealthy(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		sim := newSimulator(seed, nil)
		session := sim.drawSessionConfig()
		session.isVideoDisabled = false
		result := sim.runScript(config{nodeCount: 3, relayCount: 2, sessions: []sessionConfig{session}}, func() {
			s := sim.sessions[0]
			assert.True(t, sim.RunUntil(time.Minute, func() bool { return s.expert.connectedNumber > 0 }))
			sim.RunFor(sim.DrawDuration(200 * time.Millisecond))
			queue := impairment{Traffic: allTraffic, Delay: time.Second + sim.DrawDuration(600*time.Millisecond)}
			defer s.field.impairLinks(sim.drawDirections(), queue)()
			sim.RunFor(12 * time.Second)
		})
		assert.Empty(t, result.Failures, "seed %d", seed)
	}
}

func TestWallClockStepsDoNotChangeStatus(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		for _, offset := range []time.Duration{800 * time.Millisecond, time.Hour, -time.Hour, 0} {
			for _, stepped := range []*instance{field, expert} {
				stepped.wallClockOffset = offset
				assert.False(t, sim.RunUntil(3*time.Second, func() bool {
					return field.status.Status != wire.Status_HEALTHY || expert.status.Status != wire.Status_HEALTHY
				}), "offset %s at %s", offset, stepped.name)
			}
		}
	})
}

func TestClockStepOrSleepDoesNotHideQueue(t *testing.T) {
	const step = 800 * time.Millisecond
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		defer s.field.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Delay: 1300 * time.Millisecond})()
		sim.RunFor(15 * time.Second)
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		isHealthy := func() bool { return expert.status.Status == wire.Status_HEALTHY }
		for _, target := range []*instance{field, expert} {
			target.wallClockOffset = step
			assert.False(t, sim.RunUntil(6*time.Second, isHealthy), "step at %s", target.name)
			resume := target.suspendInstance(true)
			sim.RunFor(step)
			resume()
			assert.False(t, sim.RunUntil(6*time.Second, isHealthy), "sleep at %s", target.name)
		}
	})
}
