package main

import (
	"context"
	"errors"
	"os"
	"regexp"
	"time"
)

const (
	// A core is paused if the hypervisor has withheld it for maxStolenTime of one pauseWindow. A test counts as starved
	// from that lag.
	maxStolenTime     = 500 * time.Millisecond
	pauseWindow       = time.Second
	pausePollInterval = 50 * time.Millisecond
)

var (
	errPaused = errors.New("the hypervisor paused a core of the job")
	// failurePattern matches the first output of a failing Go or Node.js test.
	failurePattern = regexp.MustCompile(`(?m)^\s*(--- FAIL|FAIL|panic:|WARNING: DATA RACE|Error Trace:|✖)`)
)

// mayContainFailure is also true if the file at logPath exists and is unreadable.
func mayContainFailure(logPath string) bool {
	output, err := os.ReadFile(logPath)
	return err != nil && !errors.Is(err, os.ErrNotExist) || failurePattern.Match(output)
}

// waitForPause returns true when a core is paused, and false when ctx ends first.
// readStolenTimes returns the total of each core.
func waitForPause(ctx context.Context, readStolenTimes func() []time.Duration) bool {
	samples := [][]time.Duration{readStolenTimes()}
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pausePollInterval):
		}
		newest := readStolenTimes()
		for index, stolenTime := range newest {
			if stolenTime-samples[0][index] >= maxStolenTime {
				return true
			}
		}
		if samples = append(samples, newest); len(samples) > int(pauseWindow/pausePollInterval) {
			samples = samples[1:]
		}
	}
}
