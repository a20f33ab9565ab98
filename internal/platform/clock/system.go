package clock

import "time"

// NewSystem returns the host's monotonic clock, with its origin at the call. On Linux it includes
// the time for which the host has slept; its timers do not.
func NewSystem() Clock {
	return &system{origin: time.Now(), sleep: SleepCounter{readKernelTotal: newKernelSleepReader()}}
}

type system struct {
	origin time.Time
	sleep  SleepCounter
}

func (s *system) Now() time.Duration { return s.sleep.ReadTime(s.readClocks) }

func (s *system) GetPossibleSleep() time.Duration { return s.sleep.GetPossibleSleep() }

func (s *system) readClocks() (monotonic, wall time.Duration) {
	now := time.Now()
	return now.Sub(s.origin), time.Duration(now.UnixNano() - s.origin.UnixNano())
}

func (*system) AfterFunc(delay time.Duration, callback func()) Timer {
	return time.AfterFunc(delay, callback)
}
