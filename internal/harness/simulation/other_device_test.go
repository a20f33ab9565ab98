package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/wire"
)

// stopMajority stops all nodes but the one with index, and returns the function that starts them again.
func (sim *simulator) stopMajority(index int) (undo func()) {
	for otherIndex, stopped := range sim.cluster.servers {
		if otherIndex != index {
			stopped.stopProcess(true)
		}
	}
	return func() {
		for _, stopped := range sim.cluster.servers {
			if stopped.process == nil {
				stopped.Start()
			}
		}
	}
}

// runWithoutMajority runs script once the user of role has opened a second device beside a working call.
func runWithoutMajority(role wire.Role, nodeIndex int, script func(s *session, user *peer, first *instance, restoreMajority func())) {
	runOnTwoDevices(func(sim *simulator, s *session, _ func(int)) {
		s.field.setMutedAndPaused(false)
		user := map[wire.Role]*peer{wire.Role_FIELD: s.field, wire.Role_EXPERT: s.expert}[role]
		first, restoreMajority := user.getNewestInstance(), sim.stopMajority(nodeIndex)
		sim.RunFor(time.Duration(3+nodeIndex) * time.Second)
		user.changeDevice()
		sim.RunFor(3 * time.Second)
		script(s, user, first, restoreMajority)
	})
}

func (s *session) checkFirstDevice(t *testing.T, first *instance, isStopped bool) {
	t.Helper()
	s.simulator.RunFor(4 * time.Second)
	assert.Equal(t, isStopped, first.settings.Local.Muted, "muted")
	assert.Equal(t, isStopped, first.settings.Local.VideoPaused, "paused")
	assert.Equal(t, isStopped, s.simulator.Now()-s.pictures[len(s.pictures)-1].takenAt > time.Second, "the picture stands")
}

func TestMuteAndPauseOnAnotherDeviceBindTheFirstWithoutAMajority(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_FIELD, wire.Role_EXPERT} {
		for nodeIndex := range 3 {
			runWithoutMajority(role, nodeIndex, func(s *session, user *peer, first *instance, restoreMajority func()) {
				for range 2 {
					user.setMutedAndPaused(true)
					s.checkFirstDevice(t, first, true)
					assert.Equal(t, wire.ChoiceOrigin_OTHER_DEVICE, first.settings.Local.GetOrigin(wire.Setting_MUTE))
					user.setMutedAndPaused(false)
					s.checkFirstDevice(t, first, true)
					first.setMutedAndPaused(false)
					s.checkFirstDevice(t, first, false)
				}
				user.setMutedAndPaused(true)
				restoreMajority()
				s.simulator.RunFor(15 * time.Second)
				assert.Equal(t, wire.Reason_REPLACED, first.status.Reason)
				user.checkSilence(t, time.Second)
			})
		}
	}
}

func TestOtherPeerPassesChoicesToAFirstDeviceWithoutSignaling(t *testing.T) {
	runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, _ func()) {
		first.isSignalingBlocked = true
		user.setMutedAndPaused(true)
		s.checkFirstDevice(t, first, true)
	})
}

func TestLeaveOnAnotherDeviceStopsTheFirstWithoutAMajority(t *testing.T) {
	runWithoutMajority(wire.Role_FIELD, 1, func(s *session, user *peer, first *instance, _ func()) {
		user.leaveCall()
		s.checkFirstDevice(t, first, true)
	})
}

func TestEachStopOfAnotherDeviceAppliesOnce(t *testing.T) {
	runWithoutMajority(wire.Role_FIELD, 2, func(s *session, user *peer, first *instance, _ func()) {
		for range 2 {
			// Each earlier device keeps repeating its stops.
			user.setMutedAndPaused(true)
			s.checkFirstDevice(t, first, true)
			first.setMutedAndPaused(false)
			s.simulator.RunFor(30 * time.Second)
			s.checkFirstDevice(t, first, false)
			user.openOnDisk(memoryfs.New(s.simulator.Random))
			s.simulator.RunFor(3 * time.Second)
		}
	})
}

func TestSecondDeviceWarnsWhileTheFirstMayStillSend(t *testing.T) {
	runOnTwoDevices(func(sim *simulator, s *session, _ func(int)) {
		s.field.setMutedAndPaused(false)
		restartCluster := crashCluster(sim, nil)
		s.field.changeDevice()
		second := s.field.getNewestInstance()
		assert.False(t, second.settings.OtherDeviceMaySend, "before any choice")
		s.field.setMutedAndPaused(true)
		sim.RunFor(20 * time.Second)
		require.Less(t, sim.Now()-s.pictures[len(s.pictures)-1].takenAt, time.Second, "the first device sends")
		assert.True(t, second.settings.OtherDeviceMaySend)

		// The second device registers, and neither peer of the running call learns of it.
		first, expert := s.field.instances[0], s.expert.getNewestInstance()
		first.isSignalingBlocked, expert.isSignalingBlocked = true, true
		restartCluster()
		require.True(t, sim.RunUntil(time.Minute, func() bool { return second.settings.Local.Generation != 0 }))
		assert.True(t, second.settings.OtherDeviceMaySend)

		expert.isSignalingBlocked = false
		require.True(t, sim.RunUntil(time.Minute, func() bool { return !second.settings.OtherDeviceMaySend }))
		s.field.checkSilence(t, joinDuration)
	})
}

func TestPartitionedNodesPassChoicesAsTheDevicesMoveBetweenThem(t *testing.T) {
	runOnTwoDevices(func(sim *simulator, s *session, _ func(int)) {
		s.field.setMutedAndPaused(false)
		first := s.field.getNewestInstance()
		sim.cluster.meshFaults.addFault(func(_, _ core.NodeID, link *replicationsim.Link) { link.Loss = 1 })
		s.field.changeDevice()
		s.field.setMutedAndPaused(true)
		sim.RunFor(5 * time.Second)
		s.checkFirstDevice(t, first, true)
	})
}

func TestTokenOfAnEarlierSessionChangesNoChoiceWithoutAMajority(t *testing.T) {
	sim, chosen := newSimulator(1, nil), newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	sim.startCluster(config{nodeCount: 3, relayCount: 1, retention: time.Minute})
	startSession := func() *session {
		s := sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
		s.startPeers()
		sim.RunFor(joinDuration)
		return s
	}
	startSession().field.leaveCall()
	sim.RunFor(4 * time.Minute)
	s := startSession()
	first := s.field.getNewestInstance()
	sim.stopMajority(0)
	sim.RunFor(3 * time.Second)
	for _, tokenAge := range []time.Duration{sim.Now(), 0} {
		s.field.tokenAge, s.field.disks = tokenAge, append(s.field.disks, memoryfs.New(sim.Random))
		s.field.startInstance()
		sim.RunFor(3 * time.Second)
		s.field.setMutedAndPaused(true)
		s.checkFirstDevice(t, first, tokenAge == 0)
	}
}
