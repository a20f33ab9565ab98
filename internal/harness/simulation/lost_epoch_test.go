package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The expert learns the lost epoch from the field peer, which then stays away from the restored registry.
func TestCopyOfAnEpochThatARestoreHasLostCausesNoLoop(t *testing.T) {
	sim := newSimulator(1, nil)
	sim.startCluster(config{nodeCount: 1, relayCount: 1})
	chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
	s := sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
	s.startPeers()
	sim.RunFor(joinDuration)
	restoreBackup := backUpShard(t, s)
	reconnectExpert := s.expert.impairLinks(bothDirections, blackout)
	require.True(t, sim.RunUntil(5*time.Second, func() bool { return s.field.getNewestInstance().grant.Epoch == 2 }))
	s.field.impairLinks(bothDirections, signalingBlackout)
	restoreBackup()
	reconnectSignaling := s.expert.impairLinks(bothDirections, signalingBlackout)
	reconnectExpert()
	require.True(t, sim.RunUntil(5*time.Second, func() bool { return s.expert.getNewestInstance().grant.Epoch == 2 }))
	reconnectSignaling()
	sim.RunFor(20 * time.Second)
	require.Empty(t, sim.result.Failures)
}
