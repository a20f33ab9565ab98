package client

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// ForwardFrame replaces PlanCapturedFrame and SendFrame for an encoder that cannot follow a plan, such as a
// camera's own. Pass every frame in order, with the time at which the camera took its picture, derived from time.Now.
//
// The session keeps the frames since the newest keyframe. It delays frames while the link is behind, and sends them
// again for an expert who joins or loses the picture. It cannot lower the bitrate, so on a link that is slower than
// the camera the picture falls behind until each next keyframe, and the status says so.
//
// It returns false if the frame is not used: during a pause, from then until the next keyframe, and if the frame is
// invalid, which Status.Detail and Config.Logger explain.
func (s *Session) ForwardFrame(capturedAt time.Time, encoded EncodedFrame) (isUsed bool) {
	if capturedAt.IsZero() {
		s.driver.RefuseFrame("ForwardFrame needs capturedAt, the time at which the camera took the picture")
		return false
	}
	frame := wire.Frame{Payload: encoded.Payload, FrameHeader: wire.FrameHeader{Keyframe: encoded.Keyframe}}
	return s.driver.ForwardFrame(capturedAt, frame)
}
