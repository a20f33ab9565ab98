package native

import (
	"time"

	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/wire"
)

// ForwardFrame sends a frame that was captured at captureTime and encoded without a plan.
// It returns false if the frame is not used.
func (s *Session) ForwardFrame(captureTime time.Time, frame wire.Frame) (isUsed bool) {
	if s.role == wire.Role_EXPERT {
		s.RefuseFrame("an expert called ForwardFrame, but only the field peer sends video")
		return false
	}
	frame.Codec = s.config.Video.Codec
	err := bitstream.ValidateFrame(frame)
	s.handleEvent(func(now time.Duration) {
		if err != nil {
			s.setFrameRefusalLocked(err.Error())
			s.engine.DiscardForwardedFrames()
			return
		}
		frame.CapturedAt, frame.Repeated = computeCaptureTime(now, captureTime), s.media.repetitions.AddFrame(frame)
		if isUsed = s.engine.ForwardFrame(now, frame); isUsed {
			s.setFrameRefusalLocked("")
			s.media.updateResolution(frame)
		}
	})
	return isUsed
}

// computeCaptureTime returns the positive instant of captureTime, at most now. It must be called after now was read:
// a delay between the two readings then dates the capture earlier, and cannot move it out of a pause or mute.
func computeCaptureTime(now time.Duration, captureTime time.Time) time.Duration {
	return max(1, now-max(0, time.Since(captureTime)))
}
