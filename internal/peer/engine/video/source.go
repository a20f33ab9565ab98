// Package video judges the two ends of the video: the field peer's camera and
// encoder, and the expert's decoder. The data plane carries the frames between them.
package video

import (
	"hash/maphash"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/wire"
)

// faultLead is how long before a stall its cause is declared, so that the other peer knows the cause in time.
const faultLead = 300 * time.Millisecond

var payloadSeed = maphash.MakeSeed()

// Source watches the field peer's camera and encoder.
type Source struct {
	stillContent bool
	// produced counts the frames that were encoded, and those that the engine chose to skip.
	produced, sent intervalMeter
	nextNumber     uint32
	// payloads stands in for pictures if the application gives no fingerprints.
	pictures, payloads repetition
}

// repetition measures for how long one value has been repeated.
type repetition struct {
	value           uint64
	firstAt, lastAt time.Duration
}

func (r *repetition) addValue(now time.Duration, value uint64) {
	if value != r.value {
		r.value, r.firstAt = value, now
	}
	r.lastAt = now
}

// NewSource returns a Source that assumes frameRate until it has measured the real one.
func NewSource(frameRate int) *Source { return &Source{produced: newIntervalMeter(frameRate)} }

// SetStillContent states whether a repeated picture is intended.
func (s *Source) SetStillContent(still bool) {
	if still != s.stillContent {
		s.stillContent, s.pictures, s.payloads = still, repetition{}, repetition{}
	}
}

// FrameCaptured records the fingerprint of a picture; 0 if it is unknown.
func (s *Source) FrameCaptured(now time.Duration, fingerprint uint64) {
	s.pictures.addValue(now, fingerprint)
}

// FrameSkipped records a captured frame that the engine did not ask to encode.
func (s *Source) FrameSkipped(now time.Duration) { s.produced.addFrame(now) }

// FrameEncoded records an encoder's output.
func (s *Source) FrameEncoded(now time.Duration, payload []byte) {
	s.produced.addFrame(now)
	if s.pictures.value == 0 && len(payload) > 0 {
		s.payloads.addValue(now, maphash.Bytes(payloadSeed, payload))
	}
}

// GetNextNumber returns the number of the next frame that is sent.
func (s *Source) GetNextNumber() uint32 { return s.nextNumber }

// FrameSent uses up the next number.
func (s *Source) FrameSent(now time.Duration) {
	s.nextNumber++
	s.sent.addFrame(now)
}

// GetFrameInterval returns the mean time between produced frames.
func (s *Source) GetFrameInterval() time.Duration { return s.produced.interval }

// GetFrameRate returns the frames sent per second.
func (s *Source) GetFrameRate(now time.Duration) float64 { return s.sent.getRate(now) }

// FindFault returns CAPTURE_STALLED, CAPTURE_FROZEN or NO_REASON.
func (s *Source) FindFault(now time.Duration) wire.Reason {
	timeout := health.GetVideoTimeout(s.produced.interval) - faultLead
	repeated := s.pictures
	if repeated.value == 0 {
		repeated = s.payloads
	}
	switch {
	case now-s.produced.lastAt >= timeout:
		return wire.Reason_CAPTURE_STALLED
	case repeated.lastAt-repeated.firstAt >= timeout && !s.stillContent:
		return wire.Reason_CAPTURE_FROZEN
	default:
		return wire.Reason_NO_REASON
	}
}
