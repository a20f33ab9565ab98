package nodewire

import (
	"sync"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// minClockOffset is the least difference from the wall clock that counts. It covers the delay of a reading.
	minClockOffset = 250 * time.Millisecond
	// A clock that is older by seniorityMs replaces another. Of two whose ages differ by less than
	// tieRangeMs, the one with the earlier origin does. The ranges overlap by more than the delay of a reading.
	seniorityMs, tieRangeMs = 1000, 3000
	// minCatchUpMs is the least lag that a node makes up. Following every small lead would let rounding advance the clock.
	minCatchUpMs = 100
	// comparisonTimeout is the time after which a node that hears no other trusts its own clock.
	comparisonTimeout = 3 * time.Second
)

// SharedClock dates freezes. It starts at the wall time, never steps, and agrees on all nodes, because each continues
// the oldest clock that it hears of. It therefore lasts while any node runs. A nil SharedClock equals the wall clock.
// Its methods are safe for concurrent use.
type SharedClock struct {
	source Clock

	mutex sync.Mutex
	// The clock read originMs at startedAt, which is zero until the first use.
	originMs   int64
	startedAt  time.Time
	isCompared bool
	// change is the newest replacement of a clock that may have dated something, at changedAt, or nil.
	change    *wire.ClockChange
	changedAt time.Time
}

// NewSharedClock returns a SharedClock that starts at its first use.
func NewSharedClock(source Clock) *SharedClock { return &SharedClock{source: source} }

// BuildReading returns the clock's value for another node.
func (c *SharedClock) BuildReading() *SharedClockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ageMs := c.measureAge().Milliseconds()
	return &SharedClockReading{OriginMs: c.originMs, AgeMs: ageMs}
}

func (c *SharedClock) measureAge() time.Duration {
	now := c.source.Now()
	if c.startedAt.IsZero() {
		c.startedAt, c.originMs = now, c.source.GetWallTime().UnixMilli()
	}
	return now.Sub(c.startedAt)
}

// HandleReading takes another node's reading, and reports whether that node must learn of this clock.
// A reading that has waited looks younger, so it changes nothing.
func (c *SharedClock) HandleReading(reading *SharedClockReading) (needsAnswer bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	leadMs := reading.AgeMs - c.measureAge().Milliseconds()
	if reading.OriginMs == c.originMs && leadMs > minCatchUpMs || leadMs > seniorityMs ||
		reading.OriginMs < c.originMs && leadMs > -tieRangeMs {
		if (c.isCompared || c.measureAge() >= comparisonTimeout) && reading.OriginMs != c.originMs {
			c.changedAt = c.source.Now()
			c.change = &wire.ClockChange{PreviousId: convertToID(c.originMs), Id: convertToID(reading.OriginMs), StepMs: reading.OriginMs - c.originMs + leadMs}
		}
		c.originMs, c.startedAt = reading.OriginMs, c.startedAt.Add(-time.Duration(leadMs)*time.Millisecond)
	}
	c.isCompared = true
	return reading.OriginMs != c.originMs
}

// GetOffsetMs returns the lead of the wall clock over the shared clock.
// isCompared is false while that may still be replaced by the clock of nodes that have run for longer.
func (c *SharedClock) GetOffsetMs() (offsetMs int64, isCompared bool) {
	if c == nil {
		return 0, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	age := c.measureAge()
	offset := c.source.GetWallTime().Sub(time.UnixMilli(c.originMs).Add(age))
	if offset.Abs() < minClockOffset {
		offset = 0
	}
	return offset.Milliseconds(), c.isCompared || age >= comparisonTimeout
}

// GetID returns a number that differs between clocks with different origins. It is 0 only for a nil SharedClock.
func (c *SharedClock) GetID() uint32 {
	if c == nil {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.measureAge()
	return convertToID(c.originMs)
}

func convertToID(originMs int64) uint32 { return max(uint32(originMs), 1) }

// ListRecentChanges returns the step by which this node has left a younger clock, as after a partition, if it has.
func (c *SharedClock) ListRecentChanges() []*wire.ClockChange {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.change == nil || c.source.Now().Sub(c.changedAt) > wire.ClockChangeLifetime {
		return nil
	}
	return []*wire.ClockChange{c.change}
}
