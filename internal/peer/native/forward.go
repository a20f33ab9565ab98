package native

import (
	"time"

	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/wire"
)

// ForwardFrame sends a frame that was captured age ago and encoded without a plan.
// It returns false if the frame is not used.
func (s *Session) ForwardFrame(age time.Duration, frame wire.Frame) (isUsed bool) {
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
		frame.CapturedAt, frame.Repeated = computeCaptureTime(now, age), s.media.repetitions.AddFrame(frame)
		if isUsed = s.engine.ForwardFrame(now, frame); isUsed {
			s.setFrameRefusalLocked("")
			s.media.updateResolution(frame)
		}
	})
	return isUsed
}

// computeCaptureTime allows for instants being positive, and for a picture not being from the future.
func computeCaptureTime(now, age time.Duration) time.Duration { return max(1, now-max(0, age)) }
