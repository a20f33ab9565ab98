package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestQueueThatPrecedesEveryProbeIsNotHealthy(t *testing.T) {
	runSession(t, func(w *world, s *session) {
		assert.True(t, w.RunUntil(joinDuration, func() bool { return s.expert.connectedNumber > 0 || s.field.connectedNumber > 0 }))
		defer s.field.impairLinks(uplinkOnly, impairment{Routes: allRoutes, Delay: 1200 * time.Millisecond})()
		expert := s.expert.getNewestInstance()
		assert.False(t, w.RunUntil(12*time.Second, func() bool { return expert.status.Status == wire.Status_HEALTHY }))
	})
}

// A queue that starts while the first probes are in flight is too rare among the random faults.
func TestQueueDuringFirstProbesIsNotHealthy(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		w := newWorld(seed, nil)
		session := w.drawSessionConfig()
		session.isVideoDisabled = false
		result := w.runScript(config{nodeCount: 3, relayCount: 2, sessions: []sessionConfig{session}}, func() {
			s := w.sessions[0]
			assert.True(t, w.RunUntil(time.Minute, func() bool { return s.expert.connectedNumber > 0 }))
			w.RunFor(w.DrawDuration(200 * time.Millisecond))
			queue := impairment{Routes: allRoutes, Delay: time.Second + w.DrawDuration(600*time.Millisecond)}
			defer s.field.impairLinks(w.drawDirections(), queue)()
			w.RunFor(12 * time.Second)
		})
		assert.Empty(t, result.Failures, "seed %d", seed)
	}
}
