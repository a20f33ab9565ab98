package wire

import "time"

// Codec is the encoding of a video frame.
type Codec uint8

// Video codecs. An H.264 frame is one access unit in Annex B format.
const (
	CodecVP8 Codec = iota
	CodecH264
	// CodecAV1 is sent only to a peer with FeatureAV1.
	CodecAV1
)

// TrackID identifies a video source on every leg of a call.
type TrackID uint32

// CameraTrack is the field peer's first camera, which needs no description and no subscription.
const CameraTrack TrackID = 0

// TrackIndex numbers the tracks of one direction of one session. That of CameraTrack is 0.
type TrackIndex uint8

const (
	// MaxTrackCount is the number of tracks in each direction, with CameraTrack.
	MaxTrackCount = 4
	// MaxTrackIndex lets an expert, who has no CameraTrack, publish as many, and an SFU add a screen to a technician's four.
	MaxTrackIndex TrackIndex = MaxTrackCount
	// MaxTrackLabelSize is in bytes.
	MaxTrackLabelSize = 32
)

// Encoding tells apart the independent encodings of one track.
type Encoding uint8

// Encodings. A thumbnail has about 160 by 90 pixels.
const (
	EncodingMain Encoding = iota
	EncodingThumbnail
	EncodingCount = 2
)

// MaxThumbnailSize bounds the payload of a thumbnail, which no rate control withholds. A usual one has under 1,000 bytes.
const MaxThumbnailSize = 4000

// StreamID names one chain of frames, which has its own numbers, encoder and decoder. Every peer has the zero value.
type StreamID struct {
	Track    TrackID
	Encoding Encoding
}

// FrameHeader identifies one encoded video frame.
type FrameHeader struct {
	StreamID
	// Epoch is, at the receiver, the epoch of the packet that released the frame.
	Epoch Epoch
	// Number rises by 1 with each frame that an instance sends in the stream.
	Number uint32
	// CapturedAt is on the sender's monotonic clock, with microsecond resolution.
	CapturedAt time.Duration
	Keyframe   bool
	Codec      Codec
	// Repeated is true for a picture that the camera had already produced. It proves nothing about health.
	Repeated bool
	// Hidden is true, at the receiver, for a frame that is decoded only as a reference, because another encoding is shown.
	Hidden bool
	// LegSequence rises, modulo 256, each time that the publisher moves to another leg of a group call. It is 0 before the first.
	LegSequence uint8
}

// Frame is one encoded video frame.
type Frame struct {
	FrameHeader
	Payload []byte
	// ElidedSize has the same meaning as in Datagram.
	ElidedSize int
	// IsPayloadImmutable lets a sender refer to Payload instead of copying it. It is not transmitted.
	IsPayloadImmutable bool
}

// Bounds on the delay that repair and an outage may add to speech. The listener chooses one.
const (
	MinAudioDelay     = 200 * time.Millisecond
	DefaultAudioDelay = 25 * time.Second
	MaxAudioDelay     = 30 * time.Second
)

// AudioPacket is one Opus packet.
type AudioPacket struct {
	// CapturedAt is the time of the first sample, on the clock of FrameHeader.CapturedAt. It advances during a mute.
	CapturedAt time.Duration
	Payload    []byte
	// Speaker tells apart the streams that an SFU sends to a device with FeatureSpeakers. Otherwise it is 0.
	Speaker uint8
}

// PublisherSpeaker is the Speaker that belongs to the video. Those of the experts follow it, up to 8.
const PublisherSpeaker = 1

// EncodeSpeaker returns the packet with its speaker as the first byte of the payload.
func (p AudioPacket) EncodeSpeaker() AudioPacket {
	p.Payload = append([]byte{p.Speaker}, p.Payload...)
	return p
}

// DecodeSpeaker reverses EncodeSpeaker.
func (p AudioPacket) DecodeSpeaker() AudioPacket {
	if len(p.Payload) > 0 {
		p.Speaker, p.Payload = p.Payload[0], p.Payload[1:]
	}
	return p
}
