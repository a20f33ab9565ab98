package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// Capture describes one picture of a camera.
type Capture = track.Capture

// FramePlan tells the encoder how to encode one captured frame.
type FramePlan = track.FramePlan

// Statistics are the current rates and totals.
type Statistics struct {
	dataplane.Statistics
	// FrameRate is the number of frames per second of the main picture that the field peer sends or the expert decodes.
	FrameRate float64
	// FrameAge is the greatest possible age of the expert's newest frame when it was decoded; 0 if unknown.
	FrameAge time.Duration
}

// GetStatistics returns the current rates and totals.
func (e *Engine) GetStatistics(now time.Duration) Statistics {
	return Statistics{
		Statistics: e.plane.GetStatistics(now),
		FrameRate:  e.tracks.GetMain().GetFrameRate(now),
		FrameAge:   e.tracks.GetMain().GetFrameAge(),
	}
}

// HandleDecodedFrame reports that the decoder produced the picture of a frame that arrived on path.
func (e *Engine) HandleDecodedFrame(now time.Duration, path wire.PathID, header wire.FrameHeader) {
	e.now = now
	isCurrent := e.acceptEpoch(header.Epoch)
	received := e.tracks.FindReceive(header.Track)
	if received == nil || !e.intents.IsVideoEnabled() {
		return
	}
	// A picture of an older epoch is no evidence, but the expert sees it.
	isMain := e.tracks.GetMain() == track.Track(received)
	timeout, isNew := received.JudgePicture(header)
	if isNew && isMain && e.pictureMeter.HandlePicture(now, timeout, describeRoute(e, path), e.authority.GetGrant()) {
		// The field peer then knows of the freeze even if this instance dies before it has stored it.
		e.control.RequestHeartbeat()
	}
	if !isCurrent {
		return
	}
	if evidence, isFresh := received.HandleDecodedFrame(now, path, header); isFresh && isMain {
		e.monitor.RecordFreshFrame(evidence)
	}
}

// GetRemainingFreshness returns how much longer the received frame with header counts as fresh when it is decoded.
func (e *Engine) GetRemainingFreshness(header wire.FrameHeader) time.Duration {
	return max(health.MaxFrameAge-e.control.MeasureAge(e.now, header.CapturedAt), 0)
}

// HandleDecodeFailure reports that the decoder of stream needs a keyframe. Thumbnails bring one without a request.
func (e *Engine) HandleDecodeFailure(_ time.Duration, stream wire.StreamID) {
	if received := e.tracks.FindReceive(stream.Track); received != nil {
		received.HandleDecodeFailure(stream.Encoding)
	}
}

// findVideoFault returns what is wrong at either end of the main picture, or NO_REASON.
func (e *Engine) findVideoFault() wire.Reason { return e.tracks.GetMain().FindFault(e.now) }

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
		if e.tracks.AdmitFrame(e.now, &frame) {
			e.output.DecodeFrame(frame.Path, frame.Frame)
		}
	}
	e.deliverAudio(work)
	for _, message := range work.Messages {
		e.output.DeliverMessage(message)
	}
}
