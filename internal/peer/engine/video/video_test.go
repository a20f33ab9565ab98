package video_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

const (
	start         = time.Hour
	frameInterval = time.Second / 15
)

func newFrame(capturedAt time.Duration, content int) wire.Frame {
	return wire.Frame{FrameHeader: wire.FrameHeader{CapturedAt: capturedAt}, Payload: []byte{0, 1, byte(content)}}
}

func TestFrozenPictureInsideEncoderStaysRepeated(t *testing.T) {
	source := video.NewSource(15)
	source.RecordCapture(start, start, 1)
	source.RecordCapture(start+time.Second, start+time.Second, 1)
	source.RecordCapture(start+time.Second+frameInterval, start+time.Second+frameInterval, 2)
	require.True(t, source.RecordEncodedFrame(start+time.Second+frameInterval, newFrame(start+time.Second, 0)))
}

func TestFirstSentCopyHasTimeOfItsPicture(t *testing.T) {
	source, copiedAt := video.NewSource(15), start+500*time.Millisecond
	source.RecordCapture(start, start, 1)
	source.RecordSkippedFrame(start)
	source.RecordCapture(copiedAt, copiedAt, 1)
	require.False(t, source.RecordEncodedFrame(copiedAt, newFrame(copiedAt, 0)))
	require.Equal(t, start, source.GetPictureTime(copiedAt))
	source.RecordSentFrame(copiedAt)

	source.RecordCapture(copiedAt+2*frameInterval, copiedAt+2*frameInterval, 2)
	require.Equal(t, copiedAt+frameInterval, source.GetPictureTime(copiedAt+frameInterval))
}

func TestSourceMeasuresProducedFrames(t *testing.T) {
	source, now := video.NewSource(15), start
	for index := range 30 {
		now += time.Second / 6
		source.RecordEncodedFrame(now, newFrame(now, index))
	}
	require.InEpsilon(t, time.Second/6, source.GetFrameInterval(), 0.02)
	require.Equal(t, wire.Reason_NO_REASON, source.FindFault(now))
	require.Equal(t, wire.Reason_CAPTURE_STALLED, source.FindFault(now+800*time.Millisecond))
}

func TestRepeatedPictureIsFrozenUnlessDeclaredStill(t *testing.T) {
	for name, test := range map[string]struct {
		fingerprintBase, fingerprintStep int
		isBitstreamRepeated              bool
		isStill                          bool
		expected                         wire.Reason
	}{
		"equal pixels":                    {1, 0, false, false, wire.Reason_CAPTURE_FROZEN},
		"repeated frames without pixels":  {0, 0, true, false, wire.Reason_CAPTURE_FROZEN},
		"repeated frames of noisy pixels": {1, 1, true, false, wire.Reason_NO_REASON},
		"still content":                   {1, 0, true, true, wire.Reason_NO_REASON},
	} {
		source, now := video.NewSource(15), start
		source.SetStillContent(test.isStill)
		for index := range 13 {
			now += frameInterval
			source.RecordCapture(now, now, uint64(test.fingerprintBase+index*test.fingerprintStep))
			frame := newFrame(now, index)
			frame.Repeated = test.isBitstreamRepeated && index > 0
			isRepeated := source.RecordEncodedFrame(now, frame)
			require.Equal(t, index > 0 && test.expected == wire.Reason_CAPTURE_FROZEN, isRepeated, name)
			source.RecordSentFrame(now)
		}
		require.Equal(t, test.expected, source.FindFault(now), name)
	}
}

func TestLateAndFrozenFramesAreNotEvidence(t *testing.T) {
	var sink video.Sink
	sender := video.NewRemote(15)
	_, isFresh := sink.RecordDecodedFrame(start, video.DecodedFrame{Path: 1, Age: time.Second}, &sender)
	require.False(t, isFresh)
	require.Equal(t, wire.Reason_VIDEO_LATE, sink.FindFault(start))
	require.Equal(t, wire.Reason_NO_REASON, sink.FindFault(start+2*time.Second), "the picture no longer moves")

	_, isFresh = sink.RecordDecodedFrame(start, video.DecodedFrame{Path: 1}, &sender)
	require.True(t, isFresh)
	sender.HandleHeartbeat(start, &wire.Heartbeat{VideoFault: wire.Reason_CAPTURE_FROZEN})
	repeated := video.DecodedFrame{Path: 1, FrameHeader: wire.FrameHeader{Repeated: true}}
	_, isFresh = sink.RecordDecodedFrame(start, repeated, &sender)
	require.False(t, isFresh)
	require.Equal(t, wire.Reason_CAPTURE_FROZEN, sender.ExplainVideo(start, wire.Reason_VIDEO_LATE))
}

func TestSlowLinkExplainsOnlyShortGaps(t *testing.T) {
	var sink video.Sink
	sink.RecordReceivedFrame(start)
	require.False(t, sink.IsStarved(start+4*time.Second))
	require.True(t, sink.IsStarved(start+10*time.Second))
}

func TestUndecodedFramesNameDecoder(t *testing.T) {
	var sink video.Sink
	sink.RecordReceivedFrame(start)
	require.Equal(t, wire.Reason_NO_REASON, sink.FindFault(start+time.Second))
	sink.RecordReceivedFrame(start + time.Second)
	require.Equal(t, wire.Reason_DECODER_STALLED, sink.FindFault(start+time.Second))
}

func TestDelayedHeartbeatDoesNotRenewEvidence(t *testing.T) {
	expert := video.NewRemote(15)
	heartbeat := &wire.Heartbeat{FreshPath: 1, FreshCapturedAtMs: uint64(start.Milliseconds())}
	evidence, isFresh := expert.HandleHeartbeat(start+time.Minute, heartbeat)
	require.True(t, isFresh)
	require.Less(t, evidence.At+evidence.Timeout, start+2*time.Second)
}

func TestPicturesInsideEncoderStayNewWhenTheCameraStops(t *testing.T) {
	source, encodedAt := video.NewSource(15), start+3*time.Second
	for index := range 3 {
		capturedAt := start + time.Duration(index)*frameInterval
		source.RecordCapture(capturedAt, capturedAt, uint64(min(index+1, 2)))
	}
	for index, expected := range []bool{false, false, true} {
		// A browser rounds the time down to microseconds.
		capturedAt := (start + time.Duration(index)*frameInterval).Truncate(time.Microsecond)
		require.Equal(t, expected, source.RecordEncodedFrame(encodedAt, newFrame(capturedAt, index)), "frame %d", index)
		source.RecordSentFrame(encodedAt)
	}
}
