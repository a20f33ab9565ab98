package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

// Capture describes one picture of the camera.
type Capture struct {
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

// Statistics are the current rates and totals.
type Statistics struct {
	dataplane.Statistics
	// FrameRate is the number of frames per second that the field peer sends or the expert decodes.
	FrameRate float64
	// FrameAge is the greatest possible age of the expert's newest frame when it was decoded; 0 if unknown.
	FrameAge time.Duration
}

// GetStatistics returns the current rates and totals.
func (e *Engine) GetStatistics(now time.Duration) Statistics {
	return Statistics{
		Statistics: e.plane.GetStatistics(now),
		FrameRate:  max(e.source.GetFrameRate(now), e.sink.GetFrameRate(now)),
		FrameAge:   e.getFrameAge(),
	}
}

func (e *Engine) getFrameAge() time.Duration {
	return cmp.Or(e.sink.GetFrameAge(), e.remoteVideo.GetFrameAge())
}

// SetStillContent replaces VideoConfig.StillContent.
func (e *Engine) SetStillContent(still bool) { e.source.SetStillContent(still) }

func (e *Engine) canSendPicture(capturedAt time.Duration) bool {
	return e.config.Role == wire.Role_FIELD && e.isAdmitted() && e.source.IsPermitted(capturedAt)
}

// HandleCapture reports a camera frame. It returns false if the frame must be skipped.
func (e *Engine) HandleCapture(now time.Duration, capture Capture) (FramePlan, bool) {
	plan := FramePlan{FrameHeader: wire.FrameHeader{
		Epoch: e.authority.GetEpoch(), Number: e.source.GetNextNumber(),
		CapturedAt: min(cmp.Or(capture.At, now), now), Codec: e.config.Video.Codec,
	}}
	e.source.RecordCapture(now, plan.CapturedAt, capture.Fingerprint)
	if e.canSendPicture(plan.CapturedAt) {
		plan.Bitrate, plan.Keyframe = e.plane.PlanFrame(now)
	}
	if plan.Bitrate == 0 {
		e.source.RecordSkippedFrame(now)
	}
	return plan, plan.Bitrate > 0
}

// HandleEncodedFrame sends frame, whose header is that of its plan with what the encoder really did.
// It returns false if the frame cannot be used; a later plan then asks for a keyframe.
func (e *Engine) HandleEncodedFrame(now time.Duration, frame wire.Frame) bool {
	isPermitted := e.canSendPicture(frame.CapturedAt)
	if frame.Repeated = e.source.RecordEncodedFrame(now, frame); !frame.Repeated {
		frame.CapturedAt = e.source.GetPictureTime(frame.CapturedAt)
	}
	frame.Number = e.source.GetNextNumber()
	if !isPermitted {
		e.plane.RestartVideo(now)
		return false
	}
	isSent := e.plane.SendFrame(now, frame)
	if isSent {
		e.source.RecordSentFrame(now)
	}
	return isSent
}

// HandleDecodedFrame reports that the decoder produced the picture of a frame that arrived on path.
func (e *Engine) HandleDecodedFrame(now time.Duration, path wire.PathID, header wire.FrameHeader) {
	e.now = now
	isCurrent := e.acceptEpoch(header.Epoch)
	if !e.intents.IsVideoEnabled() {
		return
	}
	// A picture of an older epoch is no evidence, but the expert sees it.
	timeout, isNew := e.sink.JudgePicture(header, &e.remoteVideo)
	if isNew && e.freezes.HandlePicture(now, timeout, e.describeRoute(path), e.authority.GetGrant()) {
		// The field peer then knows of the freeze even if this instance dies before it has stored it.
		e.control.RequestHeartbeat()
	}
	if !isCurrent {
		return
	}
	previous := e.sink.GetEvidence()
	frame := video.DecodedFrame{Path: path, FrameHeader: header, Age: e.control.MeasureAge(now, header.CapturedAt)}
	evidence, isFresh := e.sink.RecordDecodedFrame(now, frame, &e.remoteVideo)
	if !isFresh {
		return
	}
	e.monitor.RecordFreshFrame(evidence)
	if now-previous.At > control.HeartbeatInterval || evidence.Sustained != previous.Sustained {
		e.control.RequestHeartbeat()
	}
}

// GetRemainingFreshness returns how much longer the received frame with header counts as fresh when it is decoded.
func (e *Engine) GetRemainingFreshness(header wire.FrameHeader) time.Duration {
	return max(health.MaxFrameAge-e.control.MeasureAge(e.now, header.CapturedAt), 0)
}

// HandleDecodeFailure reports that the decoder needs a keyframe.
func (e *Engine) HandleDecodeFailure(now time.Duration) { e.plane.RestartVideo(now) }

// findLocalVideoFault returns what is wrong at this end of the video, or NO_REASON.
func (e *Engine) findLocalVideoFault() wire.Reason {
	switch {
	case !e.intents.IsVideoEnabled():
		return wire.Reason_NO_REASON
	case e.config.Role == wire.Role_EXPERT:
		return e.sink.FindFault(e.now)
	case e.delivery.BelowMinBitrate && e.isReceiving():
		return cmp.Or(e.source.FindFault(e.now), wire.Reason_LOW_BANDWIDTH)
	default:
		return e.source.FindFault(e.now)
	}
}

// findVideoFault returns what is wrong at either end of the video, or NO_REASON.
func (e *Engine) findVideoFault() wire.Reason {
	fault := e.remoteVideo.ExplainVideo(e.now, e.findLocalVideoFault())
	// To the sender, a path that drops all video looks like a slow link. Another path may cure it.
	if fault == wire.Reason_LOW_BANDWIDTH && e.config.Role == wire.Role_EXPERT && e.sink.IsStarved(e.now) {
		return wire.Reason_NO_REASON
	}
	return fault
}

// SendMessage queues an application's message for the other peer.
func (e *Engine) SendMessage(now time.Duration, message wire.Message) error {
	if e.lifecycle != running {
		return ErrEnded
	}
	return e.plane.SendMessage(now, message)
}

// MarkMessageConsumed reports that the application has handled one more reliable message of Output.DeliverMessage.
// The other peer keeps each until then, for the next instance.
func (e *Engine) MarkMessageConsumed() { e.plane.MarkMessageConsumed() }

// LeavesMessagesToNextInstance reports whether the driver must drop the reliable messages that the application has
// not begun to handle. No receipt can leave any more, so the other peer will send them to the next instance.
func (e *Engine) LeavesMessagesToNextInstance() bool {
	return e.lifecycle == stopped && e.endReason != wire.Reason_USER_LEFT && !e.isPeerClosed() &&
		e.plane.GetRemoteFeatures().Has(wire.FeatureMessageReceipts)
}

// deliverMedia passes on what the users' choices allow.
func (e *Engine) deliverMedia(work dataplane.Output) {
	for _, frame := range work.Frames {
		if e.config.Role == wire.Role_EXPERT && e.intents.IsVideoEnabled() && !e.handover.isUnanswered(wire.Setting_PAUSE_VIDEO) &&
			e.sink.AdmitFrame(e.now, e.control.PeekAge(e.now, frame.CapturedAt), frame.Keyframe) {
			e.sink.RecordReceivedFrame(e.now)
			e.output.DecodeFrame(frame.Path, frame.Frame)
		} else {
			// The decoder lacks the reference of later frames, as when a keyframe overtakes the resume that precedes it.
			e.plane.RestartVideo(e.now)
		}
	}
	e.deliverAudio(work)
	for _, message := range work.Messages {
		e.output.DeliverMessage(message)
	}
}
