package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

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
