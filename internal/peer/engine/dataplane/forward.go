package dataplane

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxForwardedSize bounds the frames that a Forwarder keeps: a minute at 4 Mbit/s.
	maxForwardedSize = 32 << 20
	// maxKeyframeSendTime is the time for a keyframe from which its gap in the picture may become a stall.
	maxKeyframeSendTime = 700 * time.Millisecond
	// A frame that is older than maxFrameWait on its arrival or departure explains a late picture, for explanationLifetime.
	maxFrameWait        = 300 * time.Millisecond
	explanationLifetime = 3 * time.Second
)

// Forwarder sends the frames of an encoder that follows no plan, such as a camera's own. None of them
// can be skipped and no keyframe can be requested, so it keeps the frames since the newest keyframe. It delays
// those that the planner would skip, and sends them again where the planner asks for a keyframe. Each new
// keyframe replaces the frames that still wait. The zero value is usable.
type Forwarder struct {
	// frames has size bytes, and those before nextIndex were sent. It begins with a keyframe unless it grew too large.
	frames          []wire.Frame
	size, nextIndex int
	isChainIntact   bool
	// keyframeSize is that of the newest keyframe, which the routes need keyframeSendTime for.
	keyframeSize     int
	keyframeSendTime time.Duration
	// arrivedLateAt and sentLateAt are when a frame last did so.
	arrivedLateAt, sentLateAt time.Duration
}

// AddFrame takes the encoder's next frame. It returns false if that depends on a discarded one.
func (f *Forwarder) AddFrame(now time.Duration, frame wire.Frame) bool {
	if frame.Keyframe {
		f.dropFrames(true)
		f.keyframeSize = getFrameSize(frame)
	}
	if now-frame.CapturedAt > maxFrameWait {
		f.arrivedLateAt = now
	}
	if f.size > maxForwardedSize {
		// The stream can continue without the frames that were sent.
		f.dropFrames(f.nextIndex == len(f.frames))
	}
	if f.isChainIntact {
		f.frames, f.size = append(f.frames, frame), f.size+getFrameSize(frame)
	}
	return f.isChainIntact
}

func getFrameSize(frame wire.Frame) int { return len(frame.Payload) + frame.ElidedSize }

func (f *Forwarder) dropFrames(isChainIntact bool) {
	f.frames, f.size, f.nextIndex, f.isChainIntact = nil, 0, 0, isChainIntact
}

// NeedsKeyframe reports whether a keyframe is awaited, or would replace unsent frames of several times its size.
func (f *Forwarder) NeedsKeyframe() bool {
	unsentSize := 0
	for _, frame := range f.frames[f.nextIndex:] {
		unsentSize += getFrameSize(frame)
	}
	return !f.isChainIntact || unsentSize > 3*f.keyframeSize
}

// HasLargeKeyframes reports whether each keyframe interrupts the picture on the present routes.
func (f *Forwarder) HasLargeKeyframes() bool {
	return f.isChainIntact && f.keyframeSendTime > maxKeyframeSendTime
}

// ExplainDelay returns the camera's part in a late or halting picture, or "".
func (f *Forwarder) ExplainDelay(now time.Duration) string {
	switch {
	case f.arrivedLateAt != 0 && now-f.arrivedLateAt < explanationLifetime:
		return "by their timestamps, the camera's frames are already old at the field unit; check its network and its frame rate"
	case f.HasLargeKeyframes():
		return "the camera's keyframes are too large for this link; if this lasts, lower its resolution or bitrate"
	case f.sentLateAt != 0 && now-f.sentLateAt < explanationLifetime:
		return "the link is catching up with the camera; if this lasts, lower its bitrate or its keyframe interval"
	default:
		return ""
	}
}

// IsChainIntact reports whether AddFrame would accept a delta frame.
func (f *Forwarder) IsChainIntact() bool { return f.isChainIntact }

// DiscardFrames forgets every frame, so that nothing is sent until the next keyframe.
func (f *Forwarder) DiscardFrames() { f.dropFrames(false) }

// GetOldestCaptureTime returns the capture time of the oldest frame that may still be sent, and false if there is none.
func (f *Forwarder) GetOldestCaptureTime() (time.Duration, bool) {
	if len(f.frames) == 0 {
		return 0, false
	}
	return f.frames[0].CapturedAt, true
}

// SendFrames passes the frames for which track has room to send, which has the result of SendTrack.SendFrame.
func (f *Forwarder) SendFrames(now time.Duration, track *SendTrack, send func(wire.Frame) bool) {
	plane := track.plane
	track.forwarder = f
	// While no route answers, a plan would replace the frames in flight, which may well arrive.
	if plane.rankRoutes(now); !plane.canSend() {
		return
	}
	f.keyframeSendTime = bandwidth.GetSendDuration(float64(f.keyframeSize), plane.routes.GetBest().Estimator.GetCapacity())
	for f.nextIndex < len(f.frames) {
		bitrate, needsKeyframe := plane.planFrame(now, track)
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
		if now-f.frames[f.nextIndex].CapturedAt > maxFrameWait {
			f.sentLateAt = now
		}
		f.nextIndex++
	}
}
