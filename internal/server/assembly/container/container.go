// Package container writes one video track and any number of Opus tracks as WebM or fragmented MP4.
// Its output depends only on its input, and it holds a few seconds of that at a time.
package container

import (
	"errors"
	"io"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// VideoTrack is the Sample.Track of the video. That of an audio track is its index in Layout.AudioNames.
	VideoTrack = -1
	// OpusRate is the clock rate of Opus packets, whatever their bandwidth.
	OpusRate = 48000
	// A cluster or fragment ends after maxGroupDuration or maxGroupSize bytes.
	maxGroupDuration = 5 * time.Second
	maxGroupSize     = 4 << 20
)

// ErrInvalidKeyframe reports a keyframe without the parameters that a file's header needs.
var ErrInvalidKeyframe = errors.New("container: a keyframe lacks its codec's parameters")

// Layout describes the tracks of a file.
type Layout struct {
	// Keyframe is the first frame. It has no payload if the file has no video.
	Keyframe   wire.Frame
	AudioNames []string
	Duration   time.Duration
}

func (l *Layout) hasVideo() bool { return len(l.Keyframe.Payload) > 0 }

// Sample is a frame or an Opus packet.
type Sample struct {
	Track int
	// Time is from the start of the file. It rises within a track, and by less than a second falls between tracks.
	Time time.Duration
	// Duration is that of a packet, which the next of its track follows without a gap.
	Duration   time.Duration
	IsKeyframe bool
	Payload    []byte
}

// Producer passes each sample of a file to write, and stops at its first error. Every call passes the same samples.
type Producer func(write func(Sample) error) error

// File writes the same bytes at each call.
type File func(output io.Writer) error

// Format is WebM or MP4.
type Format struct {
	Extension, MIMEType string
	// Prepare may run produce.
	Prepare func(layout Layout, produce Producer) (File, error)
}

// SelectFormat returns MP4 for H.264 and AV1, and WebM for VP8 or a file without video.
func SelectFormat(layout Layout) Format {
	switch {
	case !layout.hasVideo():
		return Format{".webm", "audio/webm", prepareWebM}
	case layout.Keyframe.Codec == wire.CodecVP8:
		return Format{".webm", "video/webm", prepareWebM}
	default:
		return Format{".mp4", "video/mp4", prepareMP4}
	}
}

// CanBeginFile reports whether a file's header can be derived from keyframe.
func CanBeginFile(keyframe wire.Frame) bool {
	var err error
	if layout := (Layout{Keyframe: keyframe}); keyframe.Codec == wire.CodecVP8 {
		_, err = describeWebMTracks(layout)
	} else {
		_, err = encodeMP4Header(layout)
	}
	return err == nil && len(keyframe.Payload) > 0
}
