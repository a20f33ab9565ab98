package native

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// ForwardFrame sends a frame that was captured at captureTime and encoded without a plan.
// It returns false if the frame is not used.
func (t *LocalTrack) ForwardFrame(captureTime time.Time, frame wire.Frame) (isUsed bool) {
	if t.isCameraOfExpert() {
		t.RefuseFrame("an expert called ForwardFrame, but only the field peer sends video")
		return false
	}
	frame.Track, frame.Codec = t.id, t.codec
	t.handleTrackEvent(func(now time.Duration) {
		frame, hasPicture := t.stream.CompleteFrame(frame)
		if !hasPicture {
			return
		}
		if err := t.stream.ValidateForwardedFrame(frame); err != nil {
			t.setFrameRefusalLocked(err.Error())
			t.session.engine.DiscardForwardedFrames(t.id)
			return
		}
		frame.CapturedAt = computeCaptureTime(now, captureTime)
		frame.Repeated = t.stream.DetectRepetition(frame)
		if isUsed = t.session.engine.ForwardFrame(now, frame); isUsed {
			t.setFrameRefusalLocked("")
			t.session.media.updateResolution(frame)
		}
	})
	return isUsed
}

// ReportCameraError states that frames for ForwardFrame are lost because of err. A nil err withdraws the text.
func (t *LocalTrack) ReportCameraError(err error) {
	var text string
	if err != nil {
		text = err.Error()
	}
	t.handleTrackEvent(func(time.Duration) {
		if t.setFrameRefusalLocked(text); err != nil {
			t.session.engine.DiscardForwardedFrames(t.id)
		}
	})
}

// NeedsKeyframe reports whether a keyframe for ForwardFrame would give the expert a current picture sooner.
func (t *LocalTrack) NeedsKeyframe() bool {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	return !t.isUnpublished && t.session.engine.NeedsForwardedKeyframe(t.session.getTime(), t.id)
}

// computeCaptureTime returns the positive instant of captureTime, at most now. It must be called after now was read:
// a delay between the two readings then dates the capture earlier, and cannot move it out of a pause or mute.
func computeCaptureTime(now time.Duration, captureTime time.Time) time.Duration {
	return max(1, now-max(0, time.Since(captureTime)))
}
