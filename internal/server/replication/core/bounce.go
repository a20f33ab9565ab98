package core

import "time"

// A saturated node misses heartbeats, loses its groups by election, and looks well again at once. Handing them back
// each time would stop their writes every few seconds.

// A leadership that returns within bounceTimeout of its transfer is kept for a time that doubles between these bounds.
const (
	bounceTimeout                = 20 * time.Second
	minBounceHold, maxBounceHold = 5 * time.Second, 20 * time.Second
)

// bounceBackoff delays the transfers for balance of a group that keeps coming back to this node.
type bounceBackoff struct {
	// transferredAt is that of the newest transfer, or 0 once the leadership has returned.
	transferredAt       time.Duration
	holdTime, heldUntil time.Duration
}

func (b *bounceBackoff) recordTransfer(now time.Duration) { b.transferredAt = now }

func (b *bounceBackoff) recordGain(now time.Duration) {
	if b.transferredAt == 0 {
		return
	}
	if now-b.transferredAt < bounceTimeout {
		b.holdTime = min(max(2*b.holdTime, minBounceHold), maxBounceHold)
		b.heldUntil = now + b.holdTime
	} else {
		b.holdTime = 0
	}
	b.transferredAt = 0
}
