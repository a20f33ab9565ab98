package engine

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// ForwardFrame replaces FrameCaptured and FrameEncoded for an encoder that follows no plan. It returns
// false if the frame is not used, because of a pause or because it depends on a frame that was not used.
func (e *Engine) ForwardFrame(now time.Duration, frame wire.Frame) bool {
	if oldestAt, exists := e.forwarder.GetOldestCaptureTime(); exists && !e.source.IsPermitted(oldestAt) {
		e.forwarder.DiscardFrames()
	}
	e.source.RecordCapture(now, frame.CapturedAt, 0)
	if !e.source.IsPermitted(frame.CapturedAt) {
		e.forwarder.DiscardFrames()
		e.source.RecordSkippedFrame(now)
		return false
	}
	// Without a keyframe the source has no output, so the wait for one is reported as the camera's and starts no step.
	if !frame.Keyframe && !e.forwarder.IsChainIntact() {
		return false
	}
	frame.Repeated = e.source.RecordEncodedFrame(now, frame)
	isUsed := e.forwarder.AddFrame(frame)
	if e.canSendPicture(frame.CapturedAt) {
		e.forwarder.SendFrames(now, e.plane, func(next wire.Frame) bool {
			next.Epoch, next.Number = e.authority.GetEpoch(), e.source.GetNextNumber()
			isSent := e.plane.SendFrame(now, next)
			if isSent {
				e.source.RecordSentFrame(now)
			}
			return isSent
		})
	}
	return isUsed
}

// DiscardForwardedFrames reports that a frame for ForwardFrame was lost, so that the next usable one is a keyframe.
func (e *Engine) DiscardForwardedFrames() { e.forwarder.DiscardFrames() }
