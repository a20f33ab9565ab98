package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestDirectCallInSeveralRegionsHealsWithoutSignalingAfterLosingEitherRelay(t *testing.T) {
	for lostIndex := range 2 {
		var timeline strings.Builder
		sim, chosen := newSimulator(1, &timeline), newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
		result := sim.runScript(config{nodeCount: 3, relayCount: 2, hasRegions: true, sessions: []sessionConfig{chosen}}, func() {
			s := sim.sessions[0]
			sim.RunFor(joinDuration)
			assert.Equal(t, 2, s.expert.getNewestInstance().grant.CountUsablePaths(wire.PathKind_RELAY))
			defer s.field.impairLinks(bothDirections, signalingBlackout)()
			defer s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic, Loss: 1})()
			endOutage := s.field.impairLinks(bothDirections, blackout)
			lost := sim.relays[lostIndex]
			lost.dropsPackets = true
			defer func() { lost.dropsPackets = false }()
			sim.RunFor(8 * time.Second)
			assert.Less(t, s.measureReturnDelay(endOutage), 500*time.Millisecond)
		})
		if assert.Empty(t, result.Failures); t.Failed() {
			t.Fatal(timeline.String())
		}
	}
}
