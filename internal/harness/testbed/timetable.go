//go:build linux

package main

import (
	"math/rand/v2"
	"slices"
	"time"
)

// jitterPeriod is how long one draw of the jitter holds.
const jitterPeriod = 50 * time.Millisecond

// interval holds a start and an end, in milliseconds since the first packet that entered the link while it was up.
type interval [2]int64

// timetable holds a link's impairments that depend on the time alone, so that they are the same for any traffic.
type timetable struct {
	// Outages lose every packet that enters in their direction.
	Outages [2][]interval
	// Pauses stop the queues of both directions. They do not apply to a trace.
	Pauses []interval
	// JitterMs is the greatest extra delay. Packets keep their order.
	JitterMs int
	// TraceOffsetMs is the position at which the traces start.
	TraceOffsetMs int64
}

// getRemainingTime returns the time from elapsed to the end of the interval that contains it, or 0.
func getRemainingTime(intervals []interval, elapsed time.Duration) time.Duration {
	elapsedMs := elapsed.Milliseconds()
	index := slices.IndexFunc(intervals, func(i interval) bool { return i[0] <= elapsedMs && elapsedMs < i[1] })
	if index < 0 {
		return 0
	}
	return time.Duration(intervals[index][1])*time.Millisecond - elapsed
}

func (t timetable) getJitter(seed uint64, elapsed time.Duration) time.Duration {
	random := rand.New(rand.NewPCG(seed, uint64(elapsed/jitterPeriod)))
	return time.Duration(random.IntN(t.JitterMs+1)) * time.Millisecond
}
