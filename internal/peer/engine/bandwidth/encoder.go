package bandwidth

import "time"

// usagePeriod is the time over which the encoder's output is averaged. It is
// short, because files must yield as soon as a still scene starts to move.
const usagePeriod = 300 * time.Millisecond

// encoderUsage compares an encoder's output with its plan. A still scene uses a fraction of it.
type encoderUsage struct {
	// plannedSize and sentSize are in bytes, and fade out over usagePeriod.
	plannedSize, sentSize float64
}

// framePlanned records a frame that was captured interval after the previous one.
func (u *encoderUsage) framePlanned(interval time.Duration, rate float64) {
	decay := divideDurations(usagePeriod, usagePeriod+interval)
	u.plannedSize, u.sentSize = u.plannedSize*decay+rate/8*interval.Seconds(), u.sentSize*decay
}

func (u *encoderUsage) frameSent(size int) { u.sentSize += float64(size) }

// getShare returns the part of the planned rate that the encoder uses, at most 1.
func (u *encoderUsage) getShare() float64 {
	if u.sentSize >= u.plannedSize {
		return 1
	}
	return u.sentSize / u.plannedSize
}
