package gctuning

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/cputime"
)

func TestLoadBecomesBusyAtOnceAndLightOnlyAfterASustainedDrop(t *testing.T) {
	var load loadClassifier
	threadCount := 4
	countChanges := func(windowCount int, cores float64) (changeCount int) {
		for range windowCount {
			if load.recordWindow(cores, threadCount) {
				changeCount++
			}
		}
		return changeCount
	}
	require.Zero(t, countChanges(lightWindowCount-1, 0.1))
	require.Equal(t, 1, countChanges(1, 0.1))
	require.True(t, load.isLight)
	require.Zero(t, countChanges(100, 0.7))
	require.Equal(t, 1, countChanges(1, 0.9))
	require.False(t, load.isLight)
	require.Zero(t, countChanges(100, 0.7))
	require.Equal(t, 1, countChanges(lightWindowCount, 0.4))
	require.True(t, load.isLight)
	threadCount = 1
	require.Equal(t, 1, countChanges(100, 0.1))
	require.False(t, load.isLight)
}

func readGCPercent() uint64 {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestIdleProcessCollectsMoreOftenUntilItStops(t *testing.T) {
	if !cputime.IsSupported {
		t.Skip("this platform has no measure of CPU time")
	}
	t.Setenv("GOGC", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var tuning sync.WaitGroup
	tuning.Go(func() { TuneCollector(ctx, func() bool { return false }) })
	require.Eventually(t, func() bool { return readGCPercent() == lightGCPercent }, time.Minute, 50*time.Millisecond)
	cancel()
	tuning.Wait()
	require.EqualValues(t, busyGCPercent, readGCPercent())
}

func TestStarvedProcessGivesASmallHeapHeadroom(t *testing.T) {
	load := loadClassifier{isLight: true} // It receives little CPU time.
	require.Equal(t, lightGCPercent, load.selectPercent(false, starvedHeadroomBytes/4))
	require.Equal(t, 400, load.selectPercent(true, starvedHeadroomBytes/4))
	require.Equal(t, busyGCPercent, load.selectPercent(true, 2*starvedHeadroomBytes))
	require.Equal(t, 100*starvedHeadroomBytes/minHeapBytes, load.selectPercent(true, 0))
}
