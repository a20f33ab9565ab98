package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

// restartBothPrograms ends any instance that still runs, and starts both after downtime.
func (s *session) restartBothPrograms(downtime time.Duration) {
	s.expert.crashDevice(true)
	s.field.restartProgram(downtime, true)
	s.expert.startInstance()
}

// crashAllPrograms leaves nobody who knows the time of the last picture.
func (s *session) crashAllPrograms() {
	s.expert.crashDevice(true)
	s.field.crashDevice(true)
	s.simulator.runFault(4*time.Second, crashCluster(s.simulator, nil))
	s.simulator.RunFor(4 * time.Second)
}

// waitForPicture returns as soon as the expert has another picture.
func (s *session) waitForPicture() {
	for count := len(s.pictures); len(s.pictures) == count; {
		s.simulator.RunFor(timerResolution)
	}
}

func TestRestartedExpertsFreezeIsExactOrMarked(t *testing.T) {
	for name, test := range map[string]struct {
		script           func(sim *simulator, s *session)
		approximateCount int
	}{
		"only the technician's report knows the last picture": {script: func(sim *simulator, s *session) {
			sim.runFault(8*time.Second, s.expert.impairLinks(bothDirections, signalingBlackout))
			s.expert.crashDevice(true)
			sim.RunFor(3 * time.Second)
			s.restartBothPrograms(3 * time.Second)
		}},
		"the technician's program and the leader fail after the expert": {script: func(sim *simulator, s *session) {
			s.expert.crashDevice(true)
			sim.RunFor(3 * time.Second)
			s.field.crashDevice(true)
			s.restartShardLeader()
			s.restartBothPrograms(3 * time.Second)
		}},
		"the leader fails with the expert, and the technician's program later": {script: func(sim *simulator, s *session) {
			s.expert.crashDevice(true)
			s.restartShardLeader()
			sim.RunFor(4 * time.Second)
			s.restartBothPrograms(3 * time.Second)
		}},
		"both programs close their sockets": {script: func(sim *simulator, s *session) {
			sim.RunFor(1900 * time.Millisecond)
			s.expert.crashDevice(false)
			s.field.crashDevice(false)
			s.restartBothPrograms(8 * time.Second)
		}},
		"both devices lose power":              {func(_ *simulator, s *session) { s.restartBothPrograms(8 * time.Second) }, 1},
		"both devices lose power for a minute": {func(_ *simulator, s *session) { s.restartBothPrograms(time.Minute) }, 1},
		"the expert changes devices while no heartbeat arrives": {script: func(sim *simulator, s *session) {
			defer s.field.impairLinks(downlinkOnly, blackout)()
			sim.RunFor(6 * time.Second)
			s.expert.changeDevice()
			sim.RunFor(5 * time.Second)
		}},
		"the technician's program and the leader restart during an absence": {script: func(sim *simulator, s *session) {
			s.expert.crashDevice(false)
			sim.RunFor(20 * time.Second)
			s.field.restartProgram(time.Second, true)
			s.restartShardLeader()
			sim.runFault(10*time.Second, s.expert.startInstance)
		}},
		"the technician's device sleeps while the expert reloads": {script: func(sim *simulator, s *session) {
			defer s.field.getNewestInstance().suspendInstance(true)()
			s.expert.crashDevice(true)
			s.restartShardLeader()
			s.expert.startInstance()
			sim.RunFor(5 * time.Second)
		}},
		"only the technician hears of a single picture": {script: func(sim *simulator, s *session) {
			// A late picture is no evidence, whose heartbeat would leave at once anyway.
			s.field.encodeDelay = 4 * time.Second
			sim.RunFor(time.Second)
			s.field.encodeDelay = 0
			s.waitForPicture()
			s.expert.crashDevice(true)
			sim.runFault(4*time.Second, s.expert.startInstance)
		}},
		"the technician's first heartbeats to the new instance are late": {script: func(sim *simulator, s *session) {
			s.expert.restartProgram(3*time.Second, true)
			// The routes have been checked, but carry nothing yet.
			sim.RunFor(250 * time.Millisecond)
			sim.runFault(15*time.Second, s.field.impairLinks(uplinkOnly, newMediaDelay(4*time.Second)))
		}},
		"the heartbeats of the last pictures have an older epoch": {script: func(sim *simulator, s *session) {
			restoreSignaling := s.expert.impairLinks(bothDirections, signalingBlackout)
			restoreMedia := s.field.impairLinks(uplinkOnly, newMediaDelay(4*time.Second))
			sim.RunFor(time.Second)
			restoreDisk := setTemporarily(sim, s.expert.name, &s.expert.getDisk().FailureRatio, 1, 0)
			s.waitForPicture()
			sim.runFault(400*time.Millisecond, restoreDisk)
			restoreSignaling()
			restoreMedia()
			s.expert.restartProgram(4*time.Second, true)
		}},
		"the expert changes devices behind a long queue": {script: func(sim *simulator, s *session) {
			defer s.expert.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Delay: 2 * time.Second})()
			sim.RunFor(6 * time.Second)
			s.expert.changeDevice()
			sim.RunFor(15 * time.Second)
		}},
		"the expert reloads behind a long queue": {script: func(sim *simulator, s *session) {
			restore := s.expert.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Delay: 2500 * time.Millisecond})
			sim.RunFor(10 * time.Second)
			restore()
			s.expert.restartProgram(0, false)
		}},
		"the expert reloads twice after all programs have failed": {func(sim *simulator, s *session) {
			s.crashAllPrograms()
			s.expert.startInstance()
			sim.RunFor(3 * time.Second)
			s.restartBothPrograms(time.Second)
		}, 1},
		"the expert waits and leaves after all programs have failed": {func(sim *simulator, s *session) {
			s.crashAllPrograms()
			s.expert.startInstance()
			sim.RunFor(4 * time.Second)
			s.restartBothPrograms(20 * time.Second)
		}, 1},
		"the expert loses its store as all programs fail": {func(_ *simulator, s *session) {
			s.expert.changeDevice()
			s.crashAllPrograms()
			s.restartBothPrograms(time.Second)
		}, 1},
		"the expert leaves during a freeze, and reloads on its return": {script: func(sim *simulator, s *session) {
			s.field.crashDevice(true)
			sim.RunFor(6 * time.Second)
			s.expert.restartProgram(20*time.Second, true)
			sim.RunFor(2 * time.Second)
			s.restartBothPrograms(time.Second)
		}},
		"the expert loses power early in a freeze, and the technician restarts twice": {script: func(sim *simulator, s *session) {
			restoreField := s.field.impairLinks(bothDirections, blackout)
			sim.RunFor(2 * time.Second)
			s.field.restartProgram(200*time.Millisecond, false)
			sim.RunFor(400 * time.Millisecond)
			s.expert.crashDevice(true)
			sim.runFault(13*time.Second, restoreField)
			s.field.restartProgram(600*time.Millisecond, false)
			sim.runFault(12*time.Second, s.expert.startInstance)
		}},
		"the leader misses the end of a freeze": {func(sim *simulator, s *session) {
			sim.Schedule(3*time.Second, func() {
				sim.Schedule(10*time.Second, s.expert.impairLinks(bothDirections, signalingBlackout))
			})
			sim.runFault(4*time.Second, failMedia(sim, s.field))
			sim.RunFor(7 * time.Second)
			s.restartBothPrograms(3 * time.Second)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runSession(t, func(sim *simulator, s *session) {
				sim.RunFor(2 * joinDuration)
				test.script(sim, s)
				sim.RunFor(20 * time.Second)
				differences, approximateCount := s.compareFreezeRecords()
				assert.Empty(t, differences)
				assert.Equal(t, test.approximateCount, approximateCount)
				recorded := sim.convertFreezes(s.listFreezeRecords())
				for _, record := range recorded {
					assert.Empty(t, s.checkApproximateRecord(record, s.listPictureGaps(0), recorded))
				}
			})
		})
	}
}

func TestFreezeIsRecordedIfTheExpertAndTheLeaderFailDuringIt(t *testing.T) {
	// The expert of a long route begins no attempt while the field peer is silent.
	for fieldDelay, duration := range map[time.Duration]time.Duration{
		40 * time.Millisecond: 2 * time.Second, 300 * time.Millisecond: 4 * time.Second,
	} {
		runConfiguredSession(t, newSessionConfig(fieldDelay, 5*time.Millisecond), func(sim *simulator, s *session) {
			sim.RunFor(3 * joinDuration)
			s.field.crashDevice(true)
			sim.RunFor(duration)
			s.expert.crashDevice(true)
			gaps := s.listPictureGaps(sim.Now())
			s.restartShardLeader()
			s.field.startInstance()
			sim.RunFor(5 * time.Second)
			s.field.getNewestInstance().applyAction(leaveKey, true)
			sim.RunFor(time.Second)
			freezes := sim.cluster.readSession(s.id).ListFreezes(wire.MaxFreezeCount)
			if assert.Len(t, freezes, 1) {
				assert.InDelta(t, gaps[0].start, sim.convertFreezes(freezes)[0].start, float64(freezeTolerance))
				assert.True(t, freezes[0].IsApproximate)
			}
			s.expert.startInstance()
		})
	}
}
