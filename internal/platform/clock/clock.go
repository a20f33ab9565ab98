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

// GetPossibleSleep returns the total time for which source may have stopped, as of its newest reading.
// It is 0 unless source has a method of this name.
func GetPossibleSleep(source Clock) time.Duration {
	if counter, ok := source.(interface{ GetPossibleSleep() time.Duration }); ok {
		return counter.GetPossibleSleep()
	}
	return 0
}

// Timer is a pending callback, with the semantics of [time.Timer].
// It is an alias, so that package client can declare the same type.
type Timer = interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// Never is an instant later than every deadline.
const Never = time.Duration(1 << 62)
