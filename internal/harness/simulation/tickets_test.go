package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/rendezvous"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/ticket"
)

// shareReturnDuration covers the relays' wait for their shares after the last leader has stopped.
const shareReturnDuration = 6 * time.Second

func newTicketSessionConfig(needsRelay bool) sessionConfig {
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	chosen.needsRelay = needsRelay
	return chosen
}

// runTicketScript runs script once all sessions are healthy and have their tickets.
func runTicketScript(t *testing.T, chosen config, script func(sim *simulator, s *session)) {
	var timeline strings.Builder
	sim := newSimulator(1, &timeline)
	chosen.nodeCount = 3
	result := sim.runScript(chosen, func() {
		sim.RunFor(2*joinDuration + time.Duration(len(chosen.sessions))*time.Second)
		script(sim, sim.sessions[0])
	})
	if assert.Empty(t, result.Failures); t.Failed() {
		t.Fatal(timeline.String()[max(timeline.Len()-3_000_000, 0):])
	}
}

func restartRelays(sim *simulator) {
	for _, r := range sim.relays {
		r.stopProcess()
		r.startProcess()
	}
}

// stopRelaysInUse stops every relay that holds a path, and returns how many that were.
func stopRelaysInUse(sim *simulator) (stoppedCount int) {
	used := listRelaysInUse(sim)
	for _, r := range used {
		r.stopProcess()
	}
	return len(used)
}

func startRelays(sim *simulator) {
	for _, r := range sim.relays {
		r.startProcess()
	}
}

func countTicketPaths(sim *simulator) (count int) {
	for _, r := range sim.relays {
		for username := range maps.Keys(r.paths) {
			if strings.HasPrefix(username, rendezvous.UsernamePrefix) {
				count++
			}
		}
	}
	return count
}

// measureFreeze runs for duration, and returns the longest time without a picture in it.
func (s *session) measureFreeze(duration time.Duration) (longest time.Duration) {
	expert, shownAt := s.expert.getNewestInstance(), s.simulator.Now()
	for endAt, frame := shownAt+duration, expert.referenceFrame; s.simulator.Now() < endAt; {
		s.simulator.RunFor(10 * time.Millisecond)
		if longest = max(longest, s.simulator.Now()-shownAt); expert.referenceFrame != frame {
			shownAt, frame = s.simulator.Now(), expert.referenceFrame
		}
	}
	return longest
}

func TestDirectCallFindsNewAddressesAtTheRendezvous(t *testing.T) {
	runTicketScript(t, config{relayCount: 3, sessions: []sessionConfig{newTicketSessionConfig(false)}}, func(sim *simulator, s *session) {
		defer crashCluster(sim, nil)()
		defer startRelays(sim)
		sim.RunFor(shareReturnDuration)
		require.Equal(t, 1, stopRelaysInUse(sim))
		s.field.uplinks[0].generation++
		s.expert.uplinks[0].generation++
		assert.Less(t, s.measureFreeze(1500*time.Millisecond), time.Second)
		assert.Zero(t, sim.result.Coverage["ticket path"], "a direct route needs no allocation")
	})
}

func TestRelayedCallThatLosesBothRelaysOpensATicketPath(t *testing.T) {
	runTicketScript(t, config{relayCount: 4, sessions: []sessionConfig{newTicketSessionConfig(true)}}, func(sim *simulator, s *session) {
		expert := s.expert.getNewestInstance()
		epoch, startNodes := expert.grant.Epoch, crashCluster(sim, nil)
		defer startRelays(sim)
		sim.RunFor(shareReturnDuration)
		require.Equal(t, 2, stopRelaysInUse(sim))
		assert.Less(t, s.measureFreeze(20*time.Second), 2*time.Second)
		assert.Equal(t, 2, countTicketPaths(sim), "the second relay path is replaced too")
		assert.Equal(t, epoch, expert.grant.Epoch)
		assert.Equal(t, wire.Reason_REGISTRY_UNAVAILABLE, expert.status.Reason)

		// No admission is needed to record the recovery.
		for _, r := range sim.relays {
			r.isFull = true
		}
		startNodes()
		assert.Less(t, s.measureFreeze(15*time.Second), time.Second)
		assert.Equal(t, wire.Status_HEALTHY, expert.status.Status)
		assert.Equal(t, wire.PathKind_RELAY, expert.status.Path)
		for _, r := range sim.relays {
			r.isFull = false
		}
		assert.Less(t, s.measureFreeze(30*time.Second), time.Second)
		assert.Zero(t, countTicketPaths(sim), "granted paths have replaced them")
	})
}

func TestLostStandbyIsReplacedWithoutSignaling(t *testing.T) {
	chosen := newTicketSessionConfig(false)
	chosen.hasFixedCandidates = true
	runTicketScript(t, config{relayCount: 2, sessions: []sessionConfig{chosen}}, func(sim *simulator, s *session) {
		defer crashCluster(sim, nil)()
		restartRelays(sim)
		sim.RunFor(20 * time.Second)
		require.Equal(t, 1, countTicketPaths(sim))
		s.field.uplinks[0].generation++
		assert.Less(t, s.measureFreeze(3*time.Second), 800*time.Millisecond)
	})
}

func TestTicketPathIsReplacedInACallThatKeepsNoStandby(t *testing.T) {
	chosen := newTicketSessionConfig(false)
	chosen.hasFixedCandidates, chosen.isStandbyDisabled = true, true
	runTicketScript(t, config{relayCount: 2, sessions: []sessionConfig{chosen}}, func(sim *simulator, s *session) {
		startNodes := crashCluster(sim, nil)
		sim.RunFor(shareReturnDuration)
		s.field.uplinks[0].generation++
		assert.Less(t, s.measureFreeze(5*time.Second), 2*time.Second)
		require.Equal(t, 1, countTicketPaths(sim))
		startNodes()
		assert.Less(t, s.measureFreeze(30*time.Second), time.Second)
		assert.Zero(t, countTicketPaths(sim))
	})
}

func TestLinkFlapOpensNoTicketPath(t *testing.T) {
	for _, hasRegistry := range []bool{true, false} {
		sessions := []sessionConfig{newTicketSessionConfig(false), newTicketSessionConfig(true), newSessionConfig(300*time.Millisecond, 40*time.Millisecond)}
		runTicketScript(t, config{relayCount: 3, sessions: sessions}, func(sim *simulator, _ *session) {
			if !hasRegistry {
				defer crashCluster(sim, nil)()
			}
			for duration := 300 * time.Millisecond; duration < time.Minute; duration = duration * 3 / 2 {
				for _, s := range sim.sessions {
					sim.Schedule(duration, s.field.impairLinks(bothDirections, blackout))
					s.field.uplinks[0].generation++
				}
				sim.RunFor(duration + 4*time.Second)
			}
			assert.Zero(t, sim.result.Coverage["ticket path"])
		})
	}
}

// The tokens expire after an hour, and every relay restarts without ever hearing a node again.
func TestCallsKeepHealingForThreeHoursWithoutSignaling(t *testing.T) {
	sessions := []sessionConfig{newTicketSessionConfig(true), newTicketSessionConfig(false)}
	video := smallVideo
	video.FPS = 2
	runTicketScript(t, config{relayCount: 3, sessions: sessions, video: video}, func(sim *simulator, _ *session) {
		defer crashCluster(sim, nil)()
		for round := range 18 {
			sim.RunFor(10 * time.Minute)
			s := sim.sessions[round%2]
			restartRelays(sim)
			s.listPeers()[round/2%2].uplinks[0].generation++
			// A relay that has just started must assume that its share is lent.
			require.Less(t, s.measureFreeze(10*time.Second), 4500*time.Millisecond, "round %d", round)
		}
	})
}

func TestExpiredTicketIsRefusedAndLosesItsPath(t *testing.T) {
	runTicketScript(t, config{relayCount: 2, sessions: []sessionConfig{newTicketSessionConfig(true)}}, func(sim *simulator, s *session) {
		defer crashCluster(sim, nil)()
		restartRelays(sim)
		sim.RunFor(10 * time.Second)
		require.Positive(t, countTicketPaths(sim))
		for _, r := range sim.relays {
			defer setTemporarily(sim, r.id, &r.wallClockOffset, ticket.Lifetime, 0)()
		}
		sim.RunFor(20 * time.Second)
		assert.Zero(t, countTicketPaths(sim))
		assert.Contains(t, s.expert.getNewestInstance().status.Detail, "the ticket has expired")
	})
}

// Neither holder of the ticket hears the registry, so only the relay can end their path.
func TestReplacedInstanceLosesItsTicketPath(t *testing.T) {
	runTicketScript(t, config{relayCount: 2, sessions: []sessionConfig{newTicketSessionConfig(true)}}, func(sim *simulator, s *session) {
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		defer setTemporarily(sim, field.name, &field.isSignalingBlocked, true, false)()
		defer setTemporarily(sim, expert.name, &expert.isSignalingBlocked, true, false)()
		restartRelays(sim)
		sim.RunFor(10 * time.Second)
		require.Less(t, s.measureFreeze(2*time.Second), time.Second, "a stalled call takes a share from a running admission leader")
		require.Positive(t, countTicketPaths(sim))

		s.field.changeDevice()
		sim.RunFor(3 * time.Second)
		assert.Zero(t, countTicketPaths(sim))
		grantCount := sim.result.Coverage["ticket path"]
		sim.RunFor(10 * time.Second)
		assert.Equal(t, grantCount, sim.result.Coverage["ticket path"])
		assert.Contains(t, expert.status.Detail, "the ticket is revoked")
	})
}

func TestEndedSessionLosesItsTicketPath(t *testing.T) {
	runTicketScript(t, config{relayCount: 2, sessions: []sessionConfig{newTicketSessionConfig(true)}}, func(sim *simulator, s *session) {
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		startNodes := crashCluster(sim, nil)
		restartRelays(sim)
		sim.RunFor(10 * time.Second)
		require.Positive(t, countTicketPaths(sim))
		// The expert learns of the leave from nobody, and keeps its paths.
		defer setTemporarily(sim, expert.name, &expert.isSignalingBlocked, true, false)()
		defer s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic | relayTraffic, Loss: 1})()
		field.applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
		startNodes()
		require.True(t, sim.RunUntil(30*time.Second, func() bool { return sim.cluster.readSession(s.id).GetEndReason() != 0 }))
		sim.RunFor(3 * time.Second)
		assert.Zero(t, countTicketPaths(sim))
	})
}

// The expert adopts a new epoch that the field peer cannot learn, while that peer's frames still arrive on a ticket path.
func TestTicketPathIsFenced(t *testing.T) {
	runTicketScript(t, config{relayCount: 2, sessions: []sessionConfig{newTicketSessionConfig(true)}}, func(sim *simulator, s *session) {
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		defer setTemporarily(sim, field.name, &field.isSignalingBlocked, true, false)()
		defer setTemporarily(sim, field.name, &field.isUploadBlocked, true, false)()
		startNodes := crashCluster(sim, nil)
		restartRelays(sim)
		sim.RunFor(10 * time.Second)
		require.Less(t, s.measureFreeze(2*time.Second), time.Second)

		// A delay, unlike a loss, lets the field peer keep sending.
		epoch := field.grant.Epoch
		startNodes()
		require.True(t, sim.RunUntil(30*time.Second, func() bool { return sim.cluster.readSession(s.id).GetGrant().GetEpoch() > epoch }))
		defer s.field.impairLinks(downlinkOnly, impairment{Traffic: allTraffic, Delay: 3 * time.Second})()
		sim.RunFor(2 * time.Second)
		require.Greater(t, expert.grant.Epoch, epoch)
		require.Equal(t, epoch, field.grant.Epoch)
	})
}

// One relay lends its share to the admission leader, which has a backlog, while the others are cut off and spend theirs.
func TestBudgetHoldsWhileSomeRelaysHearTheLeader(t *testing.T) {
	const cutOffCount, joiningCount = 8, 40
	chosen := config{relayCount: 3, admission: admission.Config{RatePerSecond: 4}}
	chosen.sessions = slices.Repeat([]sessionConfig{newTicketSessionConfig(true)}, cutOffCount)
	runTicketScript(t, chosen, func(sim *simulator, _ *session) {
		for _, s := range sim.sessions {
			for _, p := range s.listPeers() {
				defer p.impairLinks(bothDirections, signalingBlackout)()
			}
		}
		for _, r := range sim.relays[1:] {
			defer setTemporarily(sim, r.id, &r.disconnectedNodes, math.MaxUint64, 0)()
		}
		for index := range joiningCount {
			joining := newTicketSessionConfig(false)
			joining.isVideoDisabled = true
			sim.addSession(fmt.Sprint("joining-", index), joining, sim.newUplinks(joining.fieldUplinks), sim.newUplinks(joining.expertUplinks)).startPeers()
		}
		restartRelays(sim)
		sim.RunFor(12 * time.Second)
		assert.GreaterOrEqual(t, countTicketPaths(sim), cutOffCount)
		for _, s := range sim.sessions[:cutOffCount] {
			assert.Less(t, s.measureFreeze(time.Second), 500*time.Millisecond, s.id)
		}
	})
}

// Only the other nodes can tell the admission leader of that relay.
func TestAdmissionLeaderWithholdsTheShareOfARelayThatReachesOnlyOtherNodes(t *testing.T) {
	runTicketScript(t, config{relayCount: 2, sessions: []sessionConfig{newTicketSessionConfig(false)}}, func(sim *simulator, _ *session) {
		admitting := sim.cluster.FindLeader(nodewire.AdmissionShard).ID
		cutOff := sim.relays[0]
		defer setTemporarily(sim, cutOff.id, &cutOff.disconnectedNodes, 1<<admitting, 0)()
		sim.RunFor(2 * control.ShareHalfLife)
		directory := sim.cluster.servers[admitting-1].process.tickets
		assert.EqualValues(t, directory.GetShare(sim.getWallTime()), directory.CountUnlentShares(sim.getWallTime()))
	})
}
