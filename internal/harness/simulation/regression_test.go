package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// joinDuration is the time in which a session without faults becomes healthy.
const joinDuration = 4 * time.Second

// runSession runs script on one session, from before its peers start, and judges the run as for any seed.
func runSession(t *testing.T, script func(sim *simulator, s *session)) {
	runConfiguredSession(t, newSessionConfig(40*time.Millisecond, 5*time.Millisecond), script)
}

// newSessionConfig gives each peer one uplink of 1 Mbit/s with that one-way delay.
func newSessionConfig(fieldDelay, expertDelay time.Duration) sessionConfig {
	return sessionConfig{
		fieldUplinks:  []uplinkConfig{{delay: fieldDelay, rate: 1_000_000}},
		expertUplinks: []uplinkConfig{{delay: expertDelay, rate: 1_000_000}},
	}
}

func runConfiguredSession(t *testing.T, chosen sessionConfig, script func(sim *simulator, s *session)) {
	var timeline strings.Builder
	sim := newSimulator(1, &timeline)
	result := sim.runScript(
		config{nodeCount: 3, relayCount: 2, sessions: []sessionConfig{chosen}}, func() { script(sim, sim.sessions[0]) })
	if assert.Empty(t, result.Failures); t.Failed() {
		t.Fatal(timeline.String())
	}
}

// stopAllClocks suspends target so that only the other peer's timestamps reveal the lost time.
func stopAllClocks(target *instance) (resume func()) {
	target.stopsWallClock = true
	return target.suspendInstance(true)
}

func TestJoinSurvivesNodeClockStep(t *testing.T) {
	for _, step := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		runSession(t, func(sim *simulator, s *session) {
			// A clock that is behind matters at a gateway, and one that is ahead at the shard leader.
			for _, server := range sim.cluster.servers {
				if step < 0 || server.Node == sim.cluster.FindLeader(nodewire.GetShard(s.id, shardCount)) {
					defer setTemporarily(sim, server.Address, &server.wallClockOffset, step, 0)()
				}
			}
			sim.RunFor(joinDuration)
			assert.Contains(t, s.field.getNewestInstance().status.Detail, "token")
		})
	}
}

func TestUncommittedOfferFailsWhenSessionEnds(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		s.expert.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
		s.field.getNewestInstance().sendFile(chunkSize)
	})
}

func TestPartialFileIsRemovedWhenSessionEnds(t *testing.T) {
	for name, injectFault := range map[string]func(*simulator, *peer) (undo func()){
		"receiver is down": func(_ *simulator, receiver *peer) func() {
			receiver.crashDevice(false)
			return receiver.ensureInstance
		},
		"write is outstanding": func(sim *simulator, receiver *peer) func() {
			defer sim.RunFor(2 * time.Second)
			return setTemporarily(sim, receiver.name, &receiver.maxDiskDelay, 20*time.Second, healthyDiskDelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSession(t, func(sim *simulator, s *session) {
				sim.RunFor(joinDuration)
				s.field.getNewestInstance().sendFile(100 * chunkSize)
				sim.RunFor(3 * time.Second)
				defer injectFault(sim, s.expert)()
				s.field.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
				sim.RunFor(time.Second)
			})
		})
	}
}

func TestOfflineLeaveCausesNoBusyLoop(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		defer s.field.impairLinks(bothDirections, impairment{Traffic: allTraffic, Loss: 1})()
		s.field.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
		sim.RunFor(15 * time.Second)
	})
}

func TestInstanceJoinsAfterLosingItsFirstUpdate(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		s.field.startInstance()
		// The rejoin in its hello admits the instance, which does not know its generation yet.
		removeFilter := sim.cluster.deliveryFilters.addFault(func(delivery *nodewire.Delivery) bool {
			update := delivery.GetMessage().GetUpdate()
			return update != nil && update.BaseVersion == 0
		})
		sim.RunFor(time.Second)
		assert.EqualValues(t, 2, s.expert.getNewestInstance().grant.Epoch)
		assert.Nil(t, s.field.getNewestInstance().grant)
		removeFilter()
		sim.RunFor(joinDuration)
		field := s.field.getNewestInstance()
		assert.Equal(t, wire.Status_HEALTHY, field.status.Status)
		assert.EqualValues(t, 2, field.grant.Epoch)
	})
}

func TestFrameFromBeforeExpertSleptIsNotReportedFresh(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		// Without the registry, the attempt that answers this outage stays open.
		undo := s.field.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Loss: 1})
		sim.RunFor(2 * time.Second)
		restartCluster := crashCluster(sim, nil)
		undo()
		sim.RunFor(3 * time.Second)
		resume := stopAllClocks(s.expert.getNewestInstance())
		defer s.field.impairLinks(uplinkOnly, impairment{Traffic: directTraffic | relayTraffic, DropsLargePackets: true})()
		sim.RunFor(4 * time.Second)
		restartCluster()
		field := s.field.getNewestInstance()
		require.True(t, sim.RunUntil(time.Minute, func() bool { return field.grant.Outcome == wire.Outcome_RECOVERED }))
		resume()
		sim.RunFor(2 * time.Second)
	})
}

func TestFrameDelayedWhileExpertSleptIsStale(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		const pathTraffic = directTraffic | relayTraffic
		sim.RunFor(joinDuration)
		resume := stopAllClocks(s.expert.getNewestInstance())
		endQueue := s.field.impairLinks(uplinkOnly, impairment{Traffic: pathTraffic, Delay: 3 * time.Second})
		sim.RunFor(4 * time.Second)
		endQueue()
		// New probes overtake the queued frames, and none of them is an answer.
		defer s.field.impairLinks(uplinkOnly, impairment{Traffic: pathTraffic, DropsLargePackets: true})()
		defer s.expert.impairLinks(uplinkOnly, impairment{Traffic: pathTraffic, Loss: 1})()
		resume()
		sim.RunFor(3 * time.Second)
	})
}

func TestTransferRateRecoversAfterSenderSlept(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		sender := s.expert.getNewestInstance()
		sender.sendFile(chunkSize)
		sim.RunFor(5 * time.Second)
		resume := stopAllClocks(sender)
		sim.RunFor(time.Second)
		resume()
		sender.sendFile(2 * maxChunkCount * chunkSize)
	})
}

func TestPathOpenedInsideQueueMakesNoOtherPathFresh(t *testing.T) {
	// The order in which the paths connect and deliver depends on the fault's start.
	for offset := range time.Duration(8) {
		runSession(t, func(sim *simulator, s *session) {
			sim.RunFor(joinDuration + offset*23*time.Millisecond)
			defer setTemporarily(sim, s.expert.name, &s.expert.maxCallbackDelay, 2200*time.Millisecond, 0)()
			sim.RunFor(15 * time.Second)
		})
	}
}

func TestFieldPeerCountsQueueThatPrecedesFirstHeartbeat(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		// The expert's first probe escapes the queue, so only the field peer never measures the empty path.
		require.True(t, sim.RunUntil(joinDuration, func() bool { return s.expert.connectedNumber > 0 }))
		defer s.expert.impairLinks(uplinkOnly, newMediaDelay(3*time.Second))()
		sim.RunFor(10 * time.Second)
		defer failMedia(sim, s.expert)()
		sim.RunFor(6 * time.Second)
	})
}

func TestHistoryWithManyAbandonedJoinsIsLinearizable(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		for range 8 {
			// Without the expert, each join stays queued until its instance is replaced.
			s.expert.crashDevice(false)
			for range 5 {
				s.field.startInstance()
				sim.RunFor(400 * time.Millisecond)
			}
			s.expert.startInstance()
			sim.RunFor(200 * time.Millisecond)
		}
	})
}

func TestTransferRateRecoversAfterIdleRouteBecomesLonger(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		sender := s.expert.getNewestInstance()
		sender.sendFile(chunkSize)
		sim.RunFor(5 * time.Second)
		s.expert.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Delay: 300 * time.Millisecond})
		sender.sendFile(2 * maxChunkCount * chunkSize)
	})
}

func TestSleepDoesNotHideQueue(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		resume := s.expert.getNewestInstance().suspendInstance(true)
		defer s.field.impairLinks(uplinkOnly, newMediaDelay(1300*time.Millisecond))()
		sim.RunFor(800 * time.Millisecond)
		resume()
		sim.RunFor(10 * time.Second)
	})
}

func TestLateHeartbeatOfReplacedInstanceChangesNoSetting(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		// The field peer stays in the old epoch while it cannot be admitted with the new instance.
		defer sim.cluster.deliveryFilters.addFault(func(delivery *nodewire.Delivery) bool {
			return delivery.GetMessage().GetUpdate().GetGrant().GetEpoch() > 1
		})()
		defer s.expert.impairLinks(uplinkOnly, impairment{Traffic: directTraffic, Delay: 500 * time.Millisecond})()
		restoreSignaling := s.expert.impairLinks(uplinkOnly, impairment{Traffic: signalingTraffic, Delay: time.Second})
		restoreDisk := setTemporarily(sim, s.expert.name, &s.expert.getDisk().FailureRatio, 1, 0)
		s.expert.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, true)
		s.expert.crashDevice(true)
		restoreDisk()
		restoreSignaling()
		s.expert.startInstance()
		sim.RunFor(time.Second)
	})
}

func TestVideoStaysPausedAfterUnstoredResumeIsLost(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		field, pause := s.field.getNewestInstance(), choiceKey{setting: wire.Setting_PAUSE_VIDEO}
		field.applyAction(pause, true)
		sim.RunFor(time.Second)
		restoreLink := s.field.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Delay: 5 * time.Second})
		restoreDisk := setTemporarily(sim, s.field.name, &s.field.getDisk().FailureRatio, 1, 0)
		field.applyAction(pause, false)
		s.field.crashDevice(true)
		restoreDisk()
		restoreLink()
		s.field.startInstance()
		sim.RunFor(20 * time.Second)
	})
}

func TestReplacedInstanceDoesNotFailTransferThatItsSuccessorCompletes(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		// The offer enters the log behind the successor's registration, and the first socket error is lost.
		for _, server := range sim.cluster.servers {
			defer setTemporarily(sim, server.Address, &server.SyncDelay, 200*time.Millisecond, time.Millisecond)()
		}
		errorCount := 0
		defer sim.cluster.deliveryFilters.addFault(func(delivery *nodewire.Delivery) bool {
			if delivery.GetMessage().GetError() == nil {
				return false
			}
			errorCount++
			return errorCount == 1
		})()
		endDelay := s.expert.impairLinks(uplinkOnly, impairment{Traffic: signalingTraffic, Delay: 30 * time.Millisecond})
		s.expert.getNewestInstance().sendFile(chunkSize)
		endDelay()
		s.expert.startInstance()
		sim.RunFor(joinDuration)
	})
}

func TestAudioCapturedDuringMuteIsNotSentAfterUnmute(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		field := s.field.getNewestInstance()
		field.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
		sim.RunFor(time.Second)
		field.applyAction(choiceKey{setting: wire.Setting_MUTE}, false)
		unmutedAt := field.getTime()
		sim.RunFor(time.Second)
		sendPacket := func(capturedAt time.Duration) {
			field.handleEvent(func(now time.Duration) {
				field.engine.SendAudio(now, wire.AudioPacket{CapturedAt: capturedAt, Payload: []byte{0}}, capturedAt)
			})
			sim.RunFor(time.Second)
		}
		sendPacket(unmutedAt - time.Millisecond)
		expert := s.expert.getNewestInstance()
		expert.expectedAudioCount = 1
		sendPacket(unmutedAt)
		assert.Zero(t, expert.expectedAudioCount)
		field.applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
	})
}

func TestStepDeadlineIsBoundedAfterSuspensionDuringJoin(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		defer s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic | relayTraffic, Loss: 1})()
		require.True(t, sim.RunUntil(joinDuration, func() bool {
			return s.field.getNewestInstance() != nil && s.field.getNewestInstance().grant.GetEpoch() == 1
		}))
		// The expert's first probe waits in the suspended peer's socket.
		resume := s.field.getNewestInstance().suspendInstance(false)
		sim.RunFor(20 * time.Second)
		resume()
		expert := s.expert.getNewestInstance()
		assert.True(t, sim.RunUntil(20*time.Second, func() bool { return expert.grant.Step == wire.Step_PATH_RESTART }))
	})
}
