//go:build !linux

package clock

import "time"

// newKernelSleepReader returns nil, so the wall clock bounds sleep.
func newKernelSleepReader() func() time.Duration { return nil }
