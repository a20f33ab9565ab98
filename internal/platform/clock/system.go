package clock

import "time"

// NewSystem returns the host's monotonic clock plus the time for which the host
// has slept, with its origin at the call. Its timers do not count that time.
func NewSystem() Clock {
	return &system{origin: time.Now(), sleep: SleepCounter{readKernelTotal: newKernelSleepReader()}}
}

type system struct {
	origin time.Time
	sleep  SleepCounter
}

func (s *system) Now() time.Duration { return s.sleep.ReadTime(s.readClocks) }

func (s *system) readClocks() (monotonic, wall time.Duration) {
	now := time.Now()
	return now.Sub(s.origin), time.Duration(now.UnixNano() - s.origin.UnixNano())
}

func (*system) AfterFunc(delay time.Duration, callback func()) Timer {
	return time.AfterFunc(delay, callback)
}
