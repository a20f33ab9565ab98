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

func (i *instance) setMutedAndPaused(value bool) {
	i.applyAction(choiceKey{setting: wire.Setting_MUTE}, value)
	i.applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, value)
}

// openOnDisk starts an instance on disk, and leaves the earlier ones running.
func (p *peer) openOnDisk(disk *memoryfs.Disk) {
	p.disks = append(p.disks, disk)
	p.startInstance()
}

// checkSilence supplies speech to the newest instance of p for duration, and requires that
// the other peer receives none of it, and that the field peer sends no picture that is shown.
func (p *peer) checkSilence(t *testing.T, duration time.Duration) {
	t.Helper()
	const packetDuration = 20 * time.Millisecond
	s, speaker := p.session, p.getNewestInstance()
	pictureCount := len(s.pictures)
	for range duration / packetDuration {
		speaker.handleEvent(func(now time.Duration) {
			speaker.engine.SendAudio(now, wire.AudioPacket{CapturedAt: now, Payload: []byte{0}}, now)
		})
		s.simulator.RunFor(packetDuration)
	}
	assert.Zero(t, p.getOtherPeer().getNewestInstance().expectedAudioCount, "speech was played")
	assert.Equal(t, pictureCount, len(s.pictures), "pictures were shown")
	local := speaker.settings.Local
	assert.Greater(t, local.Generation, uint64(1))
	for _, settings := range []*wire.Intent{local, p.getOtherPeer().getNewestInstance().settings.Remote} {
		assert.Equal(t, wire.ChoiceOrigin_UNPROVEN, settings.GetOrigin(wire.Setting_MUTE), "the choices are %v", settings)
		assert.Equal(t, wire.ChoiceOrigin_UNPROVEN, settings.GetOrigin(wire.Setting_PAUSE_VIDEO), "the choices are %v", settings)
	}
	assert.Contains(t, speaker.status.Detail, "cannot prove")
}

func TestUncommittedMuteBindsADeviceThatRegistersFirst(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_FIELD, wire.Role_EXPERT} {
		for _, hasOlderUnmute := range []bool{true, false} {
			for _, listenerDelay := range []time.Duration{0, 8 * time.Second} {
				t.Run(fmt.Sprintf("%v,unmute=%t,delay=%v", role, hasOlderUnmute, listenerDelay), func(t *testing.T) {
					runWithoutMajority(role, 0, func(s *session, user *peer, first *instance, restoreMajority func()) {
						sim, listener := s.simulator, user.getOtherPeer().getNewestInstance()
						if hasOlderUnmute {
							user.setMutedAndPaused(true)
							user.setMutedAndPaused(false)
						}
						first.isUploadBlocked, listener.isSignalingBlocked = true, true
						first.setMutedAndPaused(true)
						sim.RunFor(time.Second)
						restoreMajority()
						sim.Schedule(listenerDelay, func() { listener.isSignalingBlocked = false })
						user.checkSilence(t, 40*time.Second)
						assert.True(t, sim.cluster.readSession(s.id).GetPeer(role).Intent.GetMuted(), "the mute is committed")

						user.setMutedAndPaused(false)
						sim.RunFor(5 * time.Second)
						assert.False(t, listener.settings.Remote.Muted || listener.settings.Remote.VideoPaused)
					})
				})
			}
		}
	}
}

func TestMuteWithoutSignalingBindsADeviceThatOpensAfterACrash(t *testing.T) {
	runOnTwoDevices(func(sim *simulator, s *session, _ func(int)) {
		s.field.setMutedAndPaused(false)
		s.field.getNewestInstance().isUploadBlocked = true
		s.field.setMutedAndPaused(true)
		s.field.crashDevice(true)
		sim.RunFor(30 * time.Second)
		s.field.openOnDisk(memoryfs.New(sim.Random))
		s.field.checkSilence(t, joinDuration)
	})
}

func TestCopiedMuteBindsAThirdDevice(t *testing.T) {
	runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, restoreMajority func()) {
		user.setMutedAndPaused(true)
		s.checkFirstDevice(t, first, true)
		user.getNewestInstance().killProcess(true)
		first.isUploadBlocked = true
		user.openOnDisk(memoryfs.New(s.simulator.Random))
		restoreMajority()
		user.checkSilence(t, 30*time.Second)
	})
}

func TestMuteThatReachesNobodyOverridesAnOlderUnmuteOnTheNextDevice(t *testing.T) {
	runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, restoreMajority func()) {
		user.setMutedAndPaused(false)
		restoreLinks := user.impairLinks(bothDirections, blackout)
		first.setMutedAndPaused(true)
		s.simulator.RunFor(time.Second)
		first.killProcess(false)
		restoreLinks()
		restoreMajority()
		user.checkSilence(t, 20*time.Second)
	})
}

func TestUncommittedMuteBindsTheNextDeviceAfterTheOtherPeersRestart(t *testing.T) {
	runOnTwoDevices(func(sim *simulator, s *session, openDevice func(int)) {
		s.field.setMutedAndPaused(false)
		s.field.getNewestInstance().isUploadBlocked = true
		s.field.setMutedAndPaused(true)
		s.field.crashDevice(false)
		s.expert.restartProgram(time.Second, false)
		sim.RunFor(time.Second)
		openDevice(1)
		s.field.checkSilence(t, joinDuration)
	})
}

func TestReturnAfterAMuteWhoseReplyIsLostIsExplainedAndEndsWithOneUnmute(t *testing.T) {
	runOnTwoDevices(func(sim *simulator, s *session, openDevice func(int)) {
		s.field.setMutedAndPaused(false)
		s.field.getNewestInstance().isSignalingBlocked = true
		s.field.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
		sim.RunFor(time.Second)
		require.True(t, sim.cluster.readSession(s.id).GetPeer(wire.Role_FIELD).Intent.GetMuted())
		openDevice(1)
		s.field.setMutedAndPaused(false)
		openDevice(0)
		s.field.checkSilence(t, joinDuration)
		s.field.setMutedAndPaused(false)
		openDevice(0)
		s.checkMutedAndPaused(t, false)
	})
}

func TestPassedMuteDoesNotReturnAfterAnUnmuteAndAReload(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		runOnTwoDevices(func(sim *simulator, s *session, _ func(int)) {
			s.field.setMutedAndPaused(false)
			expert := s.expert.getNewestInstance()
			expert.isSignalingBlocked, s.field.getNewestInstance().isUploadBlocked = isCommitted, !isCommitted
			s.field.setMutedAndPaused(true)
			s.field.crashDevice(false)
			s.field.openOnDisk(memoryfs.New(sim.Random))
			sim.RunFor(2 * time.Second)
			require.True(t, s.field.getNewestInstance().settings.Local.Muted)
			s.field.setMutedAndPaused(false)
			s.field.restartProgram(0, false)
			sim.RunFor(time.Second)
			expert.isSignalingBlocked = false
			sim.RunFor(15 * time.Second)
			s.checkMutedAndPaused(t, false)
		})
	}
}

func TestMuteIsPassedOnBesideAnIntentThatFillsTheHeartbeat(t *testing.T) {
	for _, transferCount := range []int{24, 28, 32, 60} {
		runOnTwoDevices(func(sim *simulator, s *session, _ func(int)) {
			s.field.setMutedAndPaused(false)
			first := s.field.getNewestInstance()
			first.isUploadBlocked = true
			for index := range transferCount {
				first.applyAction(choiceKey{setting: wire.Setting_PAUSE_TRANSFER, transfer: wire.TransferID(index + 1)}, true)
			}
			s.field.setMutedAndPaused(true)
			s.field.crashDevice(false)
			s.field.openOnDisk(memoryfs.New(sim.Random))
			s.field.checkSilence(t, joinDuration)
		})
	}
}

func TestUnmuteBeforeRegistrationDoesNotOpenASecondDevice(t *testing.T) {
	for _, commitsFirst := range []bool{true, false} {
		for _, restarts := range []bool{true, false} {
			runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, restoreMajority func()) {
				first.setMutedAndPaused(true)
				s.simulator.RunFor(2 * time.Second)
				if user.setMutedAndPaused(false); restarts {
					user.getNewestInstance().killProcess(true)
					user.startInstance()
				}
				second := user.getNewestInstance()
				first.isUploadBlocked, second.isUploadBlocked = !commitsFirst, commitsFirst
				// The node sheds the socket on which it already has the second device's hello.
				s.simulator.RunFor(20 * time.Second)
				restoreMajority()
				s.simulator.RunFor(20 * time.Second)
				committed := s.simulator.cluster.readSession(s.id).GetPeer(wire.Role_FIELD).Intent
				require.Equal(t, commitsFirst, committed.Muted && committed.Generation == 1)
				second.isUploadBlocked = false
				user.checkSilence(t, 20*time.Second)
				user.setMutedAndPaused(false)
				s.checkMutedAndPaused(t, false)
			})
		}
	}
}

func TestRestartsThatNeverLearnTheirRegistrationNeedNoResume(t *testing.T) {
	runOnTwoDevices(func(sim *simulator, s *session, openDevice func(int)) {
		openDevice(1)
		s.field.setMutedAndPaused(false)
		for range 3 {
			s.field.restartProgram(0, false)
			s.field.ensureInstance()
			s.field.getNewestInstance().isSignalingBlocked = true
			sim.RunFor(2 * time.Second)
		}
		openDevice(1)
		require.Equal(t, uint64(6), s.field.getNewestInstance().settings.Local.Generation)
		s.checkMutedAndPaused(t, false)
	})
}

func TestStoredUnmuteYieldsToACommittedMuteThatTheDiskRefused(t *testing.T) {
	runOnTwoDevices(func(sim *simulator, s *session, openDevice func(int)) {
		s.field.getNewestInstance().setMutedAndPaused(false)
		s.field.getDisk().FailureRatio = 1
		sim.RunFor(time.Second)
		s.field.setMutedAndPaused(true)
		s.field.getDisk().FailureRatio = 0
		openDevice(0)
		s.field.checkSilence(t, joinDuration)
	})
}

func TestMuteOnAnotherDeviceOutlastsARestoreThatLosesThatDevice(t *testing.T) {
	sim := newSimulator(1, nil)
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	chosen.isAttended = true
	sim.startCluster(config{nodeCount: 1, relayCount: 1})
	s := sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
	user, firstDisk := s.field, s.field.getDisk()
	user.keepsImposedStops = true
	user.startInstance()
	sim.RunFor(joinDuration)
	user.crashDevice(false)
	restoreBackup := backUpShard(t, s)
	user.openOnDisk(memoryfs.New(sim.Random))
	sim.RunFor(joinDuration)
	user.setMutedAndPaused(true)
	user.crashDevice(false)

	restoreBackup()
	user.openOnDisk(firstDisk)
	s.expert.startInstance()
	user.checkSilence(t, joinDuration)
	user.setMutedAndPaused(false)
	user.restartProgram(0, false)
	s.checkMutedAndPaused(t, false)
}
