package health

import "time"

const (
	// MaxFrameInterval is that of the slowest video that can be healthy.
	MaxFrameInterval = time.Second
	// frameJitter is how late the next frame of slow video may be.
	frameJitter = 350 * time.Millisecond
	// cadenceTimeout ends sustained video when half a second's frames take this long.
	cadenceTimeout = 4 * time.Second
	// maxSustainFrameCount is enough frames a second for moving video at any frame rate.
	maxSustainFrameCount = 8
)

// GetVideoTimeout returns the gap between fresh frames that is a stall, if a frame is produced every frameInterval.
func GetVideoTimeout(frameInterval time.Duration) time.Duration {
	return max(VideoTimeout, min(frameInterval, MaxFrameInterval)+frameJitter)
}

// Cadence tells moving video from occasional fresh frames.
type Cadence struct {
	// times holds the newest fresh frames, newest first. The first count of them follow the last stall.
	times     [maxSustainFrameCount + 1]time.Duration
	count     int
	sustained bool
}

// RecordFreshFrame records a fresh frame from a sender that produces one every frameInterval.
func (c *Cadence) RecordFreshFrame(now, frameInterval time.Duration) {
	timeout := GetVideoTimeout(frameInterval)
	if now-c.times[0] >= timeout {
		c.count, c.sustained = 0, false
	}
	copy(c.times[1:], c.times[:])
	c.times[0], c.count = now, min(c.count+1, len(c.times))
	requiredCount := min(int((time.Second/2+frameInterval-1)/frameInterval), maxSustainFrameCount)
	if c.count > requiredCount {
		span := now - c.times[requiredCount]
		c.sustained = span <= timeout*11/10 || c.sustained && span <= cadenceTimeout
	}
}

// IsSustained reports whether video was moving as of the newest fresh frame.
func (c *Cadence) IsSustained() bool { return c.sustained }
