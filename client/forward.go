package client

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// ForwardFrame replaces PlanCapturedFrame and SendFrame for an encoder that cannot follow a plan, such as a
// camera's own. Pass every frame in order, with the time at which the camera took its picture, derived from time.Now.
//
// For H.264, pass each access unit as the camera sends it. The session finds the keyframes itself, and remembers the
// parameter sets, which may also come in a frame without a picture, such as those of an SDP description.
//
// The session keeps the frames since the newest keyframe. It delays frames while the link is behind, and sends them
// again for an expert who joins or loses the picture. It cannot lower the bitrate, so on a link that is slower than
// the camera the picture falls behind until each next keyframe, and the status says so.
//
// It returns false if the frame is not used: during a pause, from then until the next keyframe, and if the frame is
// invalid, which Status.Detail and Config.Logger explain.
func (s *Session) ForwardFrame(capturedAt time.Time, encoded EncodedFrame) (isUsed bool) {
	return s.GetCamera().ForwardFrame(capturedAt, encoded)
}

// ForwardFrame is Session.ForwardFrame for this track.
func (t *LocalTrack) ForwardFrame(capturedAt time.Time, encoded EncodedFrame) (isUsed bool) {
	if capturedAt.IsZero() {
		t.driver.RefuseFrame("ForwardFrame needs capturedAt, the time at which the camera took the picture")
		return false
	}
	frame := wire.Frame{Payload: encoded.Payload, FrameHeader: wire.FrameHeader{Keyframe: encoded.Keyframe}}
	return t.driver.ForwardFrame(capturedAt, frame)
}

// ReportCameraError states that frames for ForwardFrame are lost or missing because of err, so the picture continues with
// the next keyframe. Until then, both users see the first 160 bytes of err as the Status.Detail of ReasonCaptureStalled,
// so it must hold no secret. A nil err withdraws that text.
func (s *Session) ReportCameraError(err error) { s.driver.ReportCameraError(err) }

// ReportCameraError is Session.ReportCameraError for this track.
func (t *LocalTrack) ReportCameraError(err error) { t.driver.ReportCameraError(err) }

// NeedsKeyframe reports whether a keyframe would give the expert a current picture sooner than the frames
// that ForwardFrame has kept. Ask the camera for one then, if it takes such requests.
func (s *Session) NeedsKeyframe() bool { return s.driver.NeedsKeyframe() }

// NeedsKeyframe is Session.NeedsKeyframe for this track.
func (t *LocalTrack) NeedsKeyframe() bool { return t.driver.NeedsKeyframe() }
