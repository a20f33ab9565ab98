// Package clock abstracts the monotonic clock and the timers of one peer.
package clock

import "time"

// Clock is a monotonic time source. Instants are durations since an arbitrary
// origin, so a step of the wall clock cannot affect them.
type Clock interface {
	Now() time.Duration
	// AfterFunc calls callback on another goroutine after delay.
	AfterFunc(delay time.Duration, callback func()) Timer
}

// Timer is a pending callback, with the semantics of [time.Timer].
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// Never is an instant later than every deadline.
const Never = time.Duration(1 << 62)

// NewSystem returns the host's monotonic clock, with its origin at the call.
func NewSystem() Clock { return system{origin: time.Now()} }

type system struct{ origin time.Time }

func (s system) Now() time.Duration { return time.Since(s.origin) }

func (system) AfterFunc(delay time.Duration, callback func()) Timer {
	return time.AfterFunc(delay, callback)
}
