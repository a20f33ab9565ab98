package engine

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// DeviceClock relates the capture times of a device to the local clock.
type DeviceClock struct {
	// Instance is the ID of the device's program.
	Instance uint64
	// Origin is the local time at which the device's clock read 0. Unless IsMeasured, it assumes a delay of 0.
	Origin     time.Duration
	IsMeasured bool
}

// ReadDeviceClock takes the capture time of something that has just arrived.
func (l *Leg) ReadDeviceClock(now, capturedAt time.Duration) DeviceClock {
	read := DeviceClock{Instance: l.engine.remoteInstance.GetId(), Origin: now - capturedAt}
	if age := l.engine.control.PeekAge(now, capturedAt); age != clock.Never {
		read.Origin, read.IsMeasured = read.Origin-age, true
	}
	return read
}
