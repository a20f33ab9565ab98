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
