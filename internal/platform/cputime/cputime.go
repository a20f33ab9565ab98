// Package cputime measures the CPU use of the process.
package cputime

import "time"

// Meter measures consecutive periods. The first period of the zero value has no busy cores.
// It is not safe for concurrent use.
type Meter struct {
	startedAt time.Time
	startCPU  time.Duration
}

// NewMeter starts the first period.
func NewMeter() *Meter { return &Meter{startedAt: time.Now(), startCPU: readTotal()} }

// GetElapsed returns the duration of the period so far.
func (m *Meter) GetElapsed() time.Duration { return time.Since(m.startedAt) }

// TakeCores returns the mean number of busy cores in the period, and starts the next. It is 0 unless IsSupported.
func (m *Meter) TakeCores() float64 {
	previous := *m
	*m = *NewMeter()
	return float64(m.startCPU-previous.startCPU) / float64(max(m.startedAt.Sub(previous.startedAt), 1))
}
