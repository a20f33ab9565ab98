package wire

import "time"

// Codec is the encoding of a video frame.
type Codec uint8

// Video codecs. An H.264 frame is one access unit in Annex B format.
const (
	CodecVP8 Codec = iota
	CodecH264
)

// FrameHeader identifies one encoded video frame.
type FrameHeader struct {
	// Epoch is, at the receiver, the epoch of the packet that released the frame.
	Epoch Epoch
	// Number rises by 1 with each frame that an instance sends.
	Number uint32
	// CapturedAt is on the sender's monotonic clock, with microsecond resolution.
	CapturedAt time.Duration
	Keyframe   bool
	Codec      Codec
	// Repeated is true for a picture that the camera had already produced. It proves nothing about health.
	Repeated bool
}

// Frame is one encoded video frame.
type Frame struct {
	FrameHeader
	Payload []byte
	// ElidedSize has the same meaning as in Datagram.
	ElidedSize int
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
}
