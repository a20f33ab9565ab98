package mobile

import (
	"bytes"
	"fmt"
	"time"

	"github.com/galewright/galewright/client"
)

var clockOrigin = time.Now()

// ReadClockUs returns the time, in microseconds, on the monotonic clock of all capture times that the application passes.
func ReadClockUs() int64 { return time.Since(clockOrigin).Microseconds() }

func convertTime(timeUs int64) time.Time {
	return clockOrigin.Add(time.Duration(timeUs) * time.Microsecond)
}

// ComputeFingerprint hashes the pixels of a picture, or of a scaled copy. The result is not 0.
func ComputeFingerprint(pixels []byte) int64 { return int64(client.ComputeFingerprint(pixels)) }

// FramePlan tells the encoder the bitrate of one frame, and whether it must be a keyframe.
type FramePlan struct {
	Bitrate  int64
	Keyframe bool
	plan     client.FramePlan
}

func convertPlan(plan client.FramePlan, shouldEncode bool) *FramePlan {
	if !shouldEncode {
		return nil
	}
	return &FramePlan{Bitrate: int64(plan.Bitrate), Keyframe: plan.Keyframe, plan: plan}
}

// PlanCapturedFrame must be called for every picture. It returns nil if the picture must be dropped before
// encoding. A fingerprint of 0 leaves the capture unverified.
func (s *Session) PlanCapturedFrame(capturedAtUs, fingerprint int64) *FramePlan {
	return convertPlan(s.session.PlanCapturedFrame(client.Capture{Time: convertTime(capturedAtUs), Fingerprint: uint64(fingerprint)}))
}

// PlanThumbnail may follow every PlanCapturedFrame. Unless it returns nil, encode the same picture
// at about 160 by 90 pixels with a second encoder.
func (s *Session) PlanThumbnail() *FramePlan { return convertPlan(s.session.PlanThumbnail()) }

// PlanRecordingFrame may follow every PlanCapturedFrame. Unless it returns nil, encode the same picture
// at its full size with an encoder that does nothing else.
func (s *Session) PlanRecordingFrame() *FramePlan { return convertPlan(s.session.PlanRecordingFrame()) }

// SendFrame sends a copy of the frame that was encoded for plan. It returns false if the frame cannot be used.
func (s *Session) SendFrame(plan *FramePlan, payload []byte, keyframe bool) bool {
	// The bindings lend payload only until the call returns.
	return plan != nil && s.session.SendFrame(plan.plan, client.EncodedFrame{Payload: bytes.Clone(payload), Keyframe: keyframe})
}

// SendAudio sends a copy of one Opus packet, whose first sample was captured at capturedAtUs.
func (s *Session) SendAudio(packet []byte, capturedAtUs int64) {
	s.session.SendCapturedAudio(packet, convertTime(capturedAtUs))
}

// ReportPlayout states how much audio waits in the player, and how much that has dropped since the last call.
func (s *Session) ReportPlayout(backlogMs, droppedMs int64) {
	s.session.ReportPlayout(time.Duration(backlogMs)*time.Millisecond, time.Duration(droppedMs)*time.Millisecond)
}

// Frame describes one received video frame.
type Frame struct {
	// Codec is "vp8" or "h264".
	Codec string
	// CapturedAtUs is on the sender's clock.
	CapturedAtUs int64
	Keyframe     bool
	// Hidden means that later frames need this one, but that a better or newer picture has been shown.
	Hidden bool
}

// Decoder decodes video. Its calls do not overlap.
type Decoder interface {
	// Decode returns once it has produced the picture, because only that counts as health. After an error, the next frame is a keyframe.
	Decode(frame *Frame, payload []byte) error
	// Reset discards all state. The next frame is a keyframe.
	Reset()
}

type decoderAdapter struct{ Decoder }

func adaptDecoder(decoder Decoder) client.Decoder {
	if decoder == nil {
		return nil
	}
	return decoderAdapter{decoder}
}

func (d decoderAdapter) Decode(frame client.Frame) error {
	if int(frame.Codec) >= len(codecNames) {
		return fmt.Errorf("the frame has the unknown codec %d", frame.Codec)
	}
	return d.Decoder.Decode(&Frame{
		Codec: codecNames[frame.Codec], CapturedAtUs: frame.CapturedAt.Microseconds(), Keyframe: frame.Keyframe, Hidden: frame.Hidden,
	}, frame.Payload)
}
