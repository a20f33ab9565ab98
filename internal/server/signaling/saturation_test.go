package signaling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturationFollowsTheShareOfThreads(t *testing.T) {
	const threadCount = 2
	var monitor saturationMonitor
	now := time.Unix(1e9, 0)
	runLoad := func(duration time.Duration, cores float64) (isSaturated bool) {
		for range duration / saturationWindow {
			now = now.Add(saturationWindow)
			monitor.recordWindow(now, cores, threadCount)
		}
		return monitor.isSaturated(now)
	}
	require.Zero(t, int(100*monitor.meter.TakeCores()), "the CPU time before the first window")
	require.False(t, runLoad(time.Second, 1))
	require.True(t, runLoad(saturationWindow, 1.8))
	require.True(t, runLoad(saturationHold/2, 1))
	require.False(t, runLoad(saturationHold, 1))
}
