package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// newKernelSleepReader returns a function that reads how long the host has slept since this
// call. It costs system calls, so it is used only after the wall clock has stepped.
func newKernelSleepReader() func() time.Duration {
	initial := measureLead(readKernelClocks)
	return func() time.Duration { return measureLead(readKernelClocks) - initial }
}

func readKernelClocks() (monotonic, boot time.Duration) {
	var monotonicTime, bootTime unix.Timespec
	// Every kernel that Go supports has both clocks.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonicTime)
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &bootTime)
	return time.Duration(monotonicTime.Nano()), time.Duration(bootTime.Nano())
}
