package native

import (
	"time"

	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// mediaState is protected by the session's mutex.
type mediaState struct {
	resolution  bitstream.Resolution
	repetitions bitstream.RepetitionDetector
	// refusal explains why a frame was refused. Later frames refer to that one, so only a keyframe clears it.
	refusal string
	audio   audioQueue
}

func (m *mediaState) updateResolution(frame wire.Frame) {
	if resolution, found := bitstream.ParseResolution(frame); found {
		m.resolution = resolution
	}
}

// Capture describes one picture before it is encoded.
type Capture struct {
	// Time is when the camera took the picture; zero for now.
	Time time.Time
	// Fingerprint is a hash of the pixels, or 0 if unknown.
	Fingerprint uint64
}

// PlanFrame must be called by a field peer for every captured frame. It returns
// false if the frame must be dropped before encoding.
func (s *Session) PlanFrame(capture Capture) (engine.FramePlan, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.role == wire.Role_EXPERT {
		s.setFrameRefusalLocked("an expert called PlanCapturedFrame, but only the field peer sends video")
		return engine.FramePlan{}, false
	}
	now := s.getTime()
	capturedAt := now
	if !capture.Time.IsZero() {
		capturedAt = computeCaptureTime(now, capture.Time)
	}
	plan, encode := s.engine.HandleCapture(now, engine.Capture{At: capturedAt, Fingerprint: capture.Fingerprint})
	plan.Keyframe = plan.Keyframe || s.media.refusal != ""
	return plan, encode
}

// SendFrame sends a frame that has the header of its plan. It returns false if the frame cannot be used.
func (s *Session) SendFrame(frame wire.Frame) (sent bool) {
	frame.Codec = s.config.Video.Codec
	err := bitstream.ValidateFrame(frame)
	s.handleEvent(func(now time.Duration) {
		if err != nil {
			s.setFrameRefusalLocked(err.Error())
			return
		}
		frame.Repeated = s.media.repetitions.AddFrame(frame)
		if sent = (frame.Keyframe || s.media.refusal == "") && s.engine.HandleEncodedFrame(now, frame); sent {
			s.setFrameRefusalLocked("")
			s.media.updateResolution(frame)
		}
	})
	return sent
}

// RefuseFrame reports, in the status and the log, why a frame of the application is unusable.
func (s *Session) RefuseFrame(refusal string) {
	s.handleEvent(func(time.Duration) { s.setFrameRefusalLocked(refusal) })
}

func (s *Session) setFrameRefusalLocked(refusal string) {
	if refusal == s.media.refusal {
		return
	}
	if s.media.refusal = refusal; refusal != "" {
		s.config.Logger.Error("video frame refused", "error", refusal)
	}
	s.application.updateDetailLocked()
}

// SetStillContent replaces Config.Video.StillContent.
func (s *Session) SetStillContent(still bool) {
	s.handleEvent(func(time.Duration) { s.engine.SetStillContent(still) })
}
