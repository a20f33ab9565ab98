package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// measureMove moves video and a file to a relay at a tenth of the capacity, and
// returns the field peer's busiest second from then on, signaling and probes included.
func measureMove(b *testbed) (string, error) {
	const stepsPerSecond = 10
	c, err := b.connectCall(true)
	if err != nil {
		return "", err
	}
	if err := c.sendFiles(1, endlessFileSize); err != nil {
		return "", err
	}
	time.Sleep(2 * warmUpTime)
	capacity := b.getCapacity() / 10
	b.changeLinks(func(state *scenario.LinkState) {
		state.Blocked = [2]scenario.Path{scenario.PathDirect, scenario.PathDirect}
		state.Capacity[scenario.Up].Kbps = capacity * 8 / 1000
	})
	if err := b.waitUntil("the call moves to the relay", c.prefersRelay.Load); err != nil {
		return "", err
	}
	var totals []int64
	var peakSize int64
	for ticks := time.Tick(time.Second / stepsPerSecond); len(totals) < 20*stepsPerSecond; <-ticks {
		total := b.fieldHosts[0].GetCounters().SentBytes
		totals = append(totals, total)
		peakSize = max(peakSize, total-totals[max(len(totals)-1-stepsPerSecond, 0)])
	}
	return fmt.Sprintf("%.2fx", float64(peakSize)/capacity), nil
}

// measureRise returns the time until file data arrives at 80% of a capacity that has risen tenfold.
func measureRise(b *testbed) (string, error) {
	uploads, err := b.startUploads(1, endlessFileSize, 2*warmUpTime)
	if err != nil {
		return "", err
	}
	capacity := 10 * b.getCapacity()
	b.changeLinks(func(state *scenario.LinkState) { state.Capacity[scenario.Up].Kbps = capacity * 8 / 1000 })
	for startedAt := time.Now(); time.Since(startedAt) < measurementTime; {
		if measureRates(250*time.Millisecond, uploads[0].getReceivedSize)[0] >= 0.8*capacity {
			return time.Since(startedAt).Round(10 * time.Millisecond).String(), nil
		}
	}
	return fmt.Sprint(">", measurementTime), nil
}

// measureBlackouts returns the time from the end of a blackout of 2 to 10 s until new file data arrives.
// A flow that has not resumed after resumeTimeout is counted with that time.
func measureBlackouts(b *testbed) (string, error) {
	const resumeTimeout = 10 * time.Second
	uploads, err := b.startUploads(blackoutSessionCount, endlessFileSize/4, 0)
	if err != nil {
		return "", err
	}
	blockPaths := func(paths scenario.Path) {
		b.changeLinks(func(state *scenario.LinkState) { state.Blocked = [2]scenario.Path{paths, paths} })
	}
	var delays []time.Duration
	for length := 2 * time.Second; length <= 10*time.Second; length += 2 * time.Second {
		time.Sleep(warmUpTime / 2)
		blockPaths(scenario.PathAll)
		time.Sleep(length)
		sizes, stalled := map[flow]int64{}, slices.Clone(uploads)
		for _, upload := range uploads {
			sizes[upload] = upload.getReceivedSize()
		}
		blockPaths(0)
		for endedAt := time.Now(); len(stalled) > 0; time.Sleep(pollInterval) {
			delay, count := min(time.Since(endedAt), resumeTimeout), len(stalled)
			stalled = slices.DeleteFunc(
				stalled,
				func(upload flow) bool { return upload.getReceivedSize() > sizes[upload] || delay == resumeTimeout },
			)
			delays = append(delays, slices.Repeat([]time.Duration{delay}, count-len(stalled))...)
		}
	}
	return fmt.Sprintf("p50 %v, p99 %v", getPercentile(delays, 50), getPercentile(delays, 99)), nil
}
