package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/wire"
)

// runCrowdedRelays runs script beside three relays and thirty calls, of which every third has no direct route.
func runCrowdedRelays(t *testing.T, script func(sim *simulator)) {
	t.Parallel()
	sim := newSimulator(1, nil)
	sessions := slices.Repeat([]sessionConfig{newSessionConfig(40*time.Millisecond, 5*time.Millisecond)}, 30)
	result := sim.runScript(config{nodeCount: 3, relayCount: 3, sessions: sessions}, func() {
		for calls := range slices.Chunk(sim.sessions, 3) {
			defer calls[0].field.impairLinks(bothDirections, impairment{Traffic: directTraffic, Loss: 1})()
		}
		sim.RunFor(10 * time.Second)
		script(sim)
	})
	assert.Empty(t, result.Failures)
}

func (sim *simulator) hasDegradedRelay() bool {
	return slices.ContainsFunc(sim.relays, func(r *relay) bool { return r.evidence.IsDegraded() })
}

// usesRelay needs cluster.inspectSessions.
func (s *session) usesRelay(r *relay) bool {
	return slices.ContainsFunc(s.detail.State.Grant.Paths, func(granted *wire.Path) bool {
		return s.detail.State.FindPlacement(granted.Id).Config.RelayId == r.id
	})
}

func TestGrayRelayLosesItsCallsAndReturns(t *testing.T) {
	for name, impair := range map[string]func(*relay){
		"loss":       func(r *relay) { r.loss = 0.3 },
		"black hole": func(r *relay) { r.loss = 1 },
		"delay":      func(r *relay) { r.delay = 400 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			runCrowdedRelays(t, func(sim *simulator) {
				gray, start := sim.relays[0], sim.Now()
				impair(gray)
				assert.True(t, sim.RunUntil(15*time.Second, gray.evidence.IsDegraded))
				t.Log("degraded after", sim.Now()-start)
				assert.False(t, sim.RunUntil(30*time.Second, func() bool { return !gray.evidence.IsDegraded() }))
				assert.LessOrEqual(t, len(gray.paths), 2*shardCount)
				sim.cluster.inspectSessions()
				for _, s := range sim.sessions {
					if grant := s.expert.getNewestInstance().grant; s.usesRelay(gray) {
						assert.Equal(t, wire.PathKind_DIRECT, grant.FindPath(wire.PathID(grant.ActivePath)).GetKind())
					}
				}
				gray.loss, gray.delay, start = 0, 0, sim.Now()
				assert.True(t, sim.RunUntil(25*time.Second, func() bool { return !sim.hasDegradedRelay() }))
				t.Log("returned after", sim.Now()-start)
			})
		})
	}
}

func (s *server) isDegraded() bool { return s.process.Gateway.GetStats().IsDegraded }

func TestGrayNodeLosesItsSocketsAndReturns(t *testing.T) {
	for name, impair := range map[string]func(*server){
		"loss":  func(s *server) { s.peerLoss = 0.3 },
		"delay": func(s *server) { s.peerDelay = 750 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			runCrowdedRelays(t, func(sim *simulator) {
				gray, start := sim.cluster.servers[0], sim.Now()
				socketCount := gray.process.Gateway.GetStats().OpenSockets
				impair(gray)
				assert.True(t, sim.RunUntil(15*time.Second, gray.isDegraded))
				t.Log("degraded after", sim.Now()-start)
				assert.False(t, sim.RunUntil(20*time.Second, func() bool { return !gray.isDegraded() }))
				assert.Equal(t, []core.NodeID{gray.ID}, sim.cluster.servers[1].process.Gateway.ListDegradedNodes())
				assert.Less(t, gray.process.Gateway.GetStats().OpenSockets, socketCount*2/3)
				gray.peerLoss, gray.peerDelay, start = 0, 0, sim.Now()
				assert.True(t, sim.RunUntil(30*time.Second, func() bool { return !gray.isDegraded() }))
				t.Log("returned after", sim.Now()-start)
			})
		})
	}
}

func TestLossOnEveryFieldLinkDegradesNoNode(t *testing.T) {
	runCrowdedRelays(t, func(sim *simulator) {
		for _, s := range sim.sessions {
			defer s.field.impairLinks(bothDirections, impairment{Traffic: allTraffic, Loss: 0.15})()
		}
		assert.False(t, sim.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(sim.cluster.servers, (*server).isDegraded) }))
	})
}

// Only the users of one relay are affected, so no comparison between relays could clear it.
func TestBadLinksOfItsUsersDegradeNoRelay(t *testing.T) {
	for name, fault := range map[string]struct {
		impairment
		onTime, offTime time.Duration
	}{
		"loss":          {impairment{Traffic: allTraffic, Loss: 0.3}, 30 * time.Second, 0},
		"queue":         {impairment{Traffic: allTraffic, Delay: 400 * time.Millisecond}, 12 * time.Second, 3 * time.Second},
		"short outages": {blackout, 400 * time.Millisecond, 1500 * time.Millisecond},
		"flap":          {blackout, 5 * time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runCrowdedRelays(t, func(sim *simulator) {
				for start := sim.Now(); sim.Now()-start < 30*time.Second; {
					sim.cluster.inspectSessions()
					for _, s := range sim.sessions {
						if s.usesRelay(sim.relays[0]) {
							sim.Schedule(fault.onTime, s.field.impairLinks(bothDirections, fault.impairment))
						}
					}
					assert.False(t, sim.RunUntil(fault.onTime+fault.offTime, sim.hasDegradedRelay))
				}
			})
		})
	}
}
