package track

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// At an SFU, a Send has no camera and a Receive has no screen. Each tells its device
// what is true at the call's other legs, so that the device judges the track from the camera to the screen.

const (
	// unknownAge dates a frame whose age has no bound yet, so that no viewer counts it as fresh.
	unknownAge = 2 * health.MaxFrameAge
	// viewerTimeout is how long frames may arrive without any viewer's evidence before they prove nothing.
	// It ends before the publisher's own timeout, so that the attempt which the publisher then begins stays open.
	viewerTimeout = 1500 * time.Millisecond
)

// VideoSource is what a sender of video says about it.
type VideoSource struct {
	Fault               wire.Reason
	Detail              string
	FrameInterval       time.Duration
	IsCaptureUnverified bool
	IsInBackground      bool
}

// Ends describes the two ends of a track that passes an SFU.
type Ends struct {
	// Source describes the video that goes to a viewer, or the lack of viewers at the publisher.
	Source VideoSource
	// ViewedAt is the newest capture time that a viewer has reported fresh, and IsViewingSustained whether a viewer's video moves.
	ViewedAt           time.Duration
	IsViewingSustained bool
}

type legState struct {
	// input is what the other legs mean for this one.
	input Ends
	// The publisher's frames have arrived without a stall from flowingSince until receivedAt.
	flowingSince, receivedAt time.Duration
	// sendsThumbnail is true if the newest frame for the viewer was one.
	sendsThumbnail bool
	// isPrioritized is true if a viewer has the publisher's track as the main picture.
	isPrioritized bool
}

// MarkSFU makes the set an SFU's end of its session.
func (s *Set) MarkSFU() { s.isSFU = true }

// GetDeviceEnd returns what the device says of its own end of the track.
func (s *state) GetDeviceEnd(now time.Duration) Ends {
	evidence := s.evidence
	return Ends{
		Source: VideoSource{
			Fault: s.remote.ExplainVideo(now, wire.Reason_NO_REASON), Detail: s.remote.GetCameraDetail(now),
			FrameInterval: s.remote.GetFrameInterval(), IsCaptureUnverified: s.remote.IsCaptureUnverified(),
			IsInBackground: s.remote.IsInBackground(),
		},
		ViewedAt: evidence.At, IsViewingSustained: evidence.Sustained && now-evidence.At < evidence.Timeout,
	}
}

// SetOtherEnd replaces what the other legs say of the track, and reports whether a heartbeat has become due.
func (s *state) SetOtherEnd(input Ends) (isDue bool) {
	// The publisher's status waits for the first evidence of a viewer, and a viewer's for the cause of a stall.
	previous := s.leg.input
	isDue = input.Source.Fault != previous.Source.Fault || input.ViewedAt-previous.ViewedAt > health.VideoTimeout ||
		input.IsViewingSustained != previous.IsViewingSustained
	if s.leg.input = input; isDue {
		s.set.session.GetControl().RequestHeartbeat()
	}
	return isDue
}

// IsSubscribed reports whether the viewer has a decoder for the track.
func (s *state) IsSubscribed() bool { return s.isSubscribed }

// AcceptFrame takes the header of each frame of the publisher. It returns the earliest time, on
// the local clock, at which the frame can have been captured, so that the legs' age bounds add up.
func (t *Receive) AcceptFrame(now time.Duration, header wire.FrameHeader) (capturedAt time.Duration) {
	leg := &t.leg
	if now-leg.receivedAt >= health.VideoTimeout {
		leg.flowingSince = now
	}
	leg.receivedAt = now
	t.sink.SetPlayerStalled(now-max(leg.input.ViewedAt, leg.flowingSince) >= viewerTimeout)
	if age := t.set.session.GetControl().MeasureAge(now, header.CapturedAt); age != clock.Never {
		return max(now-age, 1)
	}
	return now - unknownAge
}

// RequestKeyframe asks the publisher for a keyframe.
func (t *Receive) RequestKeyframe() { t.plane.RequestKeyframe() }

// limitEvidenceToViewers makes a frame evidence for the publisher only once it has been fresh at a viewer.
func (t *Receive) limitEvidenceToViewers(now time.Duration, heartbeat *wire.Heartbeat) {
	heartbeat.RequiresThumbnail = true
	input, receivedAt := &t.leg.input, time.Duration(heartbeat.FreshCapturedAtMs)*time.Millisecond
	age := t.set.session.GetControl().PeekAge(now, receivedAt)
	viewedAt := receivedAt - max(now-input.ViewedAt-age, 0)
	if input.ViewedAt == 0 || viewedAt <= 0 || age == clock.Never {
		heartbeat.FreshPath, viewedAt = 0, 0
	}
	heartbeat.FreshCapturedAtMs = uint64(viewedAt.Milliseconds())
	heartbeat.VideoSustained = heartbeat.VideoSustained && input.IsViewingSustained
}

// HasVideoRoom reports whether SendFrame may follow.
func (t *Send) HasVideoRoom(now time.Duration) bool {
	return t.canSendPicture(now) && t.forwarder.HasRoom(now, t.plane)
}

// SendFrame sends frame, which AcceptFrame has dated, to the viewer. It returns false if the viewer needs a later keyframe.
// All viewers share the payload, so it must never be modified.
func (t *Send) SendFrame(now time.Duration, frame wire.Frame) bool {
	// Every release can decode one stream whose size changes at a keyframe.
	t.leg.sendsThumbnail, frame.IsPayloadImmutable = frame.Encoding == wire.EncodingThumbnail, true
	return t.canSendPicture(frame.CapturedAt) && t.sendFrame(now, frame)
}

// SetPadding is dataplane.SendTrack.SetPadding.
func (t *Send) SetPadding(size int) { t.plane.SetPadding(size) }

// DivideEstimate is dataplane.SendTrack.DivideEstimate.
func (t *Send) DivideEstimate(now time.Duration, estimate wire.Bitrate) wire.Bitrate {
	return t.plane.DivideEstimate(now, estimate)
}
