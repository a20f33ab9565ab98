package signaling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

func TestCPUIsBusyFromAShareOfTheThreads(t *testing.T) {
	var meter loadMeter
	require.Zero(t, int(100*meter.cpu.TakeCores()), "the CPU time before the first window")
	require.False(t, isCPUBusy(1, 2))
	require.True(t, isCPUBusy(1.8, 2))
}

func TestLeaderIsBackloggedOnlyOnASaturatedNode(t *testing.T) {
	var meter loadMeter
	var probes []func()
	queueProbe := func(probe func()) error {
		probes = append(probes, probe)
		return nil
	}
	meter.probeLeaderDelay(queueProbe)
	meter.probeLeaderDelay(queueProbe)
	require.Len(t, probes, 1)

	meter.probeQueuedAt.Store(new(time.Now().Add(-nodewire.BatchInterval)))
	require.False(t, meter.isLeaderBacklogged(), "a pause of the process")
	meter.nodeDelay.Store(int64(time.Second))
	require.True(t, meter.isLeaderBacklogged())
	probes[0]()
	require.Nil(t, meter.probeQueuedAt.Load())
}
