package video

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// keyframeRetryTimeout spans two keyframe requests over a satellite. A failing decoder receives only keyframes.
const keyframeRetryTimeout = 3 * time.Second

// slowLinkTimeout is the longest gap between frames that a slow link explains: one small keyframe at 24 kbit/s.
const slowLinkTimeout = 6 * time.Second

// ageTolerance covers the drift allowance of an age's bound, and the resolution of a browser's clock.
const ageTolerance = 5 * time.Millisecond

// Sink watches the expert's decoder and the age of its frames.
type Sink struct {
	cadence health.Cadence
	decoded intervalMeter
	// age is the greatest possible age of the newest frame when it was decoded.
	age time.Duration
	// shownAt is the time of the newest new picture, fresh or late. The picture stands still timeout after it.
	shownAt, timeout time.Duration
	// fresh is the newest fresh frame under this epoch, which was captured at freshCapturedAt.
	fresh           health.FrameEvidence
	freshCapturedAt time.Duration
	// undecodedSince is the arrival of the oldest frame since the last decoded one, or 0.
	undecodedSince, receivedAt time.Duration
	isPlayerStalled            bool
	// isPaused is the expert's own choice. resumedAt is when that ended, until the encoding has a keyframe from after it.
	isPaused  bool
	resumedAt [wire.EncodingCount]time.Duration
	selector  Selector
	// encoding is that of the newest decoded picture that was not hidden.
	encoding wire.Encoding
}

// DecodedFrame is a frame whose picture the decoder has produced.
type DecodedFrame struct {
	Path wire.PathID
	wire.FrameHeader
	// Age is an upper bound, or clock.Never.
	Age time.Duration
}

// SetPaused states whether the expert's own choice forbids video at now.
func (s *Sink) SetPaused(now time.Duration, isPaused bool) {
	if s.isPaused && !isPaused {
		s.resumedAt = [...]time.Duration{now, now}
	}
	s.isPaused = isPaused
}

// AdmitFrame returns false for a frame that may have been captured before the expert's resume, by a field peer that
// had not learned of the pause. age exceeds the true age by no more than the resume takes to reach that peer,
// so the frames that answer the resume are admitted.
// It completes the header of an admitted frame, which must go to the decoder.
func (s *Sink) AdmitFrame(now, age time.Duration, frame *wire.FrameHeader) bool {
	resumedAt := &s.resumedAt[frame.Encoding]
	if *resumedAt != 0 && (!frame.Keyframe || age > now-*resumedAt+ageTolerance) {
		return false
	}
	if *resumedAt = 0; frame.Encoding == wire.EncodingMain {
		s.RecordReceivedFrame(now)
	}
	s.selector.SelectFrame(now, age, frame)
	return true
}

// RecordReceivedFrame records a frame that goes to the main decoder.
func (s *Sink) RecordReceivedFrame(now time.Duration) {
	if s.undecodedSince == 0 || now-s.receivedAt >= keyframeRetryTimeout {
		s.undecodedSince = now
	}
	s.receivedAt = now
}

// RecordDecodedFrame records frame, and returns false unless it is evidence of health.
func (s *Sink) RecordDecodedFrame(now time.Duration, frame DecodedFrame, sender *Remote) (health.FrameEvidence, bool) {
	if frame.Encoding == wire.EncodingMain {
		s.undecodedSince = 0
	}
	if frame.Hidden {
		return health.FrameEvidence{}, false
	}
	s.age, s.encoding = frame.Age, frame.Encoding
	s.decoded.addFrame(now)
	timeout, isNew := s.JudgePicture(frame.FrameHeader, sender)
	if !isNew {
		return health.FrameEvidence{}, false
	}
	s.shownAt, s.timeout = now, timeout
	if frame.Age > health.MaxFrameAge {
		return health.FrameEvidence{}, false
	}
	s.cadence.RecordFreshFrame(now, sender.frameInterval)
	s.freshCapturedAt = frame.CapturedAt
	s.fresh = health.FrameEvidence{Path: frame.Path, At: now, Timeout: s.timeout, Sustained: s.cadence.IsSustained()}
	return s.fresh, true
}

// SetPlayerStalled states whether decoded pictures fail to reach the screen.
func (s *Sink) SetPlayerStalled(isStalled bool) { s.isPlayerStalled = isStalled }

// JudgePicture reports whether a decoded frame shows a new picture, and returns the gap after it that is a freeze.
func (s *Sink) JudgePicture(header wire.FrameHeader, sender *Remote) (timeout time.Duration, isNew bool) {
	return health.GetVideoTimeout(sender.frameInterval), !header.Repeated && !header.Hidden && !s.isPlayerStalled
}

// ShowsThumbnail reports whether the newest picture is a thumbnail.
func (s *Sink) ShowsThumbnail() bool { return s.encoding == wire.EncodingThumbnail }

// GetEvidence returns the newest fresh frame under this epoch, or the zero value.
func (s *Sink) GetEvidence() health.FrameEvidence { return s.fresh }

// DiscardEvidence forgets the newest fresh frame and the frames that wait for the decoder,
// at a new epoch or a pause.
func (s *Sink) DiscardEvidence() { s.fresh, s.undecodedSince = health.FrameEvidence{}, 0 }

// GetFrameAge returns the greatest possible age of the newest frame when it was decoded; 0 if unknown.
func (s *Sink) GetFrameAge() time.Duration {
	if s.age == clock.Never {
		return 0
	}
	return s.age
}

// GetFrameRate returns the frames decoded per second.
func (s *Sink) GetFrameRate(now time.Duration) float64 { return s.decoded.getRate(now) }

// FindFault returns DECODER_STALLED, PLAYER_STALLED, VIDEO_LATE or NO_REASON.
func (s *Sink) FindFault(now time.Duration) wire.Reason {
	isUndecoded := s.undecodedSince > 0 && s.receivedAt-s.undecodedSince >= faultReportMargin
	switch {
	case isUndecoded && now-s.receivedAt < keyframeRetryTimeout:
		return wire.Reason_DECODER_STALLED
	case s.isPlayerStalled && !s.decoded.isInterrupted(now):
		return wire.Reason_PLAYER_STALLED
	case s.age > health.MaxFrameAge && now-s.shownAt < s.timeout:
		return wire.Reason_VIDEO_LATE
	default:
		return wire.Reason_NO_REASON
	}
}

// IsReceiving reports whether frames arrive, however late, at least as often as moving video needs.
// A thumbnail counts only once it is shown, because FindFault does not report the failure of its decoder.
func (s *Sink) IsReceiving(now time.Duration) bool {
	receivedAt := max(s.receivedAt, s.shownAt)
	return receivedAt > 0 && now-receivedAt < health.VideoTimeout
}

// IsStarved reports whether frames have stopped for longer than any slow link explains.
func (s *Sink) IsStarved(now time.Duration) bool { return now-s.receivedAt >= slowLinkTimeout }

// FillHeartbeat sets the expert's fields of heartbeat.
func (s *Sink) FillHeartbeat(now time.Duration, heartbeat *wire.Heartbeat) {
	heartbeat.ShowsThumbnail = s.ShowsThumbnail()
	heartbeat.FreshPath = uint32(s.fresh.Path)
	heartbeat.FreshCapturedAtMs = uint64(s.freshCapturedAt.Milliseconds())
	heartbeat.VideoSustained = s.fresh.Sustained && now-s.fresh.At < s.fresh.Timeout
	if s.age > health.MaxFrameAge {
		heartbeat.FrameAgeMs = uint32(s.GetFrameAge().Milliseconds())
	}
}
