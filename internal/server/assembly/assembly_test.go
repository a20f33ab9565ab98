package assembly_test

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/sfu/recorder"
	"github.com/galewright/galewright/internal/wire"
)

// formatIntervals uses frame indexes.
func formatIntervals(track catalog.RecordedTrack) string {
	var parts []string
	for _, interval := range track.Intervals {
		convert := func(instant time.Time) int {
			return int((time.Duration(instant.UnixNano()) - callStart) / frameInterval)
		}
		parts = append(parts, fmt.Sprint(interval.State, " ", convert(interval.Start), "-", convert(interval.End)))
	}
	return strings.Join(parts, ", ")
}

// formatLoudness returns, for each second of an audio track, 1 if its middle is audible and 0 if not.
func formatLoudness(t *testing.T, path string, audioIndex int) (digits string) {
	const rate = 8000
	for second := range slices.Chunk(runFFmpeg(t, nil, fmt.Sprintf("-i %s -map 0:a:%d -ar %d -f u8 -", path, audioIndex, rate)), rate) {
		if len(second) > rate*3/4 {
			digits += map[bool]string{true: "1", false: "0"}[slices.Max(second[rate/4:rate*3/4]) > 133]
		}
	}
	return digits
}

func TestUploadFillsAnOutageWithEveryPictureAndAllSpeech(t *testing.T) {
	t.Parallel()
	tone := encodeTone(t)
	for codec, name := range map[wire.Codec]string{wire.CodecVP8: "camera-1.webm", wire.CodecH264: "camera-1.mp4", wire.CodecAV1: "camera-1.mp4"} {
		t.Run(fmt.Sprint("codec ", codec), func(t *testing.T) {
			t.Parallel()
			live, buffered, c := encodeScene(t, codec, "160x96", 60), encodeScene(t, codec, "320x192", 10), newRecordedCall(t, [2]int{0, frameCount})
			c.receiveSpeech("ana", tone[:5*25])
			c.receiveFrames(slices.Concat(live.frames[:25], live.frames[60:]))
			c.receiveSpeech("ben", tone[5*70:5*90])
			before := c.assemble()
			require.Equal(t, "live 0-24, lost 24-60, live 60-99", formatIntervals(before.Tracks[0]))
			require.Equal(t, slices.Concat(live.hashes[:25], live.hashes[60:]), hashPictures(t, nil, c.saveMedia(before, before.Tracks[0].Media[0])))

			// The uploads overlap each other, and the live frames at both ends.
			c.uploadSegment(buildUpload(buffered.frames[40:80], nil))
			c.uploadSegment(buildUpload(buffered.frames[20:50], tone[5*20:5*50]))
			manifest := c.assemble()
			require.Equal(t, "live 0-20, filled 20-60, live 60-99", formatIntervals(manifest.Tracks[0]))
			media := manifest.Tracks[0].Media[0]
			require.Equal(t, []any{name, frameCount, []string{"ana", "ben"}}, []any{media.Name, media.FrameCount, media.Speakers})
			path := c.saveMedia(manifest, media)
			require.Equal(t, slices.Concat(live.hashes[:20], buffered.hashes[20:60], live.hashes[60:]), hashPictures(t, nil, path))
			require.Equal(t, []string{"1111100110", "1111100000", "0000000110"},
				[]string{formatLoudness(t, path, 0), formatLoudness(t, path, 1), formatLoudness(t, path, 2)})
			files, err := c.catalog.ListFiles(t.Context(), call)
			require.NoError(t, err)
			require.Empty(t, files)
		})
	}
}

func TestRecordingOmitsWhatAnOfflineDeviceCapturedDuringAPauseOrAfterAStop(t *testing.T) {
	t.Parallel()
	scene, c := encodeScene(t, wire.CodecVP8, "160x96", 10), newRecordedCall(t, [2]int{0, 55}, [2]int{80, frameCount})
	c.receiveFrames(scene.frames[:10])
	c.receiveSpan(recorder.Span{Kind: recording.KindPause}, 15, 35)
	c.receiveSpan(recorder.Span{Kind: recording.KindMute, ParticipantID: "ben"}, 5, 50)
	c.uploadSegment(buildUpload(scene.frames[10:], encodeTone(t)))
	manifest := c.assemble()
	camera := manifest.Tracks[0]
	require.Equal(t, "live 0-10, filled 10-14, paused 14-40, filled 40-55, stopped 55-80, filled 80-99", formatIntervals(camera))
	require.Len(t, camera.Media, 2)
	first := c.saveMedia(manifest, camera.Media[0])
	require.Equal(t, slices.Concat(scene.hashes[:15], scene.hashes[40:56]), hashPictures(t, nil, first))
	require.Equal(t, "11111", formatLoudness(t, first, 0))
	require.Equal(t, scene.hashes[80:], hashPictures(t, nil, c.saveMedia(manifest, camera.Media[1])))
	muted := manifest.Participants[1].Muted
	require.Len(t, muted, 1)
	require.Equal(t, 45*frameInterval, muted[0].End.Sub(muted[0].Start))
}

func TestFramesAfterAGapStayUnlessAnUploadHasReplacedTheirReferences(t *testing.T) {
	t.Parallel()
	live, buffered, c := encodeScene(t, wire.CodecVP8, "160x96", 60), encodeScene(t, wire.CodecVP8, "160x96", 10), newRecordedCall(t, [2]int{0, 70})
	// The encoder has skipped the pictures from 20 to 39, so its next frames refer to frame 19.
	delayed := slices.Clone(live.frames[20:40])
	for index := range delayed {
		delayed[index].CapturedAt += 20 * frameInterval
	}
	c.receiveFrames(slices.Concat(live.frames[:20], delayed, live.frames[60:70]))
	manifest := c.assemble()
	require.Equal(t, "live 0-19, lost 19-40, live 40-69", formatIntervals(manifest.Tracks[0]))
	require.Equal(t, slices.Concat(live.hashes[:40], live.hashes[60:70]), hashPictures(t, nil, c.saveMedia(manifest, manifest.Tracks[0].Media[0])))

	c.uploadSegment(buildUpload(buffered.frames[10:50], nil))
	manifest = c.assemble()
	require.Equal(t, "live 0-20, filled 20-49, lost 49-60, live 60-69", formatIntervals(manifest.Tracks[0]))
	require.Equal(t, slices.Concat(live.hashes[:20], buffered.hashes[20:50], live.hashes[60:70]),
		hashPictures(t, nil, c.saveMedia(manifest, manifest.Tracks[0].Media[0])))
}

func TestSecondSFUContinuesEachTrackAndAnotherCodecBeginsAnotherFile(t *testing.T) {
	t.Parallel()
	vp8, h264, c := encodeScene(t, wire.CodecVP8, "160x96", 10), encodeScene(t, wire.CodecH264, "160x96", 10), newRecordedCall(t, [2]int{0, frameCount})
	chat := recording.Event{Chat: &recording.ChatEvent{ID: "1", Text: "<b>"}}
	c.recorder.AddEvent(getUnixTime(3), "ben", chat)
	c.receiveFrames(vp8.frames[:30])
	c.storeSegments(30, true)
	c.recorder, c.writerID = recorder.Recorder{}, "another"
	c.recorder.AddEvent(getUnixTime(33), "ben", chat)
	c.recorder.AddEvent(getUnixTime(33), "ana", recording.Event{Track: &recording.TrackEvent{ID: 9, Label: "Screen"}})
	screen := slices.Clone(vp8.frames[70:80])
	for index := range screen {
		screen[index].Track = 9
	}
	c.receiveFrames(slices.Concat(vp8.frames[33:50], h264.frames[50:], screen))
	manifest := c.assemble()
	camera := manifest.Tracks[0]
	require.Equal(t, "live 0-29, lost 29-40, live 40-99", formatIntervals(camera))
	require.Equal(t, slices.Concat(vp8.hashes[:30], vp8.hashes[40:50]), hashPictures(t, nil, c.saveMedia(manifest, camera.Media[0])))
	require.Equal(t, h264.hashes[50:], hashPictures(t, nil, c.saveMedia(manifest, camera.Media[1])))
	require.Equal(t, []string{"Screen", "ana", "live 70-79"}, []string{manifest.Tracks[1].Label, manifest.Tracks[1].Publisher, formatIntervals(manifest.Tracks[1])})
	require.Equal(t, vp8.hashes[70:80], hashPictures(t, nil, c.saveMedia(manifest, manifest.Tracks[1].Media[0])))
	require.Len(t, manifest.Chat, 1)
}

func TestCallWithoutVideoKeepsItsSpeechAndInvalidUploadsChangeNothing(t *testing.T) {
	t.Parallel()
	c := newRecordedCall(t, [2]int{0, frameCount})
	c.receiveSpeech("ana", encodeTone(t)[:5*30])
	expected := c.assemble()
	require.Equal(t, "lost 0-100", formatIntervals(expected.Tracks[0]))
	require.Equal(t, "111", formatLoudness(t, c.saveMedia(expected, expected.Tracks[0].Media[0]), 0))

	c.uploadSegment([]byte("not a segment"))
	var frames []wire.Frame
	for _, codec := range []wire.Codec{wire.CodecVP8, wire.CodecH264, wire.CodecAV1, 99} {
		for _, payload := range []string{"", "text", "\x00\x00\x01\x67\x00\x00\x01\x68\x01", "\x0a\x01\x00"} {
			frames = append(frames, wire.Frame{FrameHeader: wire.FrameHeader{Keyframe: true, Codec: codec, CapturedAt: clockOffset}, Payload: []byte(payload)})
		}
	}
	c.uploadSegment(buildUpload(frames, []wire.AudioPacket{{CapturedAt: 1000 * time.Hour, Payload: []byte{0xf8}}, {CapturedAt: clockOffset}}))
	require.Equal(t, expected.Tracks[0].Media[0].SHA256, c.assemble().Tracks[0].Media[0].SHA256)
}

func TestUploadBeyondALimitTruncatesTheManifestAndKeepsTheCamera(t *testing.T) {
	t.Parallel()
	scene, c := encodeScene(t, wire.CodecVP8, "160x96", 10), newRecordedCall(t, [2]int{0, frameCount})
	c.receiveFrames(scene.frames)
	require.False(t, c.assemble().IsTruncated)
	keyframe := scene.frames[0]
	keyframe.Payload = keyframe.Payload[:10]
	c.uploadSegment(buildUpload(slices.Repeat([]wire.Frame{keyframe}, 4097), nil))
	manifest := c.assemble()
	require.True(t, manifest.IsTruncated)
	require.Equal(t, scene.hashes, hashPictures(t, nil, c.saveMedia(manifest, manifest.Tracks[0].Media[0])))
}

func TestOnlyTwoRevisionsStayAndADeletionLeavesNoMedia(t *testing.T) {
	t.Parallel()
	scene, c := encodeScene(t, wire.CodecVP8, "160x96", 10), newRecordedCall(t, [2]int{0, frameCount})
	c.receiveFrames(scene.frames[:10])
	var isStored []bool
	var revisions []catalog.Revision
	for frames := range slices.Chunk(scene.frames[10:40], 10) {
		c.uploadSegment(buildUpload(frames, nil))
		revisions = append(revisions, catalog.Revision{Call: call, Name: c.assemble().Revision})
	}
	for _, revision := range revisions {
		_, _, err := c.catalog.OpenMedia(t.Context(), revision, "camera-1.webm")
		isStored = append(isStored, err == nil)
	}
	require.Equal(t, []bool{false, true, true}, isStored)

	listing, err := c.catalog.ListRecording(t.Context(), call)
	require.NoError(t, err)
	count, err := c.catalog.DeleteRecordings(t.Context(), call.ID)
	require.NoError(t, err)
	require.Equal(t, 1, count)
	require.ErrorIs(t, c.catalog.AddManifest(t.Context(), listing, &catalog.RecordingManifest{}), fs.ErrNotExist, "an assembly that has overlapped the deletion")
	sizes, err := c.bucket.ListObjects(t.Context(), "calls/")
	require.NoError(t, err)
	for key, size := range sizes {
		require.True(t, strings.Contains(key, "/.galewright/") && size < int64(len(scene.frames[0].Payload)), "%s has %d bytes", key, size)
	}
}
