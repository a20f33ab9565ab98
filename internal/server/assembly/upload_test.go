package assembly_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

// With a parse of the whole segment or a sort of all waiting packets for each piece, this exceeds the timeout of go test.
func TestUploadOfManyOverlappingPiecesAndTinyRecordsIsAssembled(t *testing.T) {
	t.Parallel()
	const pieceCount, packetCount = 2000, 300
	c := newRecordedCall(t, [2]int{0, frameCount})
	var segment []byte
	for pieceIndex := range pieceCount {
		segment = recording.AppendRecord(segment, recording.Source{ClockOrigin: callStart + time.Duration(pieceIndex)*time.Microsecond}.BuildRecord())
		for packetIndex := range packetCount {
			capturedAt := time.Duration(packetIndex) * 5 * time.Millisecond
			segment = recording.AppendRecord(segment, recording.Record{Kind: recording.KindSpeech, Time: capturedAt, Payload: []byte{0xf8}})
		}
	}
	c.uploadSegment(segment)
	manifest := c.assemble()
	require.False(t, manifest.IsTruncated)
	require.Equal(t, []string{"ana"}, manifest.Tracks[0].Media[0].Speakers)
}

func TestTracksBeyondTheLimitDoNotDisplaceTheCamera(t *testing.T) {
	t.Parallel()
	scene, c := encodeScene(t, wire.CodecVP8, "160x96", 10), newRecordedCall(t, [2]int{0, frameCount})
	screens := slices.Repeat(scene.frames[:1], 257)
	for index := range screens {
		screens[index].Track = wire.TrackID(index + 1)
	}
	c.receiveFrames(slices.Concat(screens, scene.frames))
	manifest := c.assemble()
	require.True(t, manifest.IsTruncated)
	require.Equal(t, "live 0-99", formatIntervals(manifest.Tracks[0]))
}

func TestUploadReplacesTheLiveFramesOfARecoveryWhichSkipsPictures(t *testing.T) {
	t.Parallel()
	live, buffered, c := encodeScene(t, wire.CodecVP8, "160x96", 40), encodeScene(t, wire.CodecVP8, "320x192", 10), newRecordedCall(t, [2]int{0, frameCount})
	// After the keyframe 40, the encoder has skipped three pictures.
	recovery := slices.Clone(live.frames[40:77])
	for index := range recovery[1:] {
		recovery[index+1].CapturedAt += 3 * frameInterval
	}
	c.receiveFrames(slices.Concat(live.frames[:25], recovery, live.frames[80:]))
	c.uploadSegment(buildUpload(buffered.frames[20:90], nil))
	manifest := c.assemble()
	require.Equal(t, "live 0-20, filled 20-80, live 80-99", formatIntervals(manifest.Tracks[0]))
	require.Equal(t, slices.Concat(live.hashes[:20], buffered.hashes[20:80], live.hashes[80:]), hashPictures(t, nil, c.saveMedia(manifest, manifest.Tracks[0].Media[0])))
}

func TestUploadWithFewFramesDoesNotReplaceTheLiveOnesBetweenThem(t *testing.T) {
	t.Parallel()
	scene, c := encodeScene(t, wire.CodecVP8, "160x96", 10), newRecordedCall(t, [2]int{0, frameCount})
	c.receiveFrames(scene.frames[:90])
	late := scene.frames[1]
	late.CapturedAt = getCaptureTime(95)
	c.uploadSegment(buildUpload([]wire.Frame{scene.frames[0], late}, nil))
	manifest := c.assemble()
	require.Equal(t, "live 0-89", formatIntervals(manifest.Tracks[0]))
}
