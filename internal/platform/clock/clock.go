// Package clock abstracts the monotonic clock and the timers of one peer.
package clock

import "time"

// Clock is a monotonic time source. Instants are durations since an arbitrary
// origin. They never decrease, and should include the time for which the host sleeps.
type Clock interface {
	Now() time.Duration
	// AfterFunc calls callback on another goroutine after delay.
	AfterFunc(delay time.Duration, callback func()) Timer
}

// Timer is a pending callback, with the semantics of [time.Timer].
// It is an alias, so that package client can declare the same type.
type Timer = interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// Never is an instant later than every deadline.
const Never = time.Duration(1 << 62)
