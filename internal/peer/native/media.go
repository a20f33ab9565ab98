package native

import (
	"time"

	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// mediaState is protected by the session's mutex.
type mediaState struct {
	// resolution is that of the field peer's camera.
	resolution bitstream.Resolution
	audio      audioQueue
}

func (m *mediaState) updateResolution(frame wire.Frame) {
	if frame.StreamID != (wire.StreamID{}) {
		return
	}
	if resolution, found := bitstream.ParseResolution(frame); found {
		m.resolution = resolution
	}
}

// LocalTrack takes the frames of one camera or screen. The session's mutex protects its fields.
type LocalTrack struct {
	session *Session
	id      wire.TrackID
	codec   wire.Codec
	stream  bitstream.Stream
	// refusal explains why a frame was refused. Later frames refer to that one, so only a keyframe clears it.
	refusal string
	// isUnpublished keeps the track from acting on a later one with the same ID.
	isUnpublished bool
}

// GetTrackID returns the ID under which the track is listed.
func (t *LocalTrack) GetTrackID() wire.TrackID { return t.id }

// handleTrackEvent is Session.handleEvent for as long as the track is published.
func (t *LocalTrack) handleTrackEvent(event func(now time.Duration)) {
	t.session.handleEvent(func(now time.Duration) {
		if !t.isUnpublished {
			event(now)
		}
	})
}

func (t *LocalTrack) isCameraOfExpert() bool {
	return t.id == wire.CameraTrack && t.session.role == wire.Role_EXPERT
}

// Capture describes one picture before it is encoded.
type Capture struct {
	// Time is when the camera took the picture; zero for now.
	Time time.Time
	// Fingerprint is a hash of the pixels, or 0 if unknown.
	Fingerprint uint64
}

// PlanFrame must be called for every captured frame. It returns
// false if the frame must be dropped before encoding.
func (t *LocalTrack) PlanFrame(capture Capture) (engine.FramePlan, bool) {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	if t.isCameraOfExpert() {
		t.setFrameRefusalLocked("an expert called PlanCapturedFrame, but only the field peer sends video")
		return engine.FramePlan{}, false
	} else if t.isUnpublished {
		return engine.FramePlan{}, false
	}
	now := t.session.getTime()
	capturedAt := now
	if !capture.Time.IsZero() {
		capturedAt = computeCaptureTime(now, capture.Time)
	}
	plan, encode := t.session.engine.HandleCapture(now, engine.Capture{Track: t.id, At: capturedAt, Fingerprint: capture.Fingerprint})
	plan.Keyframe = plan.Keyframe || t.refusal != ""
	return plan, encode
}

// PlanThumbnail may follow each PlanFrame. It returns true if the same picture must be encoded as a thumbnail.
func (t *LocalTrack) PlanThumbnail() (engine.FramePlan, bool) {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	if t.isUnpublished {
		return engine.FramePlan{}, false
	}
	return t.session.engine.PlanThumbnail(t.session.getTime(), t.id)
}

// sendThumbnail only logs an unusable thumbnail, because the main encoding continues without it.
func (t *LocalTrack) sendThumbnail(frame wire.Frame) (sent bool) {
	if err := bitstream.ValidateFrame(frame); err != nil {
		t.session.config.Logger.Error("thumbnail refused", "error", err)
		return false
	}
	t.handleTrackEvent(func(now time.Duration) { sent = t.session.engine.HandleEncodedFrame(now, frame) })
	return sent
}

// SendFrame sends a frame that has the header of its plan. It returns false if the frame cannot be used.
func (t *LocalTrack) SendFrame(frame wire.Frame) (sent bool) {
	if frame.Track, frame.Codec = t.id, t.codec; frame.Encoding == wire.EncodingThumbnail {
		return t.sendThumbnail(frame)
	}
	err := bitstream.ValidateFrame(frame)
	t.handleTrackEvent(func(now time.Duration) {
		if err != nil {
			t.setFrameRefusalLocked(err.Error())
			return
		}
		frame.Repeated = t.stream.DetectRepetition(frame)
		if sent = (frame.Keyframe || t.refusal == "") && t.session.engine.HandleEncodedFrame(now, frame); sent {
			t.setFrameRefusalLocked("")
			t.session.media.updateResolution(frame)
		}
	})
	return sent
}

// RefuseFrame reports, in the status and the log, why a frame of the application is unusable.
func (t *LocalTrack) RefuseFrame(refusal string) {
	t.handleTrackEvent(func(time.Duration) { t.setFrameRefusalLocked(refusal) })
}

func (t *LocalTrack) setFrameRefusalLocked(refusal string) {
	if refusal == t.refusal {
		return
	}
	if t.refusal = refusal; refusal != "" {
		t.session.config.Logger.Error("video frame refused", "error", refusal)
	}
	t.session.engine.SetCameraError(t.id, refusal)
	t.session.application.updateDetailLocked()
}

// SetStillContent replaces engine.VideoConfig.StillContent.
func (t *LocalTrack) SetStillContent(still bool) {
	t.handleTrackEvent(func(time.Duration) { t.session.engine.SetStillContent(t.id, still) })
}
