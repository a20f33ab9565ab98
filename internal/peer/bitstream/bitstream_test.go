package bitstream

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

// The start of keyframes of 642 x 362 pixels. The H.264 units are from x264.
const (
	sequenceUnit = "\x00\x00\x00\x01\x67\x42\xc0\x1e\xd9\x00\xa4\x2f\xe2\x24\xc0\x44" +
		"\x00\x00\x03\x00\x04\x00\x00\x03\x00\xc8\x3c\x58\xb9\x20"
	pictureUnit  = "\x00\x00\x00\x01\x68\xcb\x83\xcb\x20"
	sliceUnit    = "\x00\x00\x01\x65\x88\x84\x0a\xf2"
	h264Keyframe = sequenceUnit + pictureUnit + sliceUnit
	vp8Keyframe  = "\x00\x00\x01" + vp8StartCode + "\x82\x02\x6a\x01"
)

func newKeyframe(codec wire.Codec, payload string) wire.Frame {
	return wire.Frame{FrameHeader: wire.FrameHeader{Codec: codec, Keyframe: true}, Payload: []byte(payload)}
}

func TestKeyframesDeclareResolution(t *testing.T) {
	for codec, payload := range map[wire.Codec]string{wire.CodecVP8: vp8Keyframe, wire.CodecH264: h264Keyframe} {
		require.NoError(t, ValidateFrame(newKeyframe(codec, payload)))
		resolution, found := ParseResolution(newKeyframe(codec, payload))
		require.True(t, found)
		require.Equal(t, Resolution{Width: 642, Height: 362}, resolution)
	}
}

func TestValidateFrameNamesTheCause(t *testing.T) {
	for expected, frame := range map[string]wire.Frame{
		"configured codec is VP8": newKeyframe(wire.CodecVP8, h264Keyframe),
		"Annex B start code":      newKeyframe(wire.CodecH264, "\x00\x00\x00\x05\x65\x88\x84\x0a\xf2"),
		"has no SPS":              newKeyframe(wire.CodecH264, pictureUnit+sliceUnit),
		"has no IDR":              newKeyframe(wire.CodecH264, sequenceUnit+pictureUnit),
		"limit 2097152":           newKeyframe(wire.CodecVP8, strings.Repeat("x", wire.MaxFrameSize+1)),
	} {
		require.ErrorContains(t, ValidateFrame(frame), expected)
	}
}

func TestOnlyBidirectionalSlicesAreRefused(t *testing.T) {
	// The starts of a P-frame and of B-frames with and without references to them, from x264, and a truncated unit.
	for unit, isRefused := range map[string]bool{
		"\x41\x9a\x24": false, "\x41\x9e\x42": true, "\x01\x9e\x61": true, "\x41": false,
	} {
		frame := newKeyframe(wire.CodecH264, annexBStartCode+unit)
		if frame.Keyframe = false; isRefused {
			require.ErrorContains(t, ValidateFrame(frame), "disable B-frames")
		} else {
			require.NoError(t, ValidateFrame(frame))
		}
	}
}

func FuzzParseResolution(f *testing.F) {
	f.Add(h264Keyframe)
	f.Add(vp8Keyframe[:8])
	f.Fuzz(func(t *testing.T, payload string) {
		for _, codec := range []wire.Codec{wire.CodecVP8, wire.CodecH264} {
			if resolution, found := ParseResolution(newKeyframe(codec, payload)); !found {
				require.Zero(t, resolution)
			}
		}
	})
}
