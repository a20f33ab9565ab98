package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestLeavingWithoutSignalingRecordsNoFreeze(t *testing.T) {
	for name, script := range map[string]func(sim *simulator, s *session){
		"the expert has signaling": func(*simulator, *session) {},
		"the expert's signaling returns later": func(sim *simulator, s *session) {
			sim.Schedule(25*time.Second, s.expert.impairLinks(bothDirections, signalingBlackout))
		},
		"every node is down": func(sim *simulator, _ *session) { sim.Schedule(15*time.Second, crashCluster(sim, nil)) },
		"the expert reloads": func(sim *simulator, s *session) {
			sim.Schedule(5*time.Second, func() { s.expert.crashDevice(false) })
			sim.Schedule(7*time.Second, s.expert.startInstance)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSession(t, func(sim *simulator, s *session) {
				sim.RunFor(joinDuration)
				restoreSignaling := s.field.impairLinks(bothDirections, signalingBlackout)
				script(sim, s)
				s.field.leaveCall()
				sim.runFault(15*time.Second, restoreSignaling)
				require.Equal(t, wire.Reason_PEER_ABSENT, s.expert.getNewestInstance().status.Reason)
				sim.RunFor(30 * time.Second)
				require.Equal(t, wire.Status_ENDED, s.expert.getNewestInstance().status.Status)
				require.Empty(t, s.listFreezeRecords(), "the time after the leave is recorded as a freeze")
			})
		})
	}
}

func TestFreezeEndsAtALeaveWithoutSignaling(t *testing.T) {
	for _, doesExpertReport := range []bool{true, false} {
		runSession(t, func(sim *simulator, s *session) {
			sim.RunFor(joinDuration)
			restoreSignaling := s.field.impairLinks(bothDirections, signalingBlackout)
			if !doesExpertReport {
				defer s.expert.impairLinks(bothDirections, signalingBlackout)()
			}
			defer failMedia(sim, s.field)()
			sim.runFault(6*time.Second, s.field.leaveCall)
			gaps := s.listPictureGaps(sim.Now())
			sim.runFault(15*time.Second, restoreSignaling)
			sim.RunFor(15 * time.Second)
			checkFreezes(t, s, gaps, explanation{wire.FreezeSource_FIELD_CAMERA, wire.FreezeEnd_CALL_ENDED})
		})
	}
}

func TestNoFreezeFollowsTheLeaveOfAnExpertWithoutSignaling(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		for _, endDelay := range []time.Duration{time.Second, 40 * time.Second} {
			t.Run(fmt.Sprintf("frozen=%t,delay=%v", isFrozen, endDelay), func(t *testing.T) {
				runSession(t, func(sim *simulator, s *session) {
					if sim.RunFor(joinDuration); isFrozen {
						defer failMedia(sim, s.field)()
					}
					sim.RunFor(4 * time.Second)
					defer s.expert.impairLinks(bothDirections, signalingBlackout)()
					sim.runFault(8*time.Second, s.expert.leaveCall)
					gaps := s.listPictureGaps(sim.Now())
					sim.runFault(endDelay, s.field.leaveCall)
					sim.RunFor(15 * time.Second)
					require.Len(t, s.listFreezeRecords(), len(gaps))
					require.Empty(t, compareGaps(gaps, sim.convertFreezes(s.listFreezeRecords()), nil))
				})
			})
		}
	}
}

func TestFreezeUntilAnExpertsLeaveOutlivesTheTechniciansProgram(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		defer s.expert.impairLinks(bothDirections, signalingBlackout)()
		defer failMedia(sim, s.field)()
		sim.runFault(8*time.Second, s.expert.leaveCall)
		gaps := s.listPictureGaps(sim.Now())
		sim.RunFor(2500 * time.Millisecond)
		s.field.crashDevice(false)
		defer s.field.ensureInstance()
		sim.RunFor(time.Second)
		require.Empty(t, compareGaps(gaps, sim.convertFreezes(s.listFreezeRecords()), nil))
	})
}

func TestFreezesAreRecordedAfterALeaveThatAnotherDeviceVoids(t *testing.T) {
	runOnTwoDevices(func(sim *simulator, s *session, openDevice func(int)) {
		s.field.setMutedAndPaused(false)
		restoreSignaling := s.field.impairLinks(bothDirections, signalingBlackout)
		s.field.leaveCall()
		sim.RunFor(10 * time.Second)
		s.field.crashDevice(true)
		changeAddress(sim, s.field)
		restoreSignaling()
		openDevice(1)
		s.field.setMutedAndPaused(false)
		sim.RunFor(joinDuration)
		s.runFreeze(5 * time.Second)
		sim.RunFor(5 * time.Second)
		gaps := s.listPictureGaps(0)
		require.Empty(t, compareGaps(gaps[len(gaps)-1:], sim.convertFreezes(s.listFreezeRecords()), nil))
	})
}

func TestAbsenceThatLastsUntilTheEndIsRecorded(t *testing.T) {
	for _, restartsLeader := range []bool{false, true} {
		runSession(t, func(sim *simulator, s *session) {
			sim.RunFor(joinDuration)
			expert := s.expert.getNewestInstance()
			expert.handleEvent(expert.engine.Close)
			sim.RunFor(100 * time.Millisecond)
			s.expert.crashDevice(false)
			defer s.expert.ensureInstance()
			if sim.RunFor(30 * time.Second); restartsLeader {
				s.restartShardLeader()
			}
			sim.runFault(30*time.Second, s.field.leaveCall)
			gaps := s.listPictureGaps(sim.Now())
			sim.RunFor(30 * time.Second)
			require.Equal(t, wire.Status_ENDED, s.field.getNewestInstance().status.Status)
			absences := sim.cluster.readSession(s.id).Freezes.GetAbsences()
			require.Len(t, absences, 1, "the absence has no record")
			require.Len(t, s.listFreezeRecords(), 1)
			require.Empty(t, compareGaps(gaps, sim.convertFreezes(absences), nil))
		})
	}
}

func TestFreezeJustBeforeALeaveIsRecordedWithoutTheExpertsSignaling(t *testing.T) {
	for _, hasEnded := range []bool{true, false} {
		for _, signalingDelay := range []time.Duration{0, 200 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond} {
			t.Run(fmt.Sprintf("ended=%t,delay=%v", hasEnded, signalingDelay), func(t *testing.T) {
				runSession(t, func(sim *simulator, s *session) {
					sim.RunFor(joinDuration)
					defer s.expert.impairLinks(bothDirections, signalingBlackout)()
					sim.RunFor(5 * time.Second)
					restoreCamera := failMedia(sim, s.field)
					defer restoreCamera()
					if sim.RunFor(10 * time.Second); hasEnded {
						restoreCamera()
						sim.RunFor(1500 * time.Millisecond)
					}
					sim.Schedule(signalingDelay, s.field.impairLinks(bothDirections, signalingBlackout))
					s.field.leaveCall()
					gaps := s.listPictureGaps(sim.Now())
					sim.RunFor(15 * time.Second)
					require.Len(t, s.listFreezeRecords(), 1)
					require.Empty(t, compareGaps(gaps, sim.convertFreezes(s.listFreezeRecords()), nil))
				})
			})
		}
	}
}
