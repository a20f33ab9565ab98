package health

import "time"

const (
	// sustainWindow is the span in which half the frame rate must be fresh before video counts as sustained.
	sustainWindow = 1100 * time.Millisecond
	// slideshowWindow ends sustained video when the same number of frames takes this long.
	slideshowWindow = 4 * time.Second
	// maxSustainFrameCount keeps a camera that halves its rate in low light healthy.
	maxSustainFrameCount = 8
)

// GetFrameGapAllowance returns what a frame rate adds to each timeout between frames. At one
// frame a second it is as much as lets the field peer still start recovery within 2 s.
func GetFrameGapAllowance(frameRate int) time.Duration {
	if frameRate > 1 {
		return 0
	}
	return 350 * time.Millisecond
}

// Cadence tells moving video from a slideshow of occasional fresh frames.
type Cadence struct {
	// times holds the newest fresh frames since the last stall, oldest first.
	times     []time.Duration
	sustained bool
	// stallGap is the gap between fresh frames that is a stall.
	stallGap time.Duration
}

// NewCadence returns a Cadence for video of frameRate frames per second.
func NewCadence(frameRate int) Cadence {
	return Cadence{
		times:    make([]time.Duration, 0, min((frameRate+1)/2, maxSustainFrameCount)+1),
		stallGap: VideoTimeout + GetFrameGapAllowance(frameRate),
	}
}

// FreshFrameDecoded records a fresh frame.
func (c *Cadence) FreshFrameDecoded(now time.Duration) {
	if count := len(c.times); count > 0 && now-c.times[count-1] >= c.stallGap {
		c.times, c.sustained = c.times[:0], false
	} else if count == cap(c.times) {
		c.times = append(c.times[:0], c.times[1:]...)
	}
	c.times = append(c.times, now)
	if span := now - c.times[0]; len(c.times) == cap(c.times) {
		c.sustained = span <= sustainWindow || c.sustained && span <= slideshowWindow
	}
}

// IsSustained reports whether video was moving as of the newest fresh frame.
func (c *Cadence) IsSustained() bool { return c.sustained }
