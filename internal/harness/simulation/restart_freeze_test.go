package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/wire"
)

// runUntilNextPicture returns just after the expert has shown one more picture.
func (s *session) runUntilNextPicture(t *testing.T) {
	count, deadline := len(s.pictures), s.simulator.Now()+joinDuration
	for len(s.pictures) == count {
		require.Less(t, s.simulator.Now(), deadline, "no picture follows")
		s.simulator.RunFor(10 * time.Millisecond)
	}
}

// closeExpert closes the expert's program, and opens it after duration, on an empty disk if changesDevice.
func (s *session) closeExpert(duration time.Duration, changesDevice bool) {
	expert := s.expert.getNewestInstance()
	expert.handleEvent(expert.engine.Close)
	s.simulator.RunFor(100 * time.Millisecond)
	s.expert.crashDevice(false)
	if s.simulator.RunFor(duration); changesDevice {
		s.expert.disks = append(s.expert.disks, memoryfs.New(s.simulator.Random))
	}
	s.expert.startInstance()
}

func TestPictureAfterARestartIsNoFreezeWithoutTheExpertsSignaling(t *testing.T) {
	for _, absence := range []time.Duration{2 * time.Second, 20 * time.Second} {
		for _, changesDevice := range []bool{false, true} {
			for _, callDuration := range []time.Duration{400 * time.Millisecond, 2 * time.Second, 25 * time.Second} {
				for _, hasSignaling := range []bool{false, true} {
					name := fmt.Sprintf("absence=%v,device=%t,call=%v,signaling=%t", absence, changesDevice, callDuration, hasSignaling)
					t.Run(name, func(t *testing.T) {
						runSession(t, func(sim *simulator, s *session) {
							sim.RunFor(joinDuration)
							s.closeExpert(absence, changesDevice)
							if s.runUntilNextPicture(t); !hasSignaling {
								defer s.expert.impairLinks(bothDirections, signalingBlackout)()
							}
							sim.runFault(callDuration, s.field.leaveCall)
							sim.RunFor(15 * time.Second)
							var totalMs uint32
							for _, record := range s.listFreezeRecords() {
								totalMs += record.DurationMs
							}
							assert.InDelta(t, absence.Milliseconds(), totalMs, 3000, "the records are %v", s.listFreezeRecords())
							assert.Less(t, sim.cluster.readSession(s.id).Freezes.GetTotalMs(), uint64(5000), "the total of the freezes")
						})
					})
				}
			}
		}
	}
}

func TestAbsenceIsRecordedIfTheExpertChangesDevicesJustAfterItsReturn(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		s.closeExpert(20*time.Second, false)
		s.runUntilNextPicture(t)
		sim.RunFor(200 * time.Millisecond)
		s.expert.crashDevice(false)
		s.expert.openOnDisk(memoryfs.New(sim.Random))
		sim.RunFor(15 * time.Second)
		assert.NotEmpty(t, sim.cluster.readSession(s.id).Freezes.GetAbsences(), "the absence has no record")
	})
}

func TestFreezeIsOneRecordIfTheExpertGoesOfflineWhileTheTechniciansProgramIsClosed(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		for _, closed := range s.field.getNewestInstance().sockets {
			closed.server.Execute(closed.accepted.HandleFarewell)
		}
		s.field.crashDevice(false)
		sim.RunFor(4 * time.Second)
		sim.runFault(25*time.Second, s.expert.impairLinks(bothDirections, blackout))
		sim.runFault(5*time.Second, s.field.startInstance)
		sim.RunFor(15 * time.Second)
		require.NotEmpty(t, s.listFreezeRecords())
		assert.Len(t, s.listFreezeRecords(), 1, "the freeze is split")
	})
}

func TestHandoverToAnotherDeviceIsNoReload(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		s.closeExpert(3*time.Second, true)
		sim.RunFor(15 * time.Second)
		checkFreezes(t, s, s.listPictureGaps(0), explanation{wire.FreezeSource_EXPERT_HANDOVER, wire.FreezeEnd_HANDOVER_COMPLETED})
	})
}

func TestFreezeIsRecordedDuringTheCallIfTheExpertNeverHasSignalingAgain(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		restoreCamera := failMedia(sim, s.field)
		s.expert.restartProgram(2*time.Second, false)
		sim.RunFor(3 * time.Second)
		defer s.expert.impairLinks(bothDirections, signalingBlackout)()
		restoreCamera()
		s.checkRecordsAfterSettling(t)
	})
}

func TestUsualFreezesAreRecordedWithoutARevision(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(time.Minute)
		require.Nil(t, sim.cluster.readSession(s.id).Freezes, "a working call stores nothing")
		for _, duration := range []time.Duration{1500 * time.Millisecond, 5 * time.Second, 40 * time.Second} {
			s.runFreeze(duration)
			sim.RunFor(15 * time.Second)
			s.expert.restartProgram(duration, false)
			sim.RunFor(15 * time.Second)
		}
		s.field.leaveCall()
		sim.RunFor(5 * time.Second)
		require.Zero(t, sim.cluster.readSession(s.id).Freezes.WithdrawnCount)
		require.GreaterOrEqual(t, len(s.listFreezeRecords()), 6)
		for _, record := range s.listFreezeRecords() {
			require.Zero(t, record.Revision)
		}
	})
}
