package client

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/wire"
)

// Bitrate is a rate in bits per second.
type Bitrate int64

// Codec is the encoding of video frames.
type Codec uint8

// The supported codecs.
const (
	CodecVP8 = Codec(wire.CodecVP8)
	// CodecH264 frames are access units in Annex B format, without B-frames. A keyframe has SPS, PPS and IDR units.
	CodecH264 = Codec(wire.CodecH264)
)

// VideoConfig describes the field peer's video. Zero values select the defaults.
type VideoConfig struct {
	// Disabled makes an instance without a camera or display.
	Disabled bool
	// Codec defaults to VP8. An expert reads it from each Frame.
	Codec Codec
	// FrameRate is the camera's, in frames per second. The default is 15.
	FrameRate int
	// MinBitrate and MaxBitrate default to 250 kbit/s and 1.5 Mbit/s. During an outage of a satellite link,
	// keyframes are planned below MinBitrate. An encoder that cannot make them so small only has fewer of them sent.
	MinBitrate, MaxBitrate Bitrate
	// StillContent declares that pictures may repeat, as on a shared screen.
	// Otherwise a repeated picture is reported as ReasonCaptureFrozen.
	StillContent bool
	// PreferSharpness makes a slow link lower the frame rate before the size of each frame.
	PreferSharpness bool
}

// FrameHeader identifies one encoded video frame.
type FrameHeader struct {
	Epoch Epoch
	// Number rises by 1 with each frame that an instance sends.
	Number uint32
	// CapturedAt is on the sender's monotonic clock.
	CapturedAt time.Duration
	Keyframe   bool
	Codec      Codec
}

// Frame is one received video frame.
type Frame struct {
	FrameHeader
	Payload []byte
}

// Decoder decodes the video of an expert. Calls do not overlap. A decoder that
// fails or blocks stalls the session, because only decoded frames count as health.
// Session.Close discards queued frames, but does not wait for the call in progress.
type Decoder interface {
	// Decode returns nil once it has produced the frame's picture. After an error, the next frame is a keyframe.
	Decode(frame Frame) error
	// Reset discards all state. The next frame is a keyframe.
	Reset()
}

// Capture describes one picture before it is encoded.
type Capture struct {
	// Time is when the camera took the picture, before any queue. It is required, because it decides whether the
	// picture is fresh and whether it belongs to a pause. Derive it from time.Now, so that it has a monotonic reading.
	Time time.Time
	// Fingerprint is the result of ComputeFingerprint, and reveals a camera that repeats one
	// picture. If it is 0, encoded frames are compared, which may differ for equal pictures.
	Fingerprint uint64
}

// ComputeFingerprint hashes the pixels of a picture. The result is not 0.
func ComputeFingerprint(pixels []byte) uint64 { return xxhash.Sum64(pixels) | 1 }

// FramePlan tells the encoder the bitrate of a frame and whether it must be a keyframe.
type FramePlan struct {
	FrameHeader
	Bitrate Bitrate
}

// EncodedFrame is an encoder's output for one FramePlan.
type EncodedFrame struct {
	// Payload is a frame of VideoConfig.Codec, of at most 2 MiB. The session keeps it.
	Payload  []byte
	Keyframe bool
}

// PlanCapturedFrame must be called by a field peer for every captured picture. It returns
// false if the picture must be dropped before encoding. Several plans may be outstanding.
// A picture that was taken while video was paused is always dropped.
func (s *Session) PlanCapturedFrame(capture Capture) (FramePlan, bool) {
	if capture.Time.IsZero() {
		s.driver.RefuseFrame("Capture.Time is zero, expected the time at which the camera took the picture")
		return FramePlan{}, false
	}
	plan, encode := s.driver.PlanFrame(native.Capture{Time: capture.Time, Fingerprint: capture.Fingerprint})
	return FramePlan{FrameHeader: exportFrameHeader(plan.FrameHeader), Bitrate: Bitrate(plan.Bitrate)}, encode
}

// SendFrame sends the frame encoded for plan. Call it in the order of the plans. It returns
// false if the frame cannot be used; the next plan then asks for a keyframe. If the frame is
// too large or not in the configured codec, Status.Detail and Config.Logger say so.
func (s *Session) SendFrame(plan FramePlan, encoded EncodedFrame) (sent bool) {
	return s.driver.SendFrame(wire.Frame{Payload: encoded.Payload, FrameHeader: wire.FrameHeader{
		Epoch: wire.Epoch(plan.Epoch), Number: plan.Number, CapturedAt: plan.CapturedAt, Keyframe: encoded.Keyframe,
	}})
}

// SetStillContent replaces VideoConfig.StillContent.
func (s *Session) SetStillContent(still bool) { s.driver.SetStillContent(still) }

func exportFrameHeader(header wire.FrameHeader) FrameHeader {
	return FrameHeader{
		Epoch: Epoch(header.Epoch), Number: header.Number, CapturedAt: header.CapturedAt,
		Keyframe: header.Keyframe, Codec: Codec(header.Codec),
	}
}

type importedDecoder struct{ Decoder }

func (d importedDecoder) Decode(frame wire.Frame) error {
	return d.Decoder.Decode(Frame{FrameHeader: exportFrameHeader(frame.FrameHeader), Payload: frame.Payload})
}
