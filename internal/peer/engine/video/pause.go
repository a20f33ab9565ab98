package video

import (
	"cmp"
	"time"
)

// No camera exposes the time from its sensor to the capture time that the application sees. These are the assumed
// bounds for a local camera, and for one that also encodes and transmits its pictures.
const (
	DefaultCameraLatency    = 250 * time.Millisecond
	DefaultForwardedLatency = 500 * time.Millisecond
)

// pauseFilter withholds each picture that the camera may have taken during a pause.
type pauseFilter struct {
	// configuredLatency is 0 for the default, which depends on isForwarded.
	configuredLatency time.Duration
	isForwarded       bool
	// resumedAt is when isPaused last became false; 0 if it has never been true.
	isPaused  bool
	resumedAt time.Duration
}

func (f *pauseFilter) setPaused(now time.Duration, isPaused bool) {
	if f.isPaused && !isPaused {
		f.resumedAt = now
	}
	f.isPaused = isPaused
}

func (f *pauseFilter) getLatency() time.Duration {
	if f.isForwarded {
		return cmp.Or(f.configuredLatency, DefaultForwardedLatency)
	}
	return cmp.Or(f.configuredLatency, DefaultCameraLatency)
}

func (f *pauseFilter) isPermitted(capturedAt time.Duration) bool {
	return !f.isPaused && (f.resumedAt == 0 || capturedAt-f.getLatency() >= f.resumedAt)
}

// getWithheldDuration returns the time since the resume while even a picture captured at now is withheld; otherwise 0.
func (f *pauseFilter) getWithheldDuration(now time.Duration) time.Duration {
	if f.isPaused || f.isPermitted(now) {
		return 0
	}
	return now - f.resumedAt
}
