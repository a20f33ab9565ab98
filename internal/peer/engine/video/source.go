// Package video judges the two ends of the video: the field peer's camera and
// encoder, and the expert's decoder. The data plane carries the frames between them.
package video

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/wire"
)

// faultReportMargin is how long before a stall its cause is declared, so that the other peer knows the cause in time.
const faultReportMargin = 300 * time.Millisecond

// maxPendingPictureCount covers an encoder that holds 8 s of pictures at 30 a second.
const maxPendingPictureCount = 240

// picture is one distinct image of the camera.
type picture struct {
	// capturedAt is that of its first frame, and changedAt the value of Source.changedAt that identifies it.
	capturedAt, changedAt time.Duration
}

// Source watches the field peer's camera and encoder.
type Source struct {
	stillContent bool
	// produced counts the new pictures that were encoded, and those that the engine chose to skip.
	produced, sent intervalMeter
	// outputAt is when any frame was last encoded or skipped.
	outputAt time.Duration
	// fingerprint is that of the newest picture; 0 if the driver has none.
	fingerprint  uint64
	fingerprints fingerprintHistory
	// changedAt is when the camera first produced the newest picture.
	changedAt time.Duration
	// encoded is the picture of the newest encoded frame. pending holds the later ones, which may be in the encoder.
	encoded picture
	pending []picture
	// producedChangeAt and sentChangeAt are the values of changedAt at the newest produced and sent frames.
	producedChangeAt, sentChangeAt time.Duration
	nextNumber                     uint32
	pause                          pauseFilter
	thumbnail                      thumbnailSource
	// errorText is the driver's explanation of missing frames, and unusableAt the time of the newest frame without its keyframe.
	errorText  string
	unusableAt time.Duration
	detail     detailChannel
	background backgroundState
}

// NewSource returns a Source that assumes frameRate until it has measured the real one.
func NewSource(frameRate int) *Source { return &Source{produced: newIntervalMeter(frameRate)} }

// SetStillContent states whether a repeated picture is intended.
func (s *Source) SetStillContent(still bool) { s.stillContent = still }

// SetCameraLatency states how much older than its capture time a picture can be; 0 for the default.
func (s *Source) SetCameraLatency(latency time.Duration) { s.pause.configuredLatency = latency }

// SetForwarded states whether the camera encodes by itself, which selects the default latency.
func (s *Source) SetForwarded(isForwarded bool) { s.pause.isForwarded = isForwarded }

// SetPaused states whether the users' choices forbid video at now.
func (s *Source) SetPaused(now time.Duration, isPaused bool) { s.pause.setPaused(now, isPaused) }

// IsPermitted reports whether the newest picture, or one with the time capturedAt, was taken after the last pause.
// A camera that repeats one picture took it when it first produced it.
func (s *Source) IsPermitted(capturedAt time.Duration) bool {
	return s.pause.isPermitted(capturedAt) && (s.fingerprint == 0 || s.pause.isPermitted(s.changedAt))
}

// RecordCapture records the fingerprint of a picture; 0 if it is unknown.
func (s *Source) RecordCapture(now, capturedAt time.Duration, fingerprint uint64) {
	isNew := fingerprint != 0 && s.fingerprints.addFingerprint(fingerprint)
	if s.thumbnail.candidateAt = 0; isNew {
		s.thumbnail.candidateAt = capturedAt
	}
	if s.fingerprint = fingerprint; isNew || s.stillContent {
		s.addPicture(now, capturedAt)
	}
}

func (s *Source) addPicture(now, capturedAt time.Duration) {
	// A browser returns capturedAt with the encoded frame in whole microseconds.
	added := picture{capturedAt.Truncate(time.Microsecond), now}
	s.changedAt, s.pending = now, append(s.pending, added)
	s.takePictures(len(s.pending) - maxPendingPictureCount)
}

// takePictures makes the last of the count oldest pending pictures the encoded one.
func (s *Source) takePictures(count int) {
	if count > 0 {
		s.encoded = s.pending[count-1]
		s.pending = slices.Delete(s.pending, 0, count)
	}
}

// RecordSkippedFrame records a captured frame that the engine did not ask to encode.
func (s *Source) RecordSkippedFrame(now time.Duration) {
	s.outputAt = now
	// Without a fingerprint or a payload, nothing shows that the picture is repeated.
	if s.fingerprint == 0 {
		s.produced.addFrame(now)
	} else {
		s.countNewPicture(now)
	}
}

// RecordEncodedFrame records an encoder's output, and reports whether it repeats an earlier picture.
// frame.Repeated is true if the driver has found that in the bitstream. A fingerprint overrides it.
func (s *Source) RecordEncodedFrame(now time.Duration, frame wire.Frame) (isRepeated bool) {
	if s.fingerprint == 0 && !frame.Repeated {
		s.addPicture(now, frame.CapturedAt)
	}
	s.outputAt = now
	s.countNewPicture(now)
	count := len(s.pending)
	for count > 0 && s.pending[count-1].capturedAt > frame.CapturedAt {
		count--
	}
	s.takePictures(count)
	return s.encoded.changedAt == s.sentChangeAt || frame.CapturedAt-s.encoded.capturedAt >= s.getFaultTimeout() ||
		s.repeatsThumbnail(frame.CapturedAt)
}

// GetPictureTime returns when the camera first produced the picture of a frame that is not repeated.
// That precedes capturedAt if the earlier copies of the picture were not sent.
func (s *Source) GetPictureTime(capturedAt time.Duration) time.Duration {
	return min(capturedAt, s.changedAt)
}

func (s *Source) countNewPicture(now time.Duration) {
	if s.changedAt != s.producedChangeAt {
		s.producedChangeAt = s.changedAt
		s.produced.addFrame(now)
	}
}

func (s *Source) getFaultTimeout() time.Duration {
	return health.GetVideoTimeout(s.produced.interval) - faultReportMargin
}

// GetNextNumber returns the number of the next frame that is sent.
func (s *Source) GetNextNumber() uint32 { return s.nextNumber }

// SetNextNumbers makes number that of the next frame of each encoding.
func (s *Source) SetNextNumbers(number uint32) { s.nextNumber, s.thumbnail.nextNumber = number, number }

// GetUnusedNumber returns the lowest number above those of all frames and thumbnails so far.
func (s *Source) GetUnusedNumber() uint32 { return max(s.nextNumber, s.thumbnail.nextNumber) }

// RecordSentFrame uses up the next number.
func (s *Source) RecordSentFrame(now time.Duration) {
	s.sentChangeAt = s.encoded.changedAt
	s.nextNumber++
	s.sent.addFrame(now)
}

// GetFrameInterval returns the mean time between produced frames.
func (s *Source) GetFrameInterval() time.Duration { return s.produced.interval }

// GetFrameRate returns the frames sent per second.
func (s *Source) GetFrameRate(now time.Duration) float64 { return s.sent.getRate(now) }

// FindFault returns CAPTURE_STALLED, CAPTURE_FROZEN or NO_REASON.
func (s *Source) FindFault(now time.Duration) wire.Reason {
	switch timeout := s.getFaultTimeout(); {
	case now-s.outputAt >= timeout || s.pause.getWithheldDuration(now) >= timeout:
		return wire.Reason_CAPTURE_STALLED
	case s.outputAt-s.produced.lastAt >= timeout:
		return wire.Reason_CAPTURE_FROZEN
	default:
		return wire.Reason_NO_REASON
	}
}

// SetError states why the driver has no usable frames, or "" if it has.
func (s *Source) SetError(text string) { s.errorText = text }

// RecordUnusableFrame records a frame that depends on a keyframe which was not used.
func (s *Source) RecordUnusableFrame(now time.Duration) { s.unusableAt = now }

// ExplainStall returns the cause of CAPTURE_STALLED, or "" if it is unknown.
func (s *Source) ExplainStall(now time.Duration) string {
	switch {
	case s.errorText != "":
		return s.errorText
	case s.background.isInBackground:
		return "the app is in the background"
	case s.pause.getWithheldDuration(now) > 0:
		return fmt.Sprintf("pictures are withheld for the camera's latency of %v after a pause", s.pause.getLatency())
	case s.unusableAt > s.outputAt && now-s.unusableAt < health.GetVideoTimeout(health.MaxFrameInterval):
		return "the picture starts at the camera's next keyframe (IDR); set its keyframe interval to 2 s or less"
	default:
		return ""
	}
}

// FillDetail adds text to heartbeat, which is a part of control, if it is due and fits.
func (s *Source) FillDetail(now time.Duration, text string, heartbeat *wire.Heartbeat, control *wire.Control) {
	s.detail.fillControl(now, text, heartbeat, control)
}

// IsUnverified reports whether a camera that hangs or replays old pictures may go unnoticed.
func (s *Source) IsUnverified() bool {
	return !s.stillContent && (s.fingerprint == 0 && s.changedAt != 0 || s.fingerprints.isLooping())
}
