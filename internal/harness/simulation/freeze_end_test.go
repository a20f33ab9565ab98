package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/wire"
)

// runFreeze cuts the field peer off for duration, and returns at the next picture.
func (s *session) runFreeze(duration time.Duration) {
	s.simulator.runFault(duration, s.field.impairLinks(bothDirections, blackout))
	pictureCount := len(s.pictures)
	s.simulator.RunUntil(10*time.Second, func() bool { return len(s.pictures) > pictureCount })
}

func (p *peer) leaveCall() {
	p.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_LEAVE}, true)
}

// leaveWithoutSignaling blocks all signaling from before endFreeze until the expert has left the working call.
func (s *session) leaveWithoutSignaling(endFreeze func()) {
	sim := s.simulator
	sim.RunFor(3 * time.Second)
	sim.Schedule(28*time.Second, s.expert.impairLinks(bothDirections, signalingBlackout))
	defer s.field.impairLinks(bothDirections, signalingBlackout)()
	sim.runFault(2*time.Second, endFreeze)
	sim.runFault(22*time.Second, s.expert.leaveCall)
	sim.RunFor(15 * time.Second)
}

// checkExactRecords requires each gap that script causes to have one record, and none of them to be approximate.
func checkExactRecords(t *testing.T, script func(sim *simulator, s *session)) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		script(sim, s)
		s.checkRecordsAfterSettling(t)
	})
}

func (s *session) checkRecordsAfterSettling(t *testing.T) {
	sim := s.simulator
	sim.RunFor(15 * time.Second)
	differences, approximateCount := s.compareFreezeRecords()
	assert.Empty(t, differences, "the records differ from the gaps")
	assert.Zero(t, approximateCount, "a record is approximate")
	gaps := s.listPictureGaps(0)
	assert.Len(t, sim.convertFreezes(sim.cluster.readSession(s.id).ListFreezes(wire.MaxFreezeCount)), len(gaps), "the expert saw %v", gaps)
}

func TestFreezeIsRecordedOnceWhateverFollowsIt(t *testing.T) {
	for name, script := range map[string]func(*simulator, *session){
		"the technician hangs up": func(sim *simulator, s *session) {
			s.runFreeze(6 * time.Second)
			sim.RunFor(200 * time.Millisecond)
			s.field.leaveCall()
		},
		"the technician hangs up before the expert can report": func(sim *simulator, s *session) {
			defer s.expert.impairLinks(uplinkOnly, signalingBlackout)()
			for range 3 {
				s.runFreeze(4 * time.Second)
				sim.RunFor(5 * time.Second)
			}
			s.field.leaveCall()
			sim.RunFor(time.Second)
		},
		"the picture moves while the expert cannot report": func(sim *simulator, s *session) {
			endOutage := s.field.impairLinks(bothDirections, blackout)
			sim.RunFor(2500 * time.Millisecond)
			defer s.expert.impairLinks(bothDirections, signalingBlackout)()
			sim.runFault(500*time.Millisecond, endOutage)
			sim.RunFor(40 * time.Second)
			s.field.leaveCall()
			sim.RunFor(time.Second)
		},
		"the picture moves without signaling until the expert hangs up": func(sim *simulator, s *session) {
			s.leaveWithoutSignaling(failMedia(sim, s.field))
		},
		"the same follows a restart of the expert": func(sim *simulator, s *session) {
			restoreCamera := failMedia(sim, s.field)
			s.expert.restartProgram(time.Second, false)
			s.leaveWithoutSignaling(restoreCamera)
		},
		"the expert crashes": func(sim *simulator, s *session) {
			s.runFreeze(6 * time.Second)
			sim.RunFor(250 * time.Millisecond)
			s.expert.restartProgram(2*time.Second, false)
		},
		"its report is delayed": func(sim *simulator, s *session) {
			s.runFreeze(3 * time.Second)
			sim.RunFor(300 * time.Millisecond)
			sim.runFault(time.Second, s.expert.impairLinks(uplinkOnly, impairment{Traffic: signalingTraffic, Delay: 4 * time.Second}))
		},
		"the link fails again and the expert leaves": func(sim *simulator, s *session) {
			s.runFreeze(8 * time.Second)
			sim.RunFor(250 * time.Millisecond)
			defer s.field.impairLinks(bothDirections, blackout)()
			sim.RunFor(4 * time.Second)
			expert := s.expert.getNewestInstance()
			expert.handleEvent(expert.engine.Close)
			sim.RunFor(100 * time.Millisecond)
			s.expert.restartProgram(20*time.Second, false)
		},
	} {
		t.Run(name, func(t *testing.T) { checkExactRecords(t, script) })
	}
}

func TestLastPictureIsDatedThroughARestartOfBothPeers(t *testing.T) {
	t.Run("by the technician's store", func(t *testing.T) {
		checkExactRecords(t, func(sim *simulator, s *session) {
			restartCluster := crashCluster(sim, nil)
			s.expert.crashDevice(true)
			sim.RunFor(3 * time.Second)
			s.field.crashDevice(true)
			restartCluster()
			s.restartBothPrograms(3 * time.Second)
		})
	})
	t.Run("by the registration of the technician's next instance", func(t *testing.T) {
		checkExactRecords(t, func(sim *simulator, s *session) {
			s.expert.crashDevice(true)
			s.field.restartProgram(500*time.Millisecond, true)
			sim.runFault(8*time.Second, s.expert.startInstance)
		})
	})
}

// replaceUnreportingExpert runs freezeCount freezes that the expert cannot report, and moves it to another device.
func (s *session) replaceUnreportingExpert(freezeCount int) {
	defer s.expert.impairLinks(uplinkOnly, signalingBlackout)()
	for range freezeCount {
		s.runFreeze(4 * time.Second)
		s.simulator.RunFor(5 * time.Second)
	}
	replaced := s.expert.getNewestInstance()
	s.expert.changeDevice()
	replaced.killProcess(false)
	changeAddress(s.simulator, s.expert)
}

func TestFreezesThatOnlyAReplacedDeviceKnowsAreRecorded(t *testing.T) {
	for _, freezeCount := range []int{2, 7} {
		runSession(t, func(sim *simulator, s *session) {
			sim.RunFor(joinDuration)
			s.replaceUnreportingExpert(freezeCount)
			// The change of devices then takes clearly longer than the shortest freeze.
			sim.runFault(2*time.Second, s.expert.impairLinks(bothDirections, blackout))
			s.checkRecordsAfterSettling(t)
		})
	}
}

func TestUnreportedFreezesOutliveBothPrograms(t *testing.T) {
	checkExactRecords(t, func(_ *simulator, s *session) {
		s.replaceUnreportingExpert(2)
		s.field.restartProgram(2*time.Second, false)
	})
}

// restartAroundOnePicture restarts the expert twice. Nothing that follows the picture in between leaves its device.
func restartAroundOnePicture(sim *simulator, s *session) {
	s.expert.restartProgram(4*time.Second, true)
	for pictureCount := len(s.pictures); len(s.pictures) == pictureCount; {
		sim.RunFor(100 * time.Microsecond)
		if s.expert.getNewestInstance().decodedAt != 0 {
			s.expert.corruptDatagram = func([]byte) []byte { return nil }
		}
	}
	s.expert.restartProgram(4*time.Second, true)
	s.expert.corruptDatagram = nil
}

func TestFreezesAroundOnePictureThatNobodySurvivesAreCoveredByAnEstimate(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		restartAroundOnePicture(sim, s)
		sim.RunFor(15 * time.Second)
		gaps, records := s.listPictureGaps(0), s.listFreezeRecords()
		if assert.Len(t, gaps, 2) && assert.Len(t, records, 1) {
			assert.True(t, records[0].Estimated)
			assert.Empty(t, compareGaps([]pictureGap{{gaps[0].start, gaps[1].end}}, sim.convertFreezes(records), nil))
		}
	})
}

func TestHeartbeatSeparatesTwoFreezesAlthoughTheTechnicianKnowsNoEarlierPicture(t *testing.T) {
	for _, storesStart := range []bool{true, false} {
		runSession(t, func(sim *simulator, s *session) {
			if sim.RunFor(joinDuration); storesStart {
				sim.runFault(3*time.Second, failMedia(sim, s.field))
			}
			s.restartBothPrograms(4 * time.Second)
			s.expert.maxDiskDelay = time.Minute
			pictureCount := len(s.pictures)
			sim.RunUntil(10*time.Second, func() bool { return len(s.pictures) > pictureCount })
			sim.RunFor(100 * time.Millisecond)
			s.expert.maxDiskDelay = healthyDiskDelay
			s.expert.restartProgram(4*time.Second, true)
			sim.RunFor(15 * time.Second)
			assert.Len(t, s.listFreezeRecords(), 2)
			assert.Empty(t, compareGaps(s.listPictureGaps(0), sim.convertFreezes(s.listFreezeRecords()), nil))
		})
	}
}

func TestFreezeIsMarkedAndWithinTheToleranceIfBothDevicesLosePower(t *testing.T) {
	for _, outage := range []time.Duration{0, 7 * time.Second, 20 * time.Second, 61 * time.Second} {
		for delay := time.Duration(0); delay < wire.ReportInterval; delay += 700 * time.Millisecond {
			runSession(t, func(sim *simulator, s *session) {
				sim.RunFor(joinDuration + delay)
				restoreField := s.field.impairLinks(bothDirections, signalingBlackout)
				sim.runFault(outage, s.expert.impairLinks(bothDirections, signalingBlackout))
				s.field.crashDevice(true)
				restoreField()
				s.expert.restartProgram(10*time.Second, true)
				s.field.startInstance()
				sim.RunFor(15 * time.Second)
				assert.Empty(t, compareGaps(s.listPictureGaps(0), sim.convertFreezes(s.listFreezeRecords()), nil), "after an outage of %v", outage)
				_, approximateCount := s.compareFreezeRecords()
				assert.Equal(t, 1, approximateCount, "after an outage of %v", outage)
			})
		}
	}
}

func TestUnreportedFreezesOutliveAnExpertThatNeverReturns(t *testing.T) {
	checkExactRecords(t, func(sim *simulator, s *session) {
		// The records are checked before this ends.
		sim.Schedule(50*time.Second, s.expert.impairLinks(uplinkOnly, signalingBlackout))
		for range 3 {
			s.runFreeze(4 * time.Second)
			sim.RunFor(5 * time.Second)
		}
		s.field.leaveCall()
	})
}

func TestStoredFreezesOfAnExpertThatReturnsAfterTheEndAreRecorded(t *testing.T) {
	checkExactRecords(t, func(sim *simulator, s *session) {
		restoreSignaling := s.expert.impairLinks(uplinkOnly, signalingBlackout)
		for range 2 {
			s.runFreeze(4 * time.Second)
			sim.RunFor(5 * time.Second)
		}
		s.expert.crashDevice(true)
		changeAddress(sim, s.expert)
		restoreSignaling()
		s.field.leaveCall()
		sim.runFault(2*time.Second, s.expert.startInstance)
	})
}

func TestFreezeThatIsOpenAtTheEndIsRecordedOnce(t *testing.T) {
	// Each script runs while the expert is offline, and ends with the step that lets the session end.
	for name, script := range map[string]func(sim *simulator, s *session, restoreExpert func()){
		"the technician hangs up": func(_ *simulator, s *session, _ func()) { s.field.leaveCall() },
		"the expert restarts and the technician hangs up": func(sim *simulator, s *session, _ func()) {
			s.expert.restartProgram(time.Second, false)
			sim.runFault(4*time.Second, s.field.leaveCall)
		},
		"the expert restarts and hangs up": func(sim *simulator, s *session, restoreExpert func()) {
			s.expert.restartProgram(time.Second, false)
			sim.runFault(8*time.Second, s.expert.leaveCall)
			restoreExpert()
		},
	} {
		for _, outage := range []time.Duration{3200 * time.Millisecond, 8 * time.Second, 20 * time.Second} {
			t.Run(name+" after "+outage.String(), func(t *testing.T) {
				runSession(t, func(sim *simulator, s *session) {
					sim.RunFor(2 * joinDuration)
					restoreExpert := sync.OnceFunc(s.expert.impairLinks(bothDirections, blackout))
					sim.RunFor(outage)
					script(sim, s, restoreExpert)
					gaps := s.listPictureGaps(sim.Now())
					sim.runFault(5*time.Second, restoreExpert)
					sim.RunFor(15 * time.Second)
					checkFreezes(t, s, gaps, explanation{wire.FreezeSource_EXPERT_OFFLINE, wire.FreezeEnd_CALL_ENDED})
				})
			})
		}
	}
}

func TestLeavingOnAnEarlierDeviceRecordsNothingOfTheTimeOnAnother(t *testing.T) {
	for _, duration := range []time.Duration{8 * time.Second, 25 * time.Second} {
		runOnTwoDevices(func(sim *simulator, s *session, _ func(int)) {
			s.field.setMutedAndPaused(false)
			sim.RunFor(joinDuration)
			for _, disk := range []*memoryfs.Disk{memoryfs.New(sim.Random), s.expert.getDisk()} {
				sim.RunFor(duration)
				closed := s.expert.getNewestInstance()
				closed.handleEvent(closed.engine.Close)
				sim.RunFor(100 * time.Millisecond)
				s.expert.crashDevice(false)
				s.expert.disks = append(s.expert.disks, disk)
				s.expert.startInstance()
			}
			s.expert.leaveCall()
			sim.RunFor(10 * time.Second)
			for _, record := range sim.convertFreezes(s.listFreezeRecords()) {
				assert.LessOrEqual(t, record.end-record.start, freezeTolerance, "the record %v", record)
			}
		})
	}
}

func TestUnreportedFreezesOutliveANewDeviceThatGetsNoPicture(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		s.replaceUnreportingExpert(3)
		defer failMedia(sim, s.field)()
		sim.runFault(10*time.Second, s.field.leaveCall)
		sim.RunFor(10 * time.Second)
		recorded := sim.convertFreezes(s.listFreezeRecords())
		assert.Positive(t, s.listPictureGaps(0)[0].measureOverlap(recorded...), "the first freeze has no record")
	})
}
