package track

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

// Receive is a track that the other peer publishes.
type Receive struct {
	state
	sink  video.Sink
	plane *dataplane.ReceiveTrack
	// decodesThumbnail is Subscription.DecodesThumbnail.
	decodesThumbnail bool
}

// admitFrame completes the header of frame, and reports whether it must go to the decoder.
func (t *Receive) admitFrame(now time.Duration, frame *wire.FrameHeader) bool {
	frame.Track = t.ID
	return t.isSubscribed && frame.Number >= t.firstFrameNumber && t.set.session.IsVideoEnabled() &&
		t.sink.AdmitFrame(now, t.set.session.GetControl().PeekAge(now, frame.CapturedAt), frame)
}

// JudgePicture reports whether a decoded frame shows a new picture, and returns the gap after it that is a freeze.
func (t *Receive) JudgePicture(header wire.FrameHeader) (timeout time.Duration, isNew bool) {
	return t.sink.JudgePicture(header, &t.remote)
}

// HandleDecodedFrame takes a decoded frame of the current epoch, and returns false unless it is evidence of health.
func (t *Receive) HandleDecodedFrame(now time.Duration, path wire.PathID, header wire.FrameHeader) (health.FrameEvidence, bool) {
	exchange, previous := t.set.session.GetControl(), t.sink.GetEvidence()
	frame := video.DecodedFrame{Path: path, FrameHeader: header, Age: exchange.MeasureAge(now, header.CapturedAt)}
	evidence, isFresh := t.sink.RecordDecodedFrame(now, frame, &t.remote)
	if !isFresh {
		return evidence, false
	}
	t.liveness.recordFreshFrame(evidence)
	// A minor track with a few frames a second would otherwise cost a heartbeat for each.
	if now-previous.At > control.HeartbeatInterval && t == t.set.mainReceive || evidence.Sustained != previous.Sustained {
		exchange.RequestHeartbeat()
	}
	return evidence, true
}

// HandleDecodeFailure reports that the decoder of encoding needs a keyframe.
func (t *Receive) HandleDecodeFailure(encoding wire.Encoding) { t.plane.RequireKeyframe(encoding) }

// findLocalFault returns what is wrong at this end of the track, or NO_REASON.
func (t *Receive) findLocalFault(now time.Duration) (fault wire.Reason) {
	if t.set.session.IsVideoEnabled() {
		fault = t.sink.FindFault(now)
	}
	if t.set.isSFU && fault == wire.Reason_PLAYER_STALLED {
		return wire.Reason_VIEWERS_STALLED
	}
	return cmp.Or(t.leg.input.Source.Fault, fault)
}

// FindFault implements Track.
func (t *Receive) FindFault(now time.Duration) wire.Reason {
	fault := t.remote.ExplainVideo(now, t.findLocalFault(now))
	// To the sender, a path that drops all video looks like a slow link. Another path may cure it.
	if fault == wire.Reason_LOW_BANDWIDTH && t.sink.IsStarved(now) {
		return wire.Reason_NO_REASON
	}
	return fault
}

// DescribeCamera implements Track.
func (t *Receive) DescribeCamera(now time.Duration, _ wire.Reason) string {
	return t.remote.GetCameraDetail(now)
}

// GetFrameAge implements Track.
func (t *Receive) GetFrameAge() time.Duration { return t.sink.GetFrameAge() }

// GetFrameRate implements Track.
func (t *Receive) GetFrameRate(now time.Duration) float64 { return t.sink.GetFrameRate(now) }

// IsCaptureUnverified implements Track.
func (t *Receive) IsCaptureUnverified() bool { return t.remote.IsCaptureUnverified() }

// IsInBackground implements Track.
func (t *Receive) IsInBackground(time.Duration) bool { return t.remote.IsInBackground() }

// ShowsThumbnail implements Track.
func (t *Receive) ShowsThumbnail() bool { return t.sink.ShowsThumbnail() || t.remote.ShowsThumbnail() }

// fillHeartbeat sets the viewer's fields of heartbeat.
func (t *Receive) fillHeartbeat(now time.Duration, heartbeat *wire.Heartbeat) {
	heartbeat.VideoFault = t.findLocalFault(now)
	if t.sink.FillHeartbeat(now, heartbeat); t.set.isSFU {
		t.limitEvidenceToViewers(now, heartbeat)
	}
}

// setSubscription starts the track again with a keyframe, because the decoder may be another one.
func (t *Receive) setSubscription(now time.Duration, subscription Subscription, isSubscribed bool) {
	t.isSubscribed, t.decodesThumbnail, t.sink = isSubscribed, subscription.DecodesThumbnail, video.Sink{}
	t.sink.SetPlayerStalled(subscription.isPlayerStalled)
	t.set.localPause.applyTo(t.sink.SetPaused)
	t.plane.RequireKeyframe(wire.EncodingMain)
	t.plane.RequireKeyframe(wire.EncodingThumbnail)
	t.liveness = liveness{}
	t.updateExpectation(now)
}
