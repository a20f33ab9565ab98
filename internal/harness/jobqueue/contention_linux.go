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
)

// contentionGate delays jobs while other virtual machines take the host's cores. See journal/ci-queue.md.
type contentionGate struct {
	remainingDelay time.Duration
	// readTimes returns the sums over all cores.
	readTimes func() coreTimes
	// loadCores demands the cores for a duration, because the hypervisor steals nothing from an idle core.
	loadCores func(cores []int, duration time.Duration)

	sampleStart coreTimes
	isQuiet     bool
}

// waitUntilQuiet returns when the newest sample is quiet, or remainingDelay is spent. No job may use idleCores.
func (g *contentionGate) waitUntilQuiet(ctx context.Context, idleCores []int) {
	for g.updateSample(); !g.isQuiet && g.remainingDelay > 0 && ctx.Err() == nil; g.updateSample() {
		g.loadCores(idleCores, probeDuration)
		g.remainingDelay -= probeDuration
	}
}

func (g *contentionGate) updateSample() {
	times := g.readTimes()
	stolen := times.stolen - g.sampleStart.stolen
	demanded := times.busy - g.sampleStart.busy + stolen
	if demanded < minSampleDuration {
		return
	}
	stolenShare := float64(stolen) / float64(demanded)
	g.sampleStart, g.isQuiet = times, stolenShare <= maxStolenShare
	if !g.isQuiet && g.remainingDelay > 0 {
		log.Printf("the hypervisor steals %.0f%% of the CPU time; jobs wait for up to %s", 100*stolenShare, g.remainingDelay)
	}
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
