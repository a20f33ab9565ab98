package wakeup

import "time"

// GetAlignedDelay returns the time from wallTime to the next multiple of interval, which
// is above 0. Periodic work that waits this long shares its wake-ups, also across nodes.
func GetAlignedDelay(wallTime time.Time, interval time.Duration) time.Duration {
	return wallTime.Truncate(interval).Add(interval).Sub(wallTime)
}
