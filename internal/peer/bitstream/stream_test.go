package bitstream

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// secondPictureUnit has the ID 1, and changedPictureUnit the ID of pictureUnit.
	secondPictureUnit  = "\x00\x00\x00\x01\x68\x52\xe0\xf2\xc8"
	changedPictureUnit = "\x00\x00\x00\x01\x68\xce\x3c\x80"
	delimiterUnit      = "\x00\x00\x00\x01\x09\xf0"
	deltaUnit          = "\x00\x00\x00\x01\x41\x9a\x24"
	bidirectionalUnit  = "\x00\x00\x00\x01\x41\x9e\x42"
)

func newAccessUnit(payload string) wire.Frame {
	return wire.Frame{FrameHeader: wire.FrameHeader{Codec: wire.CodecH264}, Payload: []byte(payload)}
}

func TestEachKeyframeGetsTheNewestParameterSetOfEveryID(t *testing.T) {
	const keySlice = "\x00" + sliceUnit
	var stream Stream
	for _, step := range []struct{ input, expected string }{
		{sequenceUnit + pictureUnit, ""},
		{secondPictureUnit, ""},
		{keySlice, sequenceUnit + pictureUnit + secondPictureUnit + keySlice},
		{deltaUnit, deltaUnit},
		{changedPictureUnit + deltaUnit, changedPictureUnit + deltaUnit},
		{delimiterUnit + sequenceUnit + keySlice, delimiterUnit + sequenceUnit + changedPictureUnit + secondPictureUnit + keySlice},
		{pictureUnit, ""},
		{deltaUnit, sequenceUnit + pictureUnit + secondPictureUnit + deltaUnit},
		{delimiterUnit, ""},
		{deltaUnit, deltaUnit},
	} {
		frame, hasPicture := stream.CompleteFrame(newAccessUnit(step.input))
		if require.Equal(t, step.expected != "", hasPicture); hasPicture {
			require.Equal(t, []byte(step.expected), frame.Payload)
			require.Equal(t, strings.HasSuffix(step.input, keySlice), frame.Keyframe)
		}
	}
}

func TestCameraWithBidirectionalFramesIsRefusedUntilAWholeGroupHasNone(t *testing.T) {
	var stream Stream
	for index, step := range []struct {
		payload   string
		isRefused bool
	}{
		{h264Keyframe, false}, {bidirectionalUnit, true}, {deltaUnit, true}, {h264Keyframe, true}, {deltaUnit, false}, {h264Keyframe, false},
	} {
		frame, _ := stream.CompleteFrame(newAccessUnit(step.payload))
		require.Equal(t, step.isRefused, stream.ValidateForwardedFrame(frame) != nil, "frame %d", index)
	}
}

func TestEqualPayloadsOfAnUnknownFormatAreRepetitions(t *testing.T) {
	var stream Stream
	for index, step := range []struct {
		payload    string
		isRepeated bool
	}{{"\x01ab", false}, {"\x01ab", true}, {"\x01ac", false}, {"\x01aaa", false}, {"\x01aaa", false}} {
		require.Equal(t, step.isRepeated, stream.DetectRepetition(wire.Frame{Payload: []byte(step.payload)}), "frame %d", index)
	}
}

func FuzzStream(f *testing.F) {
	f.Add(h264Keyframe+strings.Repeat("\x55", 20), deltaUnit+"\x6c\x41\x7f\xfe")
	f.Add(vp8Keyframe+strings.Repeat("\x55", 20), "\x31\x02\x00"+strings.Repeat("\x10", 20))
	f.Fuzz(func(t *testing.T, first, second string) {
		for _, codec := range []wire.Codec{wire.CodecVP8, wire.CodecH264} {
			var stream Stream
			for _, payload := range []string{first, second} {
				frame, hasPicture := stream.CompleteFrame(newKeyframe(codec, payload))
				again, _ := stream.CompleteFrame(frame)
				require.True(t, !hasPicture || frame.Keyframe == again.Keyframe)
				stream.DetectRepetition(frame)
			}
		}
	})
}
