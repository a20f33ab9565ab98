package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/knownissue"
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

// checkExactRecords requires each gap that script causes to have one record, and none of them to be approximate.
func checkExactRecords(t *testing.T, script func(sim *simulator, s *session)) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		script(sim, s)
		sim.RunFor(15 * time.Second)
		differences, approximateCount := s.compareFreezeRecords()
		assert.Empty(t, differences, "the records differ from the gaps")
		assert.Zero(t, approximateCount, "a record is approximate")
		assert.Len(t, sim.cluster.readSession(s.id).ListFreezes(wire.MaxFreezeCount), len(s.listPictureGaps(0)))
	})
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

func TestFreezesThatOnlyAReplacedDeviceKnowsAreRecorded(t *testing.T) {
	knownissue.ExpectFailure(t, "the records differ from the gaps")
	checkExactRecords(t, func(sim *simulator, s *session) {
		defer s.expert.impairLinks(uplinkOnly, signalingBlackout)()
		for range 2 {
			s.runFreeze(4 * time.Second)
			sim.RunFor(5 * time.Second)
		}
		replaced := s.expert.getNewestInstance()
		s.expert.changeDevice()
		replaced.killProcess(false)
		changeAddress(sim, s.expert)
	})
}

func TestFreezeIsExactIfBothDevicesLosePower(t *testing.T) {
	knownissue.ExpectFailure(t, "a record is approximate")
	checkExactRecords(t, func(_ *simulator, s *session) {
		s.field.crashDevice(true)
		s.expert.restartProgram(10*time.Second, true)
		s.field.startInstance()
	})
}

func TestStoredFreezesOfAnExpertThatReturnsAfterTheEndAreRecorded(t *testing.T) {
	knownissue.ExpectFailure(t, "the records differ from the gaps")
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
