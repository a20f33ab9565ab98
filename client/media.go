package client

import "time"

// EncodedFrame is an encoder's output for one FramePlan.
type EncodedFrame struct {
	// Payload is a VP8 frame of at most 2 MiB. The session keeps it.
	Payload  []byte
	Keyframe bool
	// ElidedSize counts bytes that a load test leaves out of Payload. Applications leave it 0.
	ElidedSize int
}

// PlanFrame must be called by a field peer for every captured frame. It returns
// false if the frame must be dropped before encoding.
func (s *Session) PlanFrame() (FramePlan, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.engine.FrameCaptured(s.getTime())
}

// SendFrame sends the frame encoded for the newest plan. It returns false if the
// plan is out of date or the frame too large; the next plan then asks for a keyframe.
func (s *Session) SendFrame(plan FramePlan, encoded EncodedFrame) (sent bool) {
	plan.Keyframe = encoded.Keyframe
	s.handleEvent(func(now time.Duration) {
		if sent = s.engine.FrameEncoded(now, plan, len(encoded.Payload)+encoded.ElidedSize); sent {
			frame := Frame{FrameHeader: plan.FrameHeader, Payload: encoded.Payload, ElidedSize: encoded.ElidedSize}
			s.paths.callLater(plan.Path, func(path Path) { path.SendFrame(frame) })
		}
	})
	return sent
}

// SendAudio sends one Opus packet, which the session keeps. It is dropped while muted or disconnected.
func (s *Session) SendAudio(packet []byte, duration time.Duration) {
	s.handleEvent(func(time.Duration) {
		s.paths.callLater(s.engine.GetAudioPath(), func(path Path) { path.SendAudio(packet, duration) })
	})
}
