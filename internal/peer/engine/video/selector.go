package video

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// minThumbnailLead is how much newer than a sharp picture a thumbnail must be to replace it.
const minThumbnailLead = 400 * time.Millisecond

// Selector merges the encodings of a track into one sequence of pictures, which never goes back in time. The zero value is usable.
type Selector struct {
	// shown is the newest frame that was not hidden, and shownAt the local time of its arrival.
	shown   wire.FrameHeader
	shownAt time.Duration
}

// SelectFrame sets Hidden and Repeated of a frame that arrives at now. age is an upper bound of its age, or clock.Never.
func (s *Selector) SelectFrame(now, age time.Duration, frame *wire.FrameHeader) {
	isThumbnail, lead := frame.Encoding == wire.EncodingThumbnail, frame.CapturedAt-s.shown.CapturedAt
	isStalled := now-s.shownAt >= health.VideoTimeout
	switch {
	case s.shownAt == 0 || isStalled && (lead > 0 || age < now-s.shownAt || age == clock.Never):
		// Any newer picture replaces a stalled one. The age ends the effect of a wrong capture time, or of another instance's clock.
	case isThumbnail && s.shown.Encoding == wire.EncodingMain:
		frame.Hidden = lead < minThumbnailLead
	case isThumbnail:
		frame.Hidden = lead <= 0
	case s.shown.Encoding == wire.EncodingThumbnail:
		frame.Hidden, frame.Repeated = lead < 0, frame.Repeated || lead == 0
	}
	if !frame.Hidden {
		s.shown, s.shownAt = *frame, now
	}
}
