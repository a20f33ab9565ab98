package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// keyframeMargin is added to one round trip: a request that arrives sooner
	// after a keyframe was sent before that keyframe could be decoded.
	keyframeMargin = 300 * time.Millisecond
	// captureTimeout is the gap between captured frames that means a dead camera.
	// It is shorter than the stall timeout, so the expert knows the cause in time.
	captureTimeout = 700 * time.Millisecond
	// decodeTimeout is how long timely frames may go undecoded before the decoder is blamed.
	decodeTimeout = 500 * time.Millisecond
)

// videoState is the video of one peer. Each role uses its own part.
type videoState struct {
	// frameRate is the field peer's. The expert assumes its own configuration until a heartbeat arrives.
	frameRate int
	delay     health.DelayMeter
	// freshPath carried the newest fresh frame under this epoch; 0 if there is none.
	freshPath wire.PathID
	freshAt   time.Duration

	// Field peer.
	capturedAt, keyframeSentAt time.Duration
	// keyframeTransitTime is how long the newest keyframe may take to pass the slowest link.
	keyframeTransitTime time.Duration
	nextNumber          uint32
	keyframeDue         bool

	// Expert.
	cadence health.Cadence
	// freshMaxOffset is the upper bound of the clock offset at freshAt.
	freshMaxOffset time.Duration
	// keyframeNeeded is true while delta frames cannot be decoded.
	keyframeNeeded bool
	// undecodedSince is the arrival of the oldest timely frame since the last decoded one, or 0.
	undecodedSince             time.Duration
	timelyFrameAt, lateFrameAt time.Duration
	captureStallReportedAt     time.Duration
	packetArrivedAt            time.Duration
}

// FramePlan tells the encoder how to encode one captured frame.
type FramePlan struct {
	wire.FrameHeader
	Bitrate wire.Bitrate
	Path    wire.PathID
}

func (e *Engine) setFrameRate(frameRate int) {
	if frameRate != e.video.frameRate && frameRate >= minFrameRate && frameRate <= maxFrameRate {
		e.video.frameRate, e.video.cadence = frameRate, health.NewCadence(frameRate)
		e.recovery.monitor.FrameGapAllowance = health.GetFrameGapAllowance(frameRate)
	}
}

func (e *Engine) restartVideo() {
	v := &e.video
	v.freshPath, v.keyframeDue, v.keyframeNeeded = 0, true, true
}

// isVideoFlowing is true at an expert that decodes fresh frames, or receives their
// successors while it waits for a repair.
func (e *Engine) isVideoFlowing() bool {
	v := &e.video
	return e.config.Role == wire.Role_EXPERT && v.freshPath != 0 && e.now-max(v.freshAt, v.packetArrivedAt) < suspectTimeout
}

func (e *Engine) canSendVideo() bool {
	return e.config.Role == wire.Role_FIELD && e.paths.sending != nil && e.intents.IsVideoEnabled()
}

// FrameCaptured reports a camera frame. It returns false if the frame must be skipped.
func (e *Engine) FrameCaptured(now time.Duration) (FramePlan, bool) {
	v := &e.video
	e.now = now
	v.keyframeDue = v.keyframeDue || e.isCaptureStalled()
	v.capturedAt = now
	if !e.canSendVideo() {
		return FramePlan{}, false
	}
	plan := FramePlan{
		FrameHeader: wire.FrameHeader{Epoch: e.getEpoch(), Number: v.nextNumber, CapturedAt: now, Keyframe: v.keyframeDue},
		Bitrate:     e.plane.PlanFrame(now, v.keyframeDue),
		Path:        e.paths.sending.getID(),
	}
	return plan, plan.Bitrate > 0
}

// FrameEncoded reports that plan produced size bytes, with plan.Keyframe set to
// what the encoder really did. The driver sends the frame only if it returns true.
func (e *Engine) FrameEncoded(now time.Duration, plan FramePlan, size int) bool {
	v := &e.video
	e.now = now
	current := e.canSendVideo() && e.acceptEpoch(plan.Epoch) && plan.Path == e.paths.sending.getID()
	if !current || plan.Number != v.nextNumber || size > wire.MaxFrameSize {
		v.keyframeDue = true
		return false
	}
	if plan.Keyframe {
		v.keyframeDue, v.keyframeSentAt = false, now
		// Half of the estimate allows for parity and for an estimate that is still a guess.
		rate := max(plan.Bitrate, e.plane.GetStatistics(now).Estimate/2, 1)
		v.keyframeTransitTime = time.Duration(size) * 8 * time.Second / time.Duration(rate)
	}
	v.nextNumber++
	e.payloadSentAt = now
	e.plane.FrameSent(now, plan.FrameHeader, size)
	return true
}

// VideoPacketsReceived passes a transport's arrival report to the estimator.
func (e *Engine) VideoPacketsReceived(now time.Duration, id wire.PathID, arrival transport.VideoArrival) {
	e.now = now
	if e.acceptPayload(id, arrival.Epoch) {
		e.video.packetArrivedAt = now
		e.plane.VideoArrived(now, id, arrival)
	}
}

// FrameReceived reports a complete frame. The driver decodes it only if it returns true.
func (e *Engine) FrameReceived(now time.Duration, id wire.PathID, header wire.FrameHeader) bool {
	v := &e.video
	e.now = now
	if e.config.Role != wire.Role_EXPERT || !e.acceptPayload(id, header.Epoch) || !e.intents.IsVideoEnabled() {
		return false
	}
	late := !v.delay.IsFresh(now, header.CapturedAt)
	if late {
		v.lateFrameAt = now
	}
	if v.keyframeNeeded = v.keyframeNeeded && !header.Keyframe; v.keyframeNeeded {
		return false
	}
	if !late {
		v.timelyFrameAt = now
		if v.undecodedSince == 0 {
			v.undecodedSince = now
		}
	}
	return true
}

// FrameDecoded reports that the decoder produced the picture of a frame that arrived on path id.
func (e *Engine) FrameDecoded(now time.Duration, id wire.PathID, header wire.FrameHeader) {
	v := &e.video
	e.now = now
	if !e.acceptEpoch(header.Epoch) {
		return
	}
	v.undecodedSince = 0
	if !v.delay.IsFresh(now, header.CapturedAt) {
		return
	}
	wasSustained := v.cadence.IsSustained()
	v.cadence.FreshFrameDecoded(now)
	if v.freshPath != id || v.cadence.IsSustained() != wasSustained {
		e.requestHeartbeat()
	}
	v.freshPath, v.freshAt, v.freshMaxOffset = id, now, v.delay.GetMaxOffset()
	e.recovery.monitor.FreshFrameDecoded(now, v.cadence.IsSustained(), 0)
}

// KeyframeNeeded reports a broken chain of frames on path id: an unrepairable
// frame, a decoder error or a picture loss indication.
func (e *Engine) KeyframeNeeded(now time.Duration, id wire.PathID) {
	e.now = now
	if p := e.paths.findOpen(id); p == nil || !p.InUse {
		return
	}
	if e.config.Role == wire.Role_FIELD {
		e.keyframeRequested(0)
	} else if v := &e.video; !v.keyframeNeeded && (v.freshPath == 0 || v.freshPath == id) {
		v.keyframeNeeded = true
		e.requestHeartbeat()
	}
}

// keyframeRequested handles a request that was delayed by delay on its way.
func (e *Engine) keyframeRequested(delay time.Duration) {
	roundTrip := e.getRoundTrip()
	if p := e.paths.sending; p != nil {
		roundTrip = max(roundTrip+delay, p.RoundTrip)
	}
	if e.now-e.video.keyframeSentAt >= roundTrip+max(keyframeMargin, e.video.keyframeTransitTime) {
		e.video.keyframeDue = true
	}
}

func (e *Engine) buildHeartbeat() *wire.Heartbeat {
	v := &e.video
	heartbeat := &wire.Heartbeat{Intent: e.intents.GetUncommitted()}
	if e.config.Role == wire.Role_FIELD {
		heartbeat.CaptureStalled, heartbeat.FrameRate = e.isCaptureStalled(), uint32(v.frameRate)
		return heartbeat
	}
	// The monotonic clock stops while the machine sleeps, and the frame ages nevertheless.
	age := e.now - v.freshAt + max(v.freshMaxOffset-v.delay.GetMaxOffset(), 0)
	heartbeat.FreshPath, heartbeat.FreshAgeMs = uint32(v.freshPath), uint32(min(age, time.Hour).Milliseconds())
	videoTimeout := health.VideoTimeout + e.recovery.monitor.FrameGapAllowance
	heartbeat.VideoSustained = v.cadence.IsSustained() && age < videoTimeout
	// While late frames still decode, a keyframe would only lengthen the queue.
	silent := e.now-max(v.freshAt, v.lateFrameAt) >= videoTimeout
	heartbeat.KeyframeNeeded = e.intents.IsVideoEnabled() && (v.keyframeNeeded || silent)
	return heartbeat
}

// videoReported handles a heartbeat that was delayed by delay on its way.
func (e *Engine) videoReported(heartbeat *wire.Heartbeat, delay time.Duration) {
	v := &e.video
	if e.config.Role == wire.Role_EXPERT {
		e.setFrameRate(int(heartbeat.FrameRate))
		if heartbeat.CaptureStalled {
			v.captureStallReportedAt = e.now
		}
		return
	}
	if heartbeat.FreshPath != 0 {
		v.freshPath = wire.PathID(heartbeat.FreshPath)
		v.freshAt = e.now - delay - time.Duration(heartbeat.FreshAgeMs)*time.Millisecond
		e.recovery.monitor.FreshFrameDecoded(v.freshAt, heartbeat.VideoSustained, 2*heartbeatInterval)
	}
	if heartbeat.KeyframeNeeded {
		e.keyframeRequested(delay)
	}
}

func (e *Engine) isCaptureStalled() bool {
	v := &e.video
	if e.config.Role == wire.Role_FIELD {
		return e.now-v.capturedAt >= captureTimeout+e.recovery.monitor.FrameGapAllowance
	}
	return v.captureStallReportedAt > 0 && e.now-v.captureStallReportedAt < captureTimeout
}

// explainVideoStall attributes a video stall to the camera or the decoder if the network is not the cause.
func (e *Engine) explainVideoStall() wire.Reason {
	v := &e.video
	// A failing decoder receives only keyframes, at the rate of keyframe requests.
	arriving := e.now-v.timelyFrameAt < 2*(e.getRoundTrip()+keyframeMargin)+health.VideoTimeout
	switch {
	case e.isCaptureStalled():
		return wire.Reason_CAPTURE_STALLED
	case v.undecodedSince > 0 && e.now-v.undecodedSince >= decodeTimeout && arriving:
		return wire.Reason_DECODER_STALLED
	default:
		return wire.Reason_VIDEO_STALLED
	}
}
