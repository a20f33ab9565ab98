package main

import (
	"context"
	"log"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxStolenShare is the share of the demanded CPU time that the hypervisor may withhold when a job starts.
	maxStolenShare = 0.1
	// minSampleDuration is the least demanded CPU time from which a stolen share is computed.
	minSampleDuration = 20 * time.Second
	probeDuration     = 5 * time.Second
	// maxAbortCount bounds the aborts of one job, each of which leaves its temporary files behind.
	maxAbortCount = 16
)

// contentionGate keeps jobs from running while other virtual machines take the host's cores. It is safe for
// concurrent use. See journal/ci-queue.md.
type contentionGate struct {
	// deadline ends all delays and aborts, so that a run ends on any host.
	deadline time.Time
	// waitForPause returns true when the hypervisor has paused one of the cores, and false when ctx ends first.
	waitForPause func(ctx context.Context, cores []int) bool
	// readTimes returns the sums over all cores.
	readTimes func() coreTimes
	// loadCores demands the cores for a duration, because the hypervisor steals nothing from an idle core.
	loadCores func(cores []int, duration time.Duration)

	mutex       sync.Mutex // protects sampleStart and isQuiet
	sampleStart coreTimes
	isQuiet     bool
}

// runToVerdict starts a job again after each abort. The first verdict is final.
func (g *contentionGate) runToVerdict(
	ctx context.Context, cores []int, run func(waitForPause func(context.Context) bool) verdict,
) verdict {
	for abortCount := 0; ; abortCount++ {
		result := run(func(ctx context.Context) bool {
			ctx, cancel := context.WithDeadline(ctx, g.deadline)
			defer cancel()
			return abortCount < maxAbortCount && g.waitForPause(ctx, cores)
		})
		if result != verdictAborted {
			return result
		}
		g.discardSample()
		g.waitUntilQuiet(ctx, cores)
	}
}

// discardSample requires a new quiet sample, because the quiet time before a burst would dilute it.
func (g *contentionGate) discardSample() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sampleStart, g.isQuiet = g.readTimes(), false
}

// waitUntilQuiet returns when the newest sample is quiet, or at the deadline. No job may use idleCores.
func (g *contentionGate) waitUntilQuiet(ctx context.Context, idleCores []int) {
	for time.Now().Before(g.deadline) && ctx.Err() == nil && !g.updateSample() {
		g.loadCores(idleCores, probeDuration)
	}
}

func (g *contentionGate) updateSample() (isQuiet bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	times := g.readTimes()
	stolen := times.stolen - g.sampleStart.stolen
	demanded := times.busy - g.sampleStart.busy + stolen
	if demanded < minSampleDuration {
		return g.isQuiet
	}
	stolenShare := float64(stolen) / float64(demanded)
	g.sampleStart, g.isQuiet = times, stolenShare <= maxStolenShare
	if !g.isQuiet {
		log.Printf("the hypervisor steals %.0f%% of the CPU time; jobs wait until %s at most",
			100*stolenShare, g.deadline.Format(time.TimeOnly))
	}
	return g.isQuiet
}

func loadCores(cores []int, duration time.Duration) {
	deadline := time.Now().Add(duration)
	var threads sync.WaitGroup
	for _, core := range cores {
		threads.Go(func() {
			// The thread stays locked, so it ends with the goroutine, and no job inherits its affinity.
			runtime.LockOSThread()
			var mask unix.CPUSet
			mask.Set(core)
			if err := unix.SchedSetaffinity(0, &mask); err != nil {
				log.Printf("pin a probe to core %d: %v", core, err)
				time.Sleep(duration)
			}
			for time.Now().Before(deadline) {
			}
		})
	}
	threads.Wait()
}
