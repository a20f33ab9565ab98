// Package gctuning adapts the garbage collector of a server process to its load.
package gctuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/galewright/galewright/internal/platform/cputime"
	"github.com/galewright/galewright/internal/platform/wakeup"
)

// The values are explained in journal/signaling-gateway.md.
const (
	// loadWindow is the period over which CPU use is measured. It exceeds one garbage collection at 40,000 sessions.
	loadWindow = 300 * time.Millisecond
	// A node becomes busy with one window at busyCores, and stays so until lightWindowCount
	// consecutive windows average less than lightCores.
	busyCores, lightCores = 0.8, 0.55
	lightWindowCount      = 10
	// lightGCPercent spends spare CPU on a smaller heap, and busyGCPercent is the runtime's default.
	lightGCPercent, busyGCPercent = 50, 100
	// starvedHeadroomBytes is the least growth of the heap between two collections of a node that is short of CPU.
	starvedHeadroomBytes = 64 << 20
	// minHeapBytes is the heap size below which the runtime does not scale its goal.
	minHeapBytes = 4 << 20
)

// loadClassifier detects a light load, at which more frequent garbage collection delays no request.
type loadClassifier struct {
	isLight bool
	// recentCores holds the windows since the node became busy, at most lightWindowCount.
	recentCores []float64
}

// recordWindow reports whether isLight has changed. No load is light on one thread, which a collection shares with requests.
func (c *loadClassifier) recordWindow(cores float64, threadCount int) (hasChanged bool) {
	if threadCount == 1 {
		cores = 1
	}
	if c.isLight {
		c.isLight = cores < busyCores
		return !c.isLight
	}
	if c.recentCores = append(c.recentCores, cores); len(c.recentCores) < lightWindowCount {
		return false
	}
	var sum float64
	for _, recent := range c.recentCores {
		sum += recent
	}
	c.recentCores = c.recentCores[1:]
	if c.isLight = sum/lightWindowCount < lightCores && cores < busyCores; c.isLight {
		c.recentCores = nil
	}
	return c.isLight
}

// selectPercent returns the collector's percentage for a heap with liveBytes.
func (c *loadClassifier) selectPercent(isShortOfCPU bool, liveBytes uint64) int {
	switch {
	case isShortOfCPU:
		return max(busyGCPercent, int(100*starvedHeadroomBytes/max(liveBytes, minHeapBytes)))
	case c.isLight:
		return lightGCPercent
	default:
		return busyGCPercent
	}
}

func readLiveBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// KeepHeapSmall suits a process that allocates little for its size, such as an SFU. It keeps an operator's GOGC.
func KeepHeapSmall() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previous := debug.SetGCPercent(lightGCPercent)
	return func() { debug.SetGCPercent(previous) }
}

// TuneCollector keeps the heap small while the load is light, and collects rarely while
// isShortOfCPU returns true, until ctx ends. It keeps an operator's GOGC.
func TuneCollector(ctx context.Context, isShortOfCPU func() bool) {
	if !cputime.IsSupported || os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(busyGCPercent)
	var load loadClassifier
	for meter, percent := cputime.NewMeter(), busyGCPercent; ; {
		// The shortest window is half of loadWindow, also after a late wake-up.
		delay := loadWindow/2 + wakeup.GetAlignedDelay(time.Now().Add(loadWindow/2), loadWindow)
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		load.recordWindow(meter.TakeCores(), runtime.GOMAXPROCS(0))
		if selected := load.selectPercent(isShortOfCPU(), readLiveBytes()); selected != percent {
			percent = selected
			debug.SetGCPercent(percent)
		}
	}
}
