package bandwidth

import (
	"math"
	"time"
)

const (
	// baseDelayPeriod is the length of each of the two periods whose minimum is the
	// base delay. A clock drift of 100 ppm adds 6 ms over both.
	baseDelayPeriod = 30 * time.Second
	// drainCheckLoopCount is the number of loop delays in which a drain must lower the delay.
	drainCheckLoopCount = 3
	// flatDelayRange is the variation below which a delay that a drain does not
	// lower belongs to the route and not to a queue.
	flatDelayRange = 30 * time.Millisecond
)

// delayFilter derives queueing delay from one-way delays, which include the
// unknown offset between the peers' clocks.
type delayFilter struct {
	// rawQueueDelay is the least delay of the newest report, above the base delay.
	// queueDelay also excludes the delay that frames cause themselves.
	rawQueueDelay, queueDelay time.Duration

	hasSamples                   bool
	currentBase, previousBase    time.Duration
	periodEndAt                  time.Duration
	drainCheckedAt               time.Duration
	drainMinDelay, drainMaxDelay time.Duration
}

// addSamples takes the samples of one report. serializationScale is the share
// of a frame's serialization that is not counted as queueing.
func (f *delayFilter) addSamples(now time.Duration, samples []Sample, serializationScale float64) {
	rawDelay, delay := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for _, sample := range samples {
		oneWayDelay := sample.ArrivedAt - sample.SentAt
		rawDelay = min(rawDelay, oneWayDelay)
		delay = min(delay, oneWayDelay-scaleDuration(sample.serialization, serializationScale))
	}
	if !f.hasSamples {
		f.hasSamples, f.currentBase, f.periodEndAt = true, rawDelay, now
	}
	if now >= f.periodEndAt {
		f.previousBase, f.currentBase, f.periodEndAt = f.currentBase, rawDelay, now+baseDelayPeriod
	}
	f.currentBase = min(f.currentBase, rawDelay)
	base := min(f.currentBase, f.previousBase)
	f.rawQueueDelay, f.queueDelay = rawDelay-base, max(delay-base, 0)
	f.drainMinDelay, f.drainMaxDelay = min(f.drainMinDelay, rawDelay), max(f.drainMaxDelay, rawDelay)
}

func (f *delayFilter) startDrain(now time.Duration) {
	f.drainCheckedAt, f.drainMinDelay, f.drainMaxDelay = now, math.MaxInt64, math.MinInt64
}

// checkDrain raises the base delay if sending less has had no effect on the delay.
func (f *delayFilter) checkDrain(now, loopDelay time.Duration) {
	if now-f.drainCheckedAt < drainCheckLoopCount*loopDelay {
		return
	}
	if f.drainMaxDelay-f.drainMinDelay < flatDelayRange {
		f.previousBase, f.currentBase = f.drainMinDelay, f.drainMinDelay
	}
	f.startDrain(now)
}
