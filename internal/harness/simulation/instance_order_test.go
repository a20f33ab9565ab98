package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func TestDeviceThatFindsTheNetworkLateDoesNotReplaceALaterOne(t *testing.T) {
	checkLateDevice(t, false)
	checkLateDevice(t, true)
}

func checkLateDevice(t *testing.T, stopsClock bool) {
	runSession(t, func(sim *simulator, s *session) {
		// The first device stops before its first hello.
		s.field.startInstance()
		older := s.field.getNewestInstance()
		resume := older.suspendInstance(stopsClock)
		sim.RunFor(10 * time.Second)
		s.field.disks = append(s.field.disks, memoryfs.New(sim.Random))
		s.field.startInstance()
		newer := s.field.getNewestInstance()
		sim.RunFor(joinDuration)
		resume()
		sim.RunFor(joinDuration)
		assert.Equal(t, wire.Status_HEALTHY, newer.status.Status)
		assert.Equal(t, wire.Reason_REPLACED, older.status.Reason)
	})
}

func TestDeviceWhoseSlowClockIsCorrectedDuringItsStartTakesOver(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		older := s.field.getNewestInstance()
		s.field.disks = append(s.field.disks, memoryfs.New(sim.Random))
		newer := newInstance(s.field)
		s.field.instances, newer.wallClockOffset = append(s.field.instances, newer), -time.Hour
		require.NoError(t, newer.startEngine())
		newer.wallClockOffset = 0
		sim.RunFor(joinDuration)
		assert.Equal(t, wire.Status_HEALTHY, newer.status.Status)
		assert.Equal(t, wire.Reason_REPLACED, older.status.Reason)
	})
}

func TestStartThatWaitsInAPausedLeaderDoesNotRefuseALaterDevice(t *testing.T) {
	// The peers connect to different nodes, so at least one's start passes through the mesh.
	for peerIndex := range 2 {
		for runningIndex := range 3 {
			runConfiguredSession(t, newSessionConfig(300*time.Millisecond, 300*time.Millisecond), func(sim *simulator, s *session) {
				checkDeviceChangeDuringNodePause(t, s.listPeers()[peerIndex], sim.cluster.servers[runningIndex])
			})
		}
	}
}

// checkDeviceChangeDuringNodePause pauses every node except running while the first instance of user dates its start.
func checkDeviceChangeDuringNodePause(t *testing.T, user *peer, running *server) {
	const pauseDuration = 9 * time.Second
	sim := user.session.simulator
	for user.getNewestInstance() == nil || user.getNewestInstance().receivedVersion == 0 {
		sim.RunFor(time.Millisecond)
	}
	older := user.getNewestInstance()
	for _, paused := range sim.cluster.servers {
		if paused != running {
			paused.Pause(pauseDuration)
		}
	}
	sim.RunFor(pauseDuration / 2)
	user.openOnDisk(memoryfs.New(sim.Random))
	// The second device reaches a node only after the first one's start has been committed.
	sim.runFault(pauseDuration, user.getNewestInstance().suspendInstance(false))
	sim.RunFor(2 * joinDuration)
	assert.Equal(t, wire.Reason_REPLACED, older.status.Reason, "%s, %s runs", user.name, running.Address)
}

func TestLaterDeviceTakesOverFromOneThatStartedDuringAStepOfTheLeadersClock(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		leader := sim.cluster.servers[sim.cluster.FindLeader(nodewire.GetShard(s.id, shardCount)).ID-1]
		leader.wallClockOffset = 3 * time.Second
		s.field.startInstance()
		sim.RunFor(600 * time.Millisecond)
		leader.wallClockOffset = 0
		sim.RunFor(time.Second)
		defer s.field.impairLinks(bothDirections, impairment{Traffic: allTraffic, Delay: 300 * time.Millisecond})()
		s.field.changeDevice()
		sim.RunFor(2 * joinDuration)
		assert.NotEqual(t, wire.Reason_REPLACED, s.field.getNewestInstance().status.Reason)
	})
}
