//go:build unix

package cputime

import (
	"syscall"
	"time"
)

// IsSupported is true where the system reports CPU time.
const IsSupported = true

// readTotal returns the user and system time of the process.
func readTotal() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
