package linkmodel

import (
	"math"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// serviceCurve gives the bytes that one direction of a link could have carried up
// to each instant: its service level. A queued packet departs when the level reaches
// the value assigned to it on entry, so a queue needs no timer to drain.
type serviceCurve struct {
	// The curve holds from start on, where it has the level startLevel.
	start      time.Duration
	startLevel float64

	bytesPerNanosecond float64
	// trace, if not nil, replaces the rate. Its position is the instant plus traceShift.
	trace      *trace.Trace
	traceShift time.Duration
	// traceStartIndex is the first opportunity at or after start.
	traceStartIndex int64
}

// continueWithRate changes the capacity at now and keeps the level continuous.
func (c *serviceCurve) continueWithRate(now time.Duration, rate wire.Bitrate) {
	*c = serviceCurve{start: now, startLevel: c.getLevel(now), bytesPerNanosecond: float64(rate) / 8e9}
}

// continueWithTrace is continueWithRate for a trace that is at position at now.
func (c *serviceCurve) continueWithTrace(now time.Duration, opportunities *trace.Trace, position time.Duration) {
	period := opportunities.GetPeriod()
	position = position%period + period // negative before time 0
	*c = serviceCurve{
		start:           now,
		startLevel:      c.getLevel(now),
		trace:           opportunities,
		traceShift:      position - now,
		traceStartIndex: opportunities.CountBefore(position),
	}
}

func (c *serviceCurve) getLevel(now time.Duration) float64 {
	if c.trace != nil {
		return c.startLevel + float64((c.trace.CountBefore(now+c.traceShift)-c.traceStartIndex)*trace.OpportunityBytes)
	}
	return c.startLevel + float64(now-c.start)*c.bytesPerNanosecond
}

// findInstant returns when the curve reaches level, or [clock.Never].
func (c *serviceCurve) findInstant(level float64) time.Duration {
	byteCount := level - c.startLevel
	switch {
	case byteCount <= 0:
		return c.start
	case c.trace != nil:
		opportunityCount := int64(math.Ceil(byteCount / trace.OpportunityBytes))
		return c.trace.GetPosition(c.traceStartIndex+opportunityCount-1) - c.traceShift
	case byteCount >= c.bytesPerNanosecond*float64(clock.Never):
		return clock.Never
	default:
		return c.start + time.Duration(math.Round(byteCount/c.bytesPerNanosecond))
	}
}
