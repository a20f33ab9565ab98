package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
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

func TestFreezeAcrossAChangeOfTheSharedClockIsExactOrMarked(t *testing.T) {
	for _, step := range []time.Duration{-30 * time.Second, -3 * time.Second, 6 * time.Second, time.Minute} {
		for _, restartsField := range []bool{false, true} {
			t.Run(fmt.Sprintf("step=%v,field=%t", step, restartsField), func(t *testing.T) {
				runSession(t, func(sim *simulator, s *session) {
					sim.RunFor(joinDuration)
					s.runFreeze(3 * time.Second)
					sim.RunFor(3 * time.Second)
					restoreCamera := failMedia(sim, s.field)
					sim.RunFor(8 * time.Second)
					restartCluster := crashCluster(sim, nil)
					for _, node := range sim.cluster.servers {
						defer setTemporarily(sim, node.Address, &node.wallClockOffset, step, 0)()
					}
					if restartCluster(); restartsField {
						s.field.restartProgram(0, false)
					}
					s.expert.restartProgram(2*time.Second, false)
					sim.runFault(11*time.Second, restoreCamera)
					sim.RunFor(15 * time.Second)
					gaps, freezes := s.listPictureGaps(0), sim.cluster.readSession(s.id).ListFreezes(wire.MaxFreezeCount)
					require.Len(t, gaps, 2)
					assert.InDelta(t, (gaps[0].end - gaps[0].start).Milliseconds(), freezes[0].DurationMs, 100)
					if assert.Equal(t, restartsField, freezes[1].IsApproximate); !restartsField {
						assert.InDelta(t, (gaps[1].end - gaps[1].start).Milliseconds(), freezes[1].DurationMs, 500)
					}
				})
			})
		}
	}
}
