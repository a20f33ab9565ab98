package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/wire"
)

// runOnTwoDevices runs script on a muted and paused call. openDevice moves the field user to device 0 or 1.
// The history is not checked, because its checker assumes that a user never returns to a device.
func runOnTwoDevices(script func(sim *simulator, s *session, openDevice func(index int))) {
	sim := newSimulator(1, nil)
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	chosen.isAttended = true
	sim.startCluster(config{nodeCount: 3, relayCount: 1})
	s := sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
	s.field.keepsImposedStops, s.expert.keepsImposedStops = true, true
	s.startPeers()
	sim.RunFor(joinDuration)
	s.field.setMutedAndPaused(true)
	disks := []*memoryfs.Disk{s.field.getDisk(), memoryfs.New(sim.Random)}
	script(sim, s, func(index int) {
		s.field.crashDevice(false)
		s.field.disks = append(s.field.disks, disks[index])
		s.field.startInstance()
		sim.RunFor(joinDuration)
	})
}

func (p *peer) setMutedAndPaused(value bool) {
	p.getNewestInstance().setMutedAndPaused(value)
	p.session.simulator.RunFor(time.Second)
}

func (s *session) checkMutedAndPaused(t *testing.T, expected bool) {
	s.simulator.RunFor(10 * time.Second)
	local := s.field.getNewestInstance().settings.Local
	assert.NotZero(t, local.Generation, "the instance is registered")
	for _, intent := range []*wire.Intent{local, s.expert.getNewestInstance().settings.Remote} {
		assert.Equal(t, expected, intent.GetMuted(), "muted")
		assert.Equal(t, expected, intent.GetVideoPaused(), "paused")
	}
}

func TestOfflineUnmuteDoesNotUndoALaterMuteOnAnotherDevice(t *testing.T) {
	for _, isRegistered := range []bool{true, false} {
		runOnTwoDevices(func(_ *simulator, s *session, openDevice func(int)) {
			restore := s.field.impairLinks(bothDirections, blackout)
			if !isRegistered {
				openDevice(0)
			}
			s.field.setMutedAndPaused(false)
			s.field.crashDevice(true)
			restore()
			openDevice(1)
			s.field.setMutedAndPaused(false)
			s.field.setMutedAndPaused(true)
			openDevice(0)
			s.checkMutedAndPaused(t, true)
		})
	}
}

func TestOfflineUnmuteHoldsOnlyIfNoOtherDeviceHasPreceded(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, previousDevice := range []int{0, 1} {
			runOnTwoDevices(func(_ *simulator, s *session, openDevice func(int)) {
				openDevice(previousDevice)
				s.field.setMutedAndPaused(true)
				restore := s.field.impairLinks(bothDirections, blackout)
				openDevice(0)
				if s.field.setMutedAndPaused(false); restarts {
					openDevice(0)
				}
				restore()
				s.checkMutedAndPaused(t, previousDevice != 0)
			})
		}
	}
}
