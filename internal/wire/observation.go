package wire

import (
	"math"
	"time"
)

// UnboundedErrorMs is the Observation.EndErrorMs of an observer that kept watching, but cannot exclude later pictures.
const UnboundedErrorMs = math.MaxUint32

// MaxClockChangeCount limits the clock changes in a report or a request.
const MaxClockChangeCount = 3

// ClockChangeLifetime is the time for which peers and nodes repeat a change of the shared clock.
const ClockChangeLifetime = 10 * time.Minute

// NewInstant returns an observation of kind that has no duration.
func NewInstant(kind ObservationKind, generation uint64, timeMs int64) *Observation {
	return &Observation{Kind: kind, Generation: generation, StartMs: timeMs, EndMs: timeMs}
}

// ClampDurationMs converts durationMs to the range of a Freeze.DurationMs.
func ClampDurationMs(durationMs int64) uint32 { return uint32(min(max(durationMs, 0), math.MaxUint32)) }

// IsWait reports whether o, which may be nil, is a wait for a picture.
func (o *Observation) IsWait() bool { return o.GetKind() == ObservationKind_PICTURE_AWAITED }

// IsFirstWait reports whether o is an instance's wait for its first picture, or a part of that.
func (o *Observation) IsFirstWait() bool {
	return o.IsWait() && o.StartBoundary != WaitBoundary_AT_PICTURE
}

// IsFinished reports whether the end of the wait o was observed.
func (o *Observation) IsFinished() bool { return o.GetEndBoundary() != WaitBoundary_UNOBSERVED }

// IsMeasured reports whether o is a whole freeze that one instance of the viewer has stated itself.
func (o *Observation) IsMeasured() bool {
	return o.StartBoundary == WaitBoundary_AT_PICTURE && o.IsFinished() && !o.IsIndirect
}

// Shift moves o by shiftMs, and returns it.
func (o *Observation) Shift(shiftMs int64) *Observation {
	o.StartMs, o.EndMs = o.StartMs+shiftMs, o.EndMs+shiftMs
	return o
}
