package probe

import "time"

// silenceTimeout ends a run of arrivals. It outlasts one late signal.
const silenceTimeout = 900 * time.Millisecond

// Activity is the newest run of arrivals. Times are 0 before the first arrival.
type Activity struct {
	FirstAt, LastAt time.Duration
}

// Record notes an arrival.
func (a *Activity) Record(now time.Duration) {
	if !IsRecent(now, a.LastAt) {
		a.FirstAt = now
	}
	a.LastAt = now
}

// IsRecent reports whether a sender that was last heard at heardAt, or never if it is 0, is still reachable.
func IsRecent(now, heardAt time.Duration) bool { return heardAt > 0 && now-heardAt < silenceTimeout }
