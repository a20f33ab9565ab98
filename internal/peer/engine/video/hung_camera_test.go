package video_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

// runCamera passes 10 s of frames to a new source. It returns its last fault, and whether the last frame was a repetition.
func runCamera(getFingerprint func(index uint64) uint64, getPayload func(index uint64) []byte) (fault wire.Reason, isRepeated bool) {
	source := video.NewSource(20)
	for index := range uint64(200) {
		now := time.Hour + time.Duration(index)*50*time.Millisecond
		source.RecordCapture(now, now, getFingerprint(index))
		isRepeated = source.RecordEncodedFrame(now, wire.Frame{FrameHeader: wire.FrameHeader{CapturedAt: now}, Payload: getPayload(index)})
		source.RecordSentFrame(now)
		fault = source.FindFault(now)
	}
	return fault, isRepeated
}

func TestCameraThatCyclesThroughOldBuffersIsFrozen(t *testing.T) {
	for _, bufferCount := range []uint64{2, 3, 8, 32} {
		fault, isRepeated := runCamera(func(index uint64) uint64 { return 1 + index%bufferCount }, func(uint64) []byte { return nil })
		require.Equal(t, wire.Reason_CAPTURE_FROZEN, fault, "%d buffers", bufferCount)
		require.True(t, isRepeated, "%d buffers", bufferCount)
	}
}

func TestHungCameraWithoutAFingerprintIsFrozen(t *testing.T) {
	knownissue.ExpectFailure(t, "frames that skip every macroblock show no new picture")
	fault, _ := runCamera(func(uint64) uint64 { return 0 }, func(index uint64) []byte {
		// An H.264 P slice with a frame_num of 4 bits, which skips all 300 macroblocks.
		frameNumber := byte(index % 16)
		return []byte{0, 0, 0, 1, 0x41, 0x9a | frameNumber>>3, frameNumber<<5 | 0x02, 0x01, 0x2d, 0x80}
	})
	require.Equal(t, wire.Reason_CAPTURE_FROZEN, fault, "frames that skip every macroblock show no new picture")
}
