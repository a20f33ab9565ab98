package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func listRelaysInUse(sim *simulator) (used []*relay) {
	for _, r := range sim.relays {
		if len(r.paths) > 0 {
			used = append(used, r)
		}
	}
	return used
}

func TestRelayedCallInALargeFleetSurvivesTheLossOfAnyTwoRelays(t *testing.T) {
	for survivorIndex := range 3 {
		runTicketScript(t, config{relayCount: 6, sessions: []sessionConfig{newTicketSessionConfig(true)}}, func(sim *simulator, s *session) {
			defer startRelays(sim)
			sim.RunFor(15 * time.Second)
			used := listRelaysInUse(sim)
			require.Len(t, used, 3)
			for index, r := range used {
				if index != survivorIndex {
					r.stopProcess()
				}
			}
			assert.Less(t, s.measureFreeze(30*time.Second), 700*time.Millisecond)
			assert.Len(t, listRelaysInUse(sim), 3, "both are replaced")
		})
	}
}

func TestOnlyRelayedCallsInALargeFleetWithoutRegionsKeepAThirdRelayPath(t *testing.T) {
	for _, test := range []struct {
		relayCount, expectedCount int
		needsRelay, hasRegions    bool
	}{{6, 1, false, false}, {5, 2, true, false}, {6, 2, true, true}, {6, 3, true, false}} {
		chosen := config{relayCount: test.relayCount, hasRegions: test.hasRegions, sessions: []sessionConfig{newTicketSessionConfig(test.needsRelay)}}
		runTicketScript(t, chosen, func(sim *simulator, s *session) {
			sim.RunFor(time.Minute)
			grant := s.expert.getNewestInstance().grant
			assert.Equal(t, test.expectedCount, grant.CountUsablePaths(wire.PathKind_RELAY), "%+v", test)
			assert.EqualValues(t, test.expectedCount+1, sim.cluster.readSession(s.id).LastPathId, "no path was replaced: %+v", test)
		})
	}
}

func TestThirdRelayPathWaitsUntilTheLinkStopsFading(t *testing.T) {
	runTicketScript(t, config{relayCount: 6, sessions: []sessionConfig{newTicketSessionConfig(true)}}, func(sim *simulator, s *session) {
		for range 3 {
			sim.Schedule(800*time.Millisecond, s.field.uplinks[0].up.holdPackets())
			sim.RunFor(20 * time.Second)
		}
		require.Len(t, listRelaysInUse(sim), 2)
		assert.True(t, sim.RunUntil(time.Minute, func() bool { return len(listRelaysInUse(sim)) == 3 }))
	})
}

// The clusters of TestSeeds have at most three relays. This runs every fifth seed with six, and with relayed calls.
func TestSeedsInALargeFleet(t *testing.T) {
	forEachSeed(t, func(seed uint64) {
		if seed%5 != 0 {
			return
		}
		sim := newSimulator(seed, nil)
		chosen := sim.drawConfig()
		chosen.relayCount, chosen.hasRegions, chosen.sessions[0].needsRelay = 6, false, true
		assert.Empty(t, sim.runScript(chosen, sim.injectRandomFaults).Failures, "seed %d", seed)
	})
}
