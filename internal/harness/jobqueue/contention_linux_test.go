package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestJobsWaitForAQuietHostWithinOneBudget(t *testing.T) {
	const budget = 10 * time.Minute
	var times coreTimes
	var elapsed, contendedUntil time.Duration
	advanceHost := func(cores []int, duration time.Duration) {
		demanded := duration * time.Duration(len(cores))
		if elapsed < contendedUntil {
			times.stolen += demanded / 4
			demanded -= demanded / 4
		}
		times.busy, elapsed = times.busy+demanded, elapsed+duration
	}
	gate := contentionGate{remainingDelay: budget, readTimes: func() coreTimes { return times }, loadCores: advanceHost}
	cores := []int{0, 1, 2, 3}
	measureDelayAfterJob := func(contentionDuration time.Duration) time.Duration {
		contendedUntil = elapsed + contentionDuration
		advanceHost(cores, time.Minute)
		readyAt := elapsed
		gate.waitUntilQuiet(t.Context(), cores)
		return elapsed - readyAt
	}

	assert.Zero(t, measureDelayAfterJob(0))
	firstDelay := measureDelayAfterJob(3 * time.Minute)
	assert.Equal(t, 2*time.Minute+probeDuration, firstDelay)
	assert.Zero(t, measureDelayAfterJob(0))
	assert.Equal(t, budget-firstDelay, measureDelayAfterJob(time.Hour))
	assert.Zero(t, measureDelayAfterJob(time.Hour))
}
