package assembly_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/assembly"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/sfu/recorder"
	"github.com/galewright/galewright/internal/wire"
)

// The fixture stores no timelines, like an SFU of release 978e3fca, and its upload has a wrong wall clock.
func TestRedactionFollowsTheLiveSegmentsOfAnSFUWithoutTimelines(t *testing.T) {
	t.Parallel()
	scene, tone, c := encodeScene(t, wire.CodecVP8, "160x96", 10), encodeTone(t), newRecordedCall(t, [2]int{0, 65}, [2]int{80, 2 * frameCount})
	c.receiveFrames(scene.frames[:10])
	c.receiveSpan(recorder.ExpertsPause, 25, 35)
	c.storeSegments(frameCount, true)
	redactor, upload := assembly.NewRedactor(c.catalog, call), &catalog.Segment{SenderID: "ana", StoredAt: time.Unix(0, int64(getUnixTime(frameCount)))}
	redacted, err := redactor.RedactSegment(t.Context(), upload, buildUpload(scene.frames[10:], tone), nil)
	require.NoError(t, err)
	// Four frames precede the pause and the stop. After the pause, the frames up to 40 refer to its pictures.
	expected := buildUpload(slices.Concat(scene.frames[10:21], scene.frames[40:62], scene.frames[80:]), slices.Concat(tone[:5*61+1], tone[5*80:]))
	require.Equal(t, parseMedia(t, expected), parseMedia(t, redacted))

	redacted, err = redactor.RedactSegment(t.Context(), upload, []byte("not a segment"), nil)
	require.NoError(t, err)
	require.Empty(t, parseMedia(t, redacted))
}

func parseMedia(t *testing.T, segment []byte) []recording.Record {
	records, err := recording.ParseSegment(segment)
	require.NoError(t, err)
	return slices.DeleteFunc(records, func(record recording.Record) bool { return record.Kind == recording.KindSource })
}

func TestPauseSpansTheRestartOfAnSFUThatHasNotSeenItsEnd(t *testing.T) {
	t.Parallel()
	scene := encodeScene(t, wire.CodecVP8, "160x96", 10)
	for isClosing, expectedCount := range map[bool]int{true: 50, false: 80} {
		c := newRecordedCall(t, [2]int{0, frameCount})
		c.receiveFrames(scene.frames[:10])
		if isClosing {
			c.recorder.MarkClosing()
		}
		c.receiveSpan(recorder.ExpertsPause, 20, 29)
		c.storeSegments(29, true)
		c.recorder, c.writerID = recorder.Recorder{}, "another"
		c.recorder.InheritPause(getUnixTime(60))
		c.receiveSpan(recorder.ExpertsPause, 65, 69)
		c.uploadSegment(buildUpload(scene.frames[10:], nil))
		manifest := c.assemble()
		require.Len(t, hashPictures(t, nil, c.saveMedia(manifest, manifest.Tracks[0].Media[0])), expectedCount)
	}
}
