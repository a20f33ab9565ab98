package simulation

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/knownissue"
)

func TestFreezeThatSpansARestartAndAStepOfTheNodesClocksIsExact(t *testing.T) {
	for _, step := range []time.Duration{8 * time.Second, -3 * time.Second, time.Minute, -time.Minute} {
		checkExactRecords(t, func(sim *simulator, s *session) {
			defer failMedia(sim, s.field)()
			for _, node := range sim.cluster.servers {
				sim.Schedule(8*time.Second, setTemporarily(sim, node.Address, &node.wallClockOffset, step, 0))
			}
			sim.RunFor(4 * time.Second)
			s.expert.restartProgram(2*time.Second, false)
			sim.RunFor(3 * time.Second)
		})
	}
}

func TestFreezeThatSpansARestartOfTheExpertAndOfEveryNodeWithAnotherTimeIsExact(t *testing.T) {
	knownissue.ExpectFailure(t, "the records differ from the gaps")
	checkExactRecords(t, func(sim *simulator, s *session) {
		defer failMedia(sim, s.field)()
		sim.RunFor(8 * time.Second)
		restartCluster := crashCluster(sim, nil)
		for _, node := range sim.cluster.servers {
			sim.Schedule(12*time.Second, setTemporarily(sim, node.Address, &node.wallClockOffset, -6*time.Second, 0))
		}
		restartCluster()
		s.expert.restartProgram(2*time.Second, false)
		sim.RunFor(11 * time.Second)
	})
}

func TestSleepThatStopsTheExpertsClockIsAFreeze(t *testing.T) {
	runSleep := func(sim *simulator, s *session) {
		sim.runFault(20*time.Second, s.expert.getNewestInstance().suspendInstance(true))
	}
	for name, script := range map[string]func(sim *simulator, s *session){
		"in a working call": runSleep,
		"in a freeze": func(sim *simulator, s *session) {
			defer failMedia(sim, s.field)()
			sim.RunFor(4 * time.Second)
			runSleep(sim, s)
			sim.RunFor(4 * time.Second)
		},
		"twice among freezes that it cannot report": func(sim *simulator, s *session) {
			defer s.expert.impairLinks(bothDirections, signalingBlackout)()
			for range 2 {
				s.runFreeze(4 * time.Second)
				sim.RunFor(5 * time.Second)
				runSleep(sim, s)
				sim.RunFor(5 * time.Second)
			}
		},
		"but the correction of its wall clock before the first pong is none": func(sim *simulator, s *session) {
			sim.runFault(3*time.Second, failMedia(sim, s.field))
			s.expert.crashDevice(true)
			s.field.restartProgram(time.Second, true)
			restoreExpert := s.expert.impairLinks(bothDirections, blackout)
			restarted := newInstance(s.expert)
			restarted.wallClockOffset, s.expert.instances = -time.Hour, append(s.expert.instances, restarted)
			checkError(restarted.startEngine())
			sim.RunFor(2 * time.Second)
			restarted.wallClockOffset = 0
			sim.runFault(2*time.Second, restoreExpert)
		},
		"but a step of its wall clock is none": func(_ *simulator, s *session) {
			s.expert.getNewestInstance().wallClockOffset = 20 * time.Second
		},
	} {
		t.Run(name, func(t *testing.T) { checkExactRecords(t, script) })
	}
}
