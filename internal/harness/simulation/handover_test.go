package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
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
	assert.True(t, local.Muted && local.VideoPaused && local.Generation > 1, "the choices are %v", local)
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
	knownissue.ExpectFailure(t, "the older unmute holds")
	runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, restoreMajority func()) {
		user.setMutedAndPaused(false)
		restoreLinks := user.impairLinks(bothDirections, blackout)
		first.setMutedAndPaused(true)
		s.simulator.RunFor(time.Second)
		first.killProcess(false)
		restoreLinks()
		restoreMajority()
		s.simulator.RunFor(20 * time.Second)
		local := user.getNewestInstance().settings.Local
		require.NotZero(t, local.Generation)
		assert.True(t, local.Muted, "the older unmute holds")
	})
}

func TestUncommittedMuteBindsTheNextDeviceAfterTheOtherPeersRestart(t *testing.T) {
	knownissue.ExpectFailure(t, "the mute is lost")
	runOnTwoDevices(func(sim *simulator, s *session, openDevice func(int)) {
		s.field.setMutedAndPaused(false)
		s.field.getNewestInstance().isUploadBlocked = true
		s.field.setMutedAndPaused(true)
		s.field.crashDevice(false)
		s.expert.restartProgram(time.Second, false)
		sim.RunFor(time.Second)
		openDevice(1)
		local := s.field.getNewestInstance().settings.Local
		require.NotZero(t, local.Generation)
		assert.True(t, local.Muted, "the mute is lost")
	})
}

func TestMuteWhoseReplyIsLostDoesNotReturnAfterAnUnmuteOnAnotherDevice(t *testing.T) {
	knownissue.ExpectFailure(t, "the committed mute has returned")
	runOnTwoDevices(func(sim *simulator, s *session, openDevice func(int)) {
		s.field.setMutedAndPaused(false)
		s.field.getNewestInstance().isSignalingBlocked = true
		s.field.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_MUTE}, true)
		sim.RunFor(time.Second)
		require.True(t, sim.cluster.readSession(s.id).GetPeer(wire.Role_FIELD).Intent.GetMuted())
		openDevice(1)
		s.field.setMutedAndPaused(false)
		openDevice(0)
		assert.False(t, s.field.getNewestInstance().settings.Local.Muted, "the committed mute has returned")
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

func TestMuteOnTheFirstDeviceYieldsToALaterUnmuteOnTheSecond(t *testing.T) {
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
				restoreMajority()
				s.simulator.RunFor(20 * time.Second)
				require.Equal(t, commitsFirst, s.simulator.cluster.readSession(s.id).GetPeer(wire.Role_FIELD).Intent.GetMuted())
				second.isUploadBlocked = false
				s.simulator.RunFor(20 * time.Second)
				s.checkMutedAndPaused(t, false)
			})
		}
	}
}

func TestDelayedCopyOfAMuteYieldsToTheUnmuteThatFollowedIt(t *testing.T) {
	for _, commitsFirst := range []bool{true, false} {
		runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, restoreMajority func()) {
			sim, second := s.simulator, user.getNewestInstance()
			s.expert.getNewestInstance().isSignalingBlocked = true
			first.deviceChoicesDelay = 5 * time.Second
			user.setMutedAndPaused(true)
			sim.RunFor(time.Second)
			second.isUploadBlocked = true
			user.setMutedAndPaused(false)
			sim.RunFor(10 * time.Second)
			s.checkFirstDevice(t, first, true)
			s.expert.getNewestInstance().isSignalingBlocked, first.deviceChoicesDelay, first.isUploadBlocked = false, 0, !commitsFirst
			restoreMajority()
			sim.RunFor(40 * time.Second)
			require.Equal(t, commitsFirst, sim.cluster.readSession(s.id).GetPeer(wire.Role_FIELD).Intent.GetMuted())
			second.isUploadBlocked = false
			sim.RunFor(20 * time.Second)
			s.checkMutedAndPaused(t, false)
		})
	}
}

func TestStoredCopyOfAMuteAppliesUntilItsDeviceHasCommitted(t *testing.T) {
	for _, hasCommitted := range []bool{true, false} {
		runWithoutMajority(wire.Role_FIELD, 0, func(s *session, user *peer, first *instance, restoreMajority func()) {
			sim, firstDisk := s.simulator, user.disks[0]
			user.setMutedAndPaused(true)
			s.checkFirstDevice(t, first, true)
			if first.killProcess(true); !hasCommitted {
				// The mute is lost with the second device and the expert's instance, and a third device commits.
				user.crashDevice(false)
				s.expert.crashDevice(false)
				s.expert.startInstance()
				user.openOnDisk(memoryfs.New(sim.Random))
			}
			restoreMajority()
			sim.RunFor(20 * time.Second)
			if hasCommitted {
				user.setMutedAndPaused(false)
			} else {
				user.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, true)
			}
			sim.RunFor(2 * time.Second)
			user.crashDevice(false)
			user.openOnDisk(firstDisk)
			s.checkMutedAndPaused(t, !hasCommitted)
		})
	}
}
