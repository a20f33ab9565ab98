package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxForwardedSize bounds the frames that a Forwarder keeps: 16 s at 4 Mbit/s.
const maxForwardedSize = 8 << 20

// Forwarder sends the frames of an encoder that follows no plan, such as a camera's own. None of them
// can be skipped and no keyframe can be requested, so it keeps the frames since the newest keyframe. It delays
// those that the planner would skip, and sends them again where the planner asks for a keyframe. Each new
// keyframe replaces the frames that still wait. The zero value is usable.
type Forwarder struct {
	// frames has size bytes, and those before nextIndex were sent. It begins with a keyframe unless it grew too large.
	frames          []wire.Frame
	size, nextIndex int
	isChainIntact   bool
}

// AddFrame takes the encoder's next frame. It returns false if that depends on a discarded one.
func (f *Forwarder) AddFrame(frame wire.Frame) bool {
	if frame.Keyframe {
		*f = Forwarder{isChainIntact: true}
	}
	if f.size > maxForwardedSize {
		// The stream can continue without the frames that were sent.
		*f = Forwarder{isChainIntact: f.nextIndex == len(f.frames)}
	}
	if f.isChainIntact {
		f.frames, f.size = append(f.frames, frame), f.size+len(frame.Payload)+frame.ElidedSize
	}
	return f.isChainIntact
}

// IsChainIntact reports whether AddFrame would accept a delta frame.
func (f *Forwarder) IsChainIntact() bool { return f.isChainIntact }

// DiscardFrames forgets every frame, so that nothing is sent until the next keyframe.
func (f *Forwarder) DiscardFrames() { *f = Forwarder{} }

// GetOldestCaptureTime returns the capture time of the oldest frame that may still be sent, and false if there is none.
func (f *Forwarder) GetOldestCaptureTime() (time.Duration, bool) {
	if len(f.frames) == 0 {
		return 0, false
	}
	return f.frames[0].CapturedAt, true
}

// SendFrames passes the frames for which plane has room to send, which has the result of Plane.SendFrame.
func (f *Forwarder) SendFrames(now time.Duration, plane *Plane, send func(wire.Frame) bool) {
	// While no route answers, a plan would replace the frames in flight, which may well arrive.
	if plane.rankRoutes(now); !plane.canSend() {
		return
	}
	for f.nextIndex < len(f.frames) {
		bitrate, needsKeyframe := plane.PlanFrame(now)
		switch {
		case bitrate == 0:
			return
		case needsKeyframe && !f.frames[0].Keyframe:
			f.DiscardFrames()
			return
		case needsKeyframe:
			f.nextIndex = 0
		}
		// After a refusal, a later plan asks for a keyframe.
		if !send(f.frames[f.nextIndex]) {
			return
		}
		f.nextIndex++
	}
}
