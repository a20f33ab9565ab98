// Package track holds the video of one peer: the tracks that it sends, those that it receives, and the choice of the main picture.
// Every track is judged by the same rules as the field peer's camera. The session's health is that of the main one.
package track

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

// startTimeout is how long a track without a known fault may take to move: a subscription, a keyframe and half a second of
// frames over a satellite.
const startTimeout = 4 * time.Second

// Session is what the tracks need of their engine.
type Session interface {
	GetEpoch() wire.Epoch
	// IsAdmitted reports whether this instance may use paths, and IsReceiving whether the other peer's packets arrive.
	IsAdmitted() bool
	IsReceiving() bool
	// IsVideoEnabled reports whether both users' choices allow video.
	IsVideoEnabled() bool
	GetDelivery() *dataplane.Delivery
	GetControl() *control.Exchange
}

// Description is what both peers know of a track. It is the zero value for wire.CameraTrack.
type Description struct {
	ID       wire.TrackID
	Label    string
	IsScreen bool
	// Publisher is the ID of the participant whose track an SFU forwards, or "".
	Publisher string
}

// Track is a Send or a Receive.
type Track interface {
	// FindFault returns what is wrong at either end of the track, or NO_REASON.
	FindFault(now time.Duration) wire.Reason
	// DescribeCamera returns what the publisher knows of the camera's part in a status with reason, or "".
	DescribeCamera(now time.Duration, reason wire.Reason) string
	// GetFrameAge returns the greatest possible age of the viewer's newest frame when it was decoded; 0 if unknown.
	GetFrameAge() time.Duration
	// GetFrameRate returns the frames sent or decoded per second.
	GetFrameRate(now time.Duration) float64
	// IsCaptureUnverified reports whether the camera may hang unnoticed.
	IsCaptureUnverified() bool
	// IsInBackground reports whether the publisher's application being in the background would explain missing pictures.
	IsInBackground(now time.Duration) bool
	// ShowsThumbnail reports whether the viewer's newest picture is a thumbnail.
	ShowsThumbnail() bool
	// GetDeviceEnd and SetOtherEnd are for an SFU.
	GetDeviceEnd(now time.Duration) Ends
	SetOtherEnd(input Ends) (isDue bool)
	getState() *state
}

// state is what Send and Receive have in common.
type state struct {
	Description
	set   *Set
	index wire.TrackIndex
	// firstFrameNumber exceeds the frame numbers of every earlier track with the same index.
	firstFrameNumber uint32
	// isSubscribed is true while the viewer has a decoder for the track.
	isSubscribed bool
	// remote is what the other peer says about its end of the track.
	remote   video.Remote
	liveness liveness
	// evidence is, at the publisher, the viewer's newest report of a fresh frame.
	evidence health.FrameEvidence
	// publishedCode is the track's status in the newest result of Set.TakeStatuses.
	publishedCode wire.Status
	// leg is used only at an SFU.
	leg legState
}

func (s *state) getState() *state { return s }

func (s *state) isCamera() bool { return s.index == 0 }

// isNamedBy reports whether listed is about this track, and not about another with the same index.
func (s *state) isNamedBy(listed *wire.TrackState) bool {
	return listed.GetIndex() == uint32(s.index) && listed.GetFirstFrameNumber() == s.firstFrameNumber
}

func (s *state) updateExpectation(now time.Duration) {
	s.liveness.setExpected(now, s.isSubscribed && !s.set.choices.IsStopped && !s.set.choices.IsIdle)
}

// liveness turns the fresh frames of one track into its status.
type liveness struct {
	isExpected bool
	// The newest fresh frame counts until stallsAt. isSustained is true if the video was moving at that frame.
	stallsAt    time.Duration
	isSustained bool
	// expectedAt is when isExpected last became true, and movedAt the time of the newest sustained frame since, or 0.
	expectedAt, movedAt time.Duration
}

func (l *liveness) setExpected(now time.Duration, isExpected bool) {
	if isExpected != l.isExpected {
		*l = liveness{isExpected: isExpected, expectedAt: now, stallsAt: l.stallsAt}
	}
}

func (l *liveness) recordFreshFrame(frame health.FrameEvidence) {
	l.stallsAt = max(l.stallsAt, frame.At+frame.Timeout)
	if l.isSustained = frame.Sustained; frame.Sustained {
		l.movedAt = max(l.movedAt, frame.At)
	}
}

func (l *liveness) getCode(now time.Duration) wire.Status {
	switch {
	case !l.isExpected:
		return wire.Status_PAUSED
	case l.isSustained && now < l.stallsAt:
		return wire.Status_HEALTHY
	case now-max(l.movedAt, l.expectedAt) >= recovery.DegradedTimeout:
		return wire.Status_DEGRADED
	case l.movedAt == 0 && now-l.expectedAt < startTimeout:
		return wire.Status_CONNECTING
	default:
		return wire.Status_RECOVERING
	}
}

// judgeTrack returns the status of judged alone.
func judgeTrack(now time.Duration, judged Track) (wire.Status, wire.Reason) {
	s := judged.getState()
	switch code := s.liveness.getCode(now); {
	case code == wire.Status_PAUSED && s.set.choices.IsPaused:
		return code, wire.Reason_USER_PAUSED
	case code == wire.Status_PAUSED:
		return code, wire.Reason_VIDEO_DISABLED
	case code == wire.Status_CONNECTING:
		return code, cmp.Or(judged.FindFault(now), wire.Reason_JOINING)
	case code != wire.Status_HEALTHY:
		return code, cmp.Or(judged.FindFault(now), wire.Reason_VIDEO_STALLED)
	case judged.FindFault(now) == wire.Reason_LOW_BANDWIDTH:
		return code, wire.Reason_LOW_BANDWIDTH
	default:
		return code, wire.Reason_FRESH_EVIDENCE
	}
}
