package client

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/galewright/galewright/internal/peer/engine"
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

// VideoConfig describes the field peer's camera, or another track. Zero values select the defaults.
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
	// CameraLatency is the longest time from the camera's sensor to the capture time that the application states, up to
	// 1 minute. Pictures are withheld for that long after a pause. The default is 250 ms, and 500 ms for ForwardFrame.
	CameraLatency time.Duration
}

// FrameHeader identifies one encoded video frame.
type FrameHeader struct {
	Epoch Epoch
	// Number rises by 1 with each frame that an instance sends. Thumbnails have numbers of their own.
	Number uint32
	// CapturedAt is on the sender's monotonic clock.
	CapturedAt time.Duration
	Keyframe   bool
	Codec      Codec
	// Thumbnail is true for the plans of PlanThumbnail and for the frames of Config.ThumbnailDecoder.
	Thumbnail bool
}

// Frame is one received video frame.
type Frame struct {
	FrameHeader
	Payload []byte
	// Hidden is true if later frames need this one, but a better or newer picture has been shown. Decode it, and do not
	// show it. It is always false between two peers without a Config.ThumbnailDecoder.
	Hidden bool
}

// Decoder decodes one track. Calls do not overlap. A decoder that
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
	// picture. If it is 0, only the encoded frames can reveal that, and Status.CaptureUnverified is set.
	Fingerprint uint64
}

// ComputeFingerprint hashes the pixels of a picture. The result is not 0.
func ComputeFingerprint(pixels []byte) uint64 { return xxhash.Sum64(pixels) | 1 }

// FramePlan tells the encoder the bitrate of a frame and whether it must be a keyframe.
type FramePlan struct {
	FrameHeader
	Bitrate Bitrate
	// ForRecording is true for the plans of PlanRecordingFrame.
	ForRecording bool
}

// EncodedFrame is an encoder's output for one FramePlan.
type EncodedFrame struct {
	// Payload is a frame of VideoConfig.Codec, of at most 2 MiB. The session keeps it.
	Payload  []byte
	Keyframe bool
}

// PlanCapturedFrame must be called by a field peer for every captured picture. It returns
// false if the picture must be dropped before encoding. Several plans may be outstanding.
// A picture that may have been taken while video was paused is always dropped; see VideoConfig.CameraLatency.
func (s *Session) PlanCapturedFrame(capture Capture) (FramePlan, bool) {
	return s.GetCamera().PlanCapturedFrame(capture)
}

// PlanCapturedFrame is Session.PlanCapturedFrame for this track. It returns false while nobody subscribes.
func (t *LocalTrack) PlanCapturedFrame(capture Capture) (FramePlan, bool) {
	if capture.Time.IsZero() {
		t.driver.RefuseFrame("Capture.Time is zero, expected the time at which the camera took the picture")
		return FramePlan{}, false
	}
	return exportPlan(t.driver.PlanFrame(native.Capture{Time: capture.Time, Fingerprint: capture.Fingerprint}))
}

// The size to which a picture is scaled for a thumbnail. Another aspect ratio should keep about as many pixels.
const (
	ThumbnailWidth  = 160
	ThumbnailHeight = 90
)

// PlanThumbnail is optional. Call it after every PlanCapturedFrame, whatever that has returned. If it returns true, scale
// the same picture down, encode it with a second encoder, and pass it to SendFrame. It should have under 1,000 bytes, and may have 4,000.
//
// About three thumbnails a second keep the picture moving while the link delivers no frames, also below MinBitrate.
// None is planned without a Capture.Fingerprint, with StillContent or PreferSharpness, or for an expert without a ThumbnailDecoder.
func (s *Session) PlanThumbnail() (FramePlan, bool) { return s.GetCamera().PlanThumbnail() }

// PlanThumbnail is Session.PlanThumbnail for this track.
func (t *LocalTrack) PlanThumbnail() (FramePlan, bool) { return exportPlan(t.driver.PlanThumbnail()) }

func exportPlan(plan engine.FramePlan, encode bool) (FramePlan, bool) {
	return FramePlan{FrameHeader: exportFrameHeader(plan.FrameHeader), Bitrate: Bitrate(plan.Bitrate)}, encode
}

// SendFrame sends the frame encoded for plan. Call it in the order of each encoder's plans. It returns
// false if the frame cannot be used; the next plan then asks for a keyframe. If the frame is
// too large or not in the configured codec, Status.Detail and Config.Logger say so.
func (s *Session) SendFrame(plan FramePlan, encoded EncodedFrame) (sent bool) {
	return s.GetCamera().SendFrame(plan, encoded)
}

// SendFrame is Session.SendFrame for a plan of this track.
func (t *LocalTrack) SendFrame(plan FramePlan, encoded EncodedFrame) (sent bool) {
	header := wire.FrameHeader{
		Epoch: wire.Epoch(plan.Epoch), Number: plan.Number, CapturedAt: plan.CapturedAt, Keyframe: encoded.Keyframe,
	}
	if plan.ForRecording {
		return t.driver.SendRecordingFrame(wire.Frame{Payload: encoded.Payload, FrameHeader: header})
	} else if plan.Thumbnail {
		header.Encoding = wire.EncodingThumbnail
	}
	return t.driver.SendFrame(wire.Frame{Payload: encoded.Payload, FrameHeader: header})
}

// SetStillContent replaces VideoConfig.StillContent.
func (s *Session) SetStillContent(still bool) { s.driver.SetStillContent(still) }

// SetStillContent replaces TrackConfig.Video.StillContent.
func (t *LocalTrack) SetStillContent(still bool) { t.driver.SetStillContent(still) }

func (c VideoConfig) buildDriverConfig() engine.VideoConfig {
	return engine.VideoConfig{
		Disabled: c.Disabled, Codec: wire.Codec(c.Codec), FrameRate: c.FrameRate,
		MinBitrate: wire.Bitrate(c.MinBitrate), MaxBitrate: wire.Bitrate(c.MaxBitrate),
		StillContent: c.StillContent, PreferSharpness: c.PreferSharpness, CameraLatency: c.CameraLatency,
	}
}

func exportFrameHeader(header wire.FrameHeader) FrameHeader {
	return FrameHeader{
		Epoch: Epoch(header.Epoch), Number: header.Number, CapturedAt: header.CapturedAt,
		Keyframe: header.Keyframe, Codec: Codec(header.Codec), Thumbnail: header.Encoding == wire.EncodingThumbnail,
	}
}

type importedDecoder struct{ Decoder }

func importDecoder(decoder Decoder) native.Decoder {
	if decoder == nil {
		return nil
	}
	return importedDecoder{decoder}
}

func (d importedDecoder) Decode(frame wire.Frame) error {
	return d.Decoder.Decode(Frame{FrameHeader: exportFrameHeader(frame.FrameHeader), Payload: frame.Payload, Hidden: frame.Hidden})
}
