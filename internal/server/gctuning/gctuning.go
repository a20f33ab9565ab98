// Package gctuning adapts the garbage collector of a signaling process to its load.
package gctuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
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

// TuneCollector keeps the heap small while the load is light, until ctx ends. It keeps an operator's GOGC.
func TuneCollector(ctx context.Context) {
	if !cputime.IsSupported || os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(busyGCPercent)
	var load loadClassifier
	for meter := cputime.NewMeter(); ; {
		// The shortest window is half of loadWindow, also after a late wake-up.
		delay := loadWindow/2 + wakeup.GetAlignedDelay(time.Now().Add(loadWindow/2), loadWindow)
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if !load.recordWindow(meter.TakeCores(), runtime.GOMAXPROCS(0)) {
			continue
		}
		if load.isLight {
			debug.SetGCPercent(lightGCPercent)
		} else {
			debug.SetGCPercent(busyGCPercent)
		}
	}
}
