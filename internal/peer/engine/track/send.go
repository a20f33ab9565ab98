package track

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// thumbnailBitrate is what an encoder at the camera's frame rate would spend on a coarse picture of 160 by 90 pixels.
	thumbnailBitrate wire.Bitrate = 20_000
	// continuousThumbnailBitrate is for a picture that a slow viewer of a group call may watch for long.
	continuousThumbnailBitrate = 2 * thumbnailBitrate
)

// Config is a validated engine.VideoConfig.
type Config struct {
	dataplane.TrackLimits
	FrameRate     int
	Codec         wire.Codec
	StillContent  bool
	CameraLatency time.Duration
}

// Capture describes one picture of a camera.
type Capture struct {
	Track wire.TrackID
	// At is when the camera took the picture; 0 for now.
	At time.Duration
	// Fingerprint is a hash of the pixels; 0 if it is unknown.
	Fingerprint uint64
}

// FramePlan tells the encoder how to encode one captured frame.
type FramePlan struct {
	wire.FrameHeader
	Bitrate wire.Bitrate
}

// Send is a track that this peer publishes.
type Send struct {
	state
	config    Config
	source    *video.Source
	forwarder dataplane.Forwarder
	plane     *dataplane.SendTrack
	// isDescribed is true once the other peer has reported that it knows the track.
	isDescribed bool
	// hasEvidence is true if the other peer's newest report had a fresh frame of the track.
	hasEvidence bool
}

func newSend(set *Set, plane *dataplane.SendTrack, config Config) *Send {
	t := &Send{
		state:  state{set: set, remote: video.NewRemote(config.FrameRate)},
		config: config, source: video.NewSource(config.FrameRate), plane: plane,
	}
	t.source.SetStillContent(config.StillContent)
	t.source.SetCameraLatency(config.CameraLatency)
	return t
}

// SetStillContent replaces Config.StillContent.
func (t *Send) SetStillContent(isStill bool) { t.source.SetStillContent(isStill) }

// SetCameraError states why the driver has no usable frames, or "" if it has. Both users see it with CAPTURE_STALLED.
func (t *Send) SetCameraError(text string) { t.source.SetError(text) }

// SetInBackground states whether the application is in the background. The viewer is told at once, before a suspension.
func (t *Send) SetInBackground(now time.Duration, isInBackground bool) {
	if t.source.SetInBackground(now, isInBackground) {
		t.set.session.GetControl().RequestHeartbeat()
	}
}

func (t *Send) canSendPicture(capturedAt time.Duration) bool {
	return t.isSubscribed && t.set.session.IsAdmitted() && t.source.IsPermitted(capturedAt) && !t.set.withholdsVideo()
}

func (t *Send) buildHeader(encoding wire.Encoding, capturedAt time.Duration) wire.FrameHeader {
	return wire.FrameHeader{
		StreamID: wire.StreamID{Track: t.ID, Encoding: encoding}, Epoch: t.set.session.GetEpoch(), CapturedAt: capturedAt, Codec: t.config.Codec,
	}
}

// HandleCapture reports a camera frame. It returns false if the frame must be skipped.
func (t *Send) HandleCapture(now time.Duration, capture Capture) (FramePlan, bool) {
	plan := FramePlan{FrameHeader: t.buildHeader(wire.EncodingMain, min(cmp.Or(capture.At, now), now))}
	plan.Number = t.source.GetNextNumber()
	t.source.SetForwarded(false)
	t.source.RecordCapture(now, plan.CapturedAt, capture.Fingerprint)
	if t.canSendPicture(plan.CapturedAt) {
		plan.Bitrate, plan.Keyframe = t.plane.PlanFrame(now)
	}
	if plan.Bitrate == 0 {
		t.source.RecordSkippedFrame(now)
	}
	return plan, plan.Bitrate > 0
}

// HandleEncodedFrame sends frame, whose header is that of its plan with what the encoder really did.
// It returns false if the frame cannot be used; a later plan then asks for a keyframe.
func (t *Send) HandleEncodedFrame(now time.Duration, frame wire.Frame) bool {
	if frame.Encoding == wire.EncodingThumbnail {
		return t.sendThumbnail(now, frame)
	}
	isPermitted := t.canSendPicture(frame.CapturedAt)
	if frame.Repeated = t.source.RecordEncodedFrame(now, frame); !frame.Repeated {
		frame.CapturedAt = t.source.GetPictureTime(frame.CapturedAt)
	}
	if !isPermitted {
		t.plane.Restart()
		return false
	}
	return t.sendFrame(now, frame)
}

func (t *Send) sendFrame(now time.Duration, frame wire.Frame) bool {
	frame.Number = t.source.GetNextNumber()
	isSent := t.plane.SendFrame(now, frame)
	if isSent {
		t.source.RecordSentFrame(now)
	}
	return isSent
}

// PlanThumbnail follows each HandleCapture of a driver that can encode thumbnails, whatever that has returned.
// It returns true if the same picture must be encoded as a thumbnail, for HandleEncodedFrame.
func (t *Send) PlanThumbnail(now time.Duration) (plan FramePlan, isPlanned bool) {
	capturedAt, isNew := t.source.GetThumbnailPicture()
	if !isNew || t.config.PreferSharpness || !t.canSendPicture(capturedAt) {
		return FramePlan{}, false
	}
	plan = FramePlan{Bitrate: thumbnailBitrate, FrameHeader: t.buildHeader(wire.EncodingThumbnail, capturedAt)}
	if isPlanned, plan.Keyframe = t.plane.PlanThumbnail(now); t.plane.SendsContinuousThumbnails() {
		plan.Bitrate = continuousThumbnailBitrate
	}
	return plan, isPlanned
}

func (t *Send) sendThumbnail(now time.Duration, frame wire.Frame) bool {
	isPermitted := t.canSendPicture(frame.CapturedAt) && len(frame.Payload) <= wire.MaxThumbnailSize && t.plane.AcceptsThumbnails()
	if isPermitted = t.plane.AdmitThumbnail(isPermitted, frame.Keyframe); isPermitted {
		frame.Number = t.source.RecordSentThumbnail(now, frame.CapturedAt, t.plane.SendsContinuousThumbnails())
		t.plane.SendThumbnail(now, frame)
	}
	return isPermitted
}

// ForwardFrame replaces HandleCapture and HandleEncodedFrame for an encoder that follows no plan. It returns
// false if the frame is not used, because of a pause or because it depends on a frame that was not used.
func (t *Send) ForwardFrame(now time.Duration, frame wire.Frame) bool {
	t.source.SetForwarded(true)
	if oldestAt, exists := t.forwarder.GetOldestCaptureTime(); exists && !t.source.IsPermitted(oldestAt) {
		t.forwarder.DiscardFrames()
	}
	t.source.RecordCapture(now, frame.CapturedAt, 0)
	if !t.source.IsPermitted(frame.CapturedAt) {
		t.forwarder.DiscardFrames()
		t.source.RecordSkippedFrame(now)
		return false
	}
	// Without a keyframe the source has no output, so the wait for one is reported as the camera's and starts no step.
	if !frame.Keyframe && !t.forwarder.IsChainIntact() {
		t.source.RecordUnusableFrame(now)
		return false
	}
	// If an idle leg sends the frame later, the viewers have already seen it on another one.
	frame.Repeated = t.source.RecordEncodedFrame(now, frame) || t.set.withholdsVideo()
	isUsed := t.forwarder.AddFrame(now, frame)
	if t.canSendPicture(frame.CapturedAt) {
		t.forwarder.SendFrames(now, t.plane, func(next wire.Frame) bool { return t.sendFrame(now, next) })
	}
	return isUsed
}

// DiscardForwardedFrames reports that a frame for ForwardFrame was lost, so that the next usable one is a keyframe.
func (t *Send) DiscardForwardedFrames() { t.forwarder.DiscardFrames() }

// NeedsForwardedKeyframe reports whether a keyframe would give the viewer a current picture sooner than the kept frames.
func (t *Send) NeedsForwardedKeyframe(now time.Duration) bool {
	return t.canSendPicture(now) && t.set.session.IsReceiving() && t.forwarder.NeedsKeyframe()
}

func (t *Send) isBelowMinBitrate(now time.Duration) bool {
	if t == t.set.mainSend {
		return t.set.session.GetDelivery().BelowMinBitrate
	}
	return t.plane.IsBelowMinBitrate(now)
}

// findLocalFault returns what is wrong at this end of the track, or NO_REASON.
func (t *Send) findLocalFault(now time.Duration) wire.Reason {
	switch {
	case t.set.isSFU:
		return t.leg.input.Source.Fault
	case !t.set.session.IsVideoEnabled():
		return wire.Reason_NO_REASON
	case (t.isBelowMinBitrate(now) || t.forwarder.HasLargeKeyframes()) && t.set.session.IsReceiving():
		return cmp.Or(t.source.FindFault(now), wire.Reason_LOW_BANDWIDTH)
	default:
		return t.source.FindFault(now)
	}
}

// FindFault implements Track.
func (t *Send) FindFault(now time.Duration) wire.Reason {
	return t.remote.ExplainVideo(now, t.findLocalFault(now))
}

// DescribeCamera implements Track.
func (t *Send) DescribeCamera(now time.Duration, reason wire.Reason) string {
	switch {
	case t.set.isSFU:
		return t.leg.input.Source.Detail
	case reason == wire.Reason_CAPTURE_STALLED:
		return t.source.ExplainStall(now)
	case reason == wire.Reason_VIDEO_LATE || reason == wire.Reason_LOW_BANDWIDTH:
		return t.forwarder.ExplainDelay(now)
	default:
		return ""
	}
}

// GetFrameAge implements Track.
func (t *Send) GetFrameAge() time.Duration { return t.remote.GetFrameAge() }

// GetFrameRate implements Track.
func (t *Send) GetFrameRate(now time.Duration) float64 { return t.source.GetFrameRate(now) }

// IsCaptureUnverified implements Track.
func (t *Send) IsCaptureUnverified() bool { return t.source.IsUnverified() }

// IsInBackground implements Track.
func (t *Send) IsInBackground(now time.Duration) bool {
	if t.set.isSFU {
		return t.leg.input.Source.IsInBackground
	}
	return t.source.IsInBackground(now)
}

// ShowsThumbnail implements Track.
func (t *Send) ShowsThumbnail() bool { return t.remote.ShowsThumbnail() }

// fillHeartbeat sets the publisher's fields of heartbeat.
func (t *Send) fillHeartbeat(now time.Duration, heartbeat *wire.Heartbeat) {
	frameInterval, isUnverified := t.source.GetFrameInterval(), t.source.IsUnverified()
	if t.set.isSFU {
		frameInterval, isUnverified = t.leg.input.Source.FrameInterval, t.leg.input.Source.IsCaptureUnverified
		heartbeat.ShowsThumbnail = t.leg.sendsThumbnail
	}
	heartbeat.VideoFault, heartbeat.IsInBackground = t.findLocalFault(now), t.IsInBackground(now)
	heartbeat.FrameIntervalMs, heartbeat.IsCaptureUnverified = uint32(frameInterval.Milliseconds()), isUnverified
}

// fillDetail adds the cause of a fault to heartbeat, which is a part of control, if it is due and fits.
func (t *Send) fillDetail(now time.Duration, heartbeat *wire.Heartbeat, control *wire.Control) {
	t.source.FillDetail(now, t.DescribeCamera(now, t.FindFault(now)), heartbeat, control)
}

// handleHeartbeat takes the viewer's fields of heartbeat, and returns false unless they report a fresh frame.
func (t *Send) handleHeartbeat(now time.Duration, heartbeat *wire.Heartbeat) (health.FrameEvidence, bool) {
	t.plane.SetThumbnailRequired(heartbeat.RequiresThumbnail)
	evidence, isFresh := t.remote.HandleHeartbeat(now, heartbeat)
	if isFresh {
		t.liveness.recordFreshFrame(evidence)
		t.evidence = evidence
	}
	return evidence, isFresh
}

func (t *Send) setSubscribed(now time.Duration, isSubscribed bool) {
	if isSubscribed != t.isSubscribed {
		t.isSubscribed, t.remote, t.evidence = isSubscribed, video.NewRemote(t.config.FrameRate), health.FrameEvidence{}
		t.plane.SetEnabled(isSubscribed)
		t.updateExpectation(now)
		t.set.hasChanged = true
	}
}
