package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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
				for _, value := range []bool{true, false, true} {
					user.setMutedAndPaused(value)
					s.checkFirstDevice(t, first, value)
				}
				// The first device must not commit its pause as if that followed this resume.
				user.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, false)
				restoreMajority()
				s.simulator.RunFor(15 * time.Second)
				assert.Equal(t, wire.Reason_REPLACED, first.status.Reason)
				local := user.getNewestInstance().settings.Local
				assert.True(t, local.Muted && !local.VideoPaused && local.Generation == 2, "the choices are %v", local)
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

func TestAnotherDeviceOverridesNoChoiceOnTheFirst(t *testing.T) {
	runWithoutMajority(wire.Role_FIELD, 2, func(s *session, user *peer, first *instance, _ func()) {
		setOnFirst := func(value bool) {
			first.applyAction(choiceKey{setting: wire.Setting_MUTE}, value)
			first.applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, value)
			s.simulator.RunFor(time.Second)
		}
		// The older mute arrives after the unmute.
		first.isSignalingBlocked, s.expert.getNewestInstance().isSignalingBlocked = true, true
		user.setMutedAndPaused(true)
		setOnFirst(false)
		first.isSignalingBlocked = false
		s.simulator.RunFor(30 * time.Second)
		s.checkFirstDevice(t, first, false)

		setOnFirst(true)
		user.setMutedAndPaused(false)
		s.checkFirstDevice(t, first, true)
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

func TestCopiedChoiceDoesNotOverrideALaterOneOnItsDevice(t *testing.T) {
	for _, hasOwnChoice := range []bool{false, true} {
		runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, restoreMajority func()) {
			sim, second := s.simulator, user.getNewestInstance()
			if hasOwnChoice {
				first.applyAction(choiceKey{setting: wire.Setting_MUTE}, false)
				sim.RunFor(time.Second)
			}
			user.setMutedAndPaused(true)
			s.checkFirstDevice(t, first, true)
			second.isUploadBlocked = true
			user.setMutedAndPaused(false)
			sim.runFault(40*time.Second, restoreMajority)
			sim.RunFor(40 * time.Second)
			assert.True(t, sim.cluster.readSession(s.id).GetPeer(wire.Role_FIELD).Intent.GetMuted(), "the copy is committed")
			second.isUploadBlocked = false
			sim.RunFor(20 * time.Second)
			s.checkMutedAndPaused(t, false)
		})
	}
}

func TestNewestChoiceOfSeveralDevicesBindsTheFirst(t *testing.T) {
	for _, value := range []bool{true, false} {
		runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, _ func()) {
			user.setMutedAndPaused(value)
			user.setMutedAndPaused(!value)
			user.disks = append(user.disks, memoryfs.New(s.simulator.Random))
			user.startInstance()
			s.simulator.RunFor(3 * time.Second)
			user.setMutedAndPaused(value)
			s.checkFirstDevice(t, first, value)
			expected := first.settings.Local
			s.simulator.RunFor(10 * time.Second)
			assert.Same(t, expected, first.settings.Local, "a repeated choice has changed the settings")
		})
	}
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
