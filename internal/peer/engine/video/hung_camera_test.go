package video_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

// runLoop passes a camera that cycles through pictureCount pictures to a new source, for three cycles and 2 s.
// It reports whether the last frame was a repetition.
func runLoop(pictureCount int) (source *video.Source, now time.Duration, isRepeated bool) {
	source = video.NewSource(20)
	for index := range 3*pictureCount + 40 {
		now = time.Hour + time.Duration(index)*50*time.Millisecond
		source.RecordCapture(now, now, uint64(1+index%pictureCount))
		isRepeated = source.RecordEncodedFrame(now, wire.Frame{FrameHeader: wire.FrameHeader{CapturedAt: now}})
		source.RecordSentFrame(now)
	}
	return source, now, isRepeated
}

func TestCameraThatCyclesThroughOldBuffersIsFrozen(t *testing.T) {
	for _, bufferCount := range []int{2, 3, 8, 32, 33, 48, 60} {
		source, now, isRepeated := runLoop(bufferCount)
		require.Equal(t, wire.Reason_CAPTURE_FROZEN, source.FindFault(now), "%d buffers", bufferCount)
		require.True(t, isRepeated, "%d buffers", bufferCount)
	}
}

func TestLoopedRecordingIsUnverifiedUntilNewPicturesFollow(t *testing.T) {
	for _, pictureCount := range []int{61, 150, 1000, 2040} {
		source, now, isRepeated := runLoop(pictureCount)
		require.False(t, isRepeated, "%d pictures", pictureCount)
		require.True(t, source.IsUnverified(), "%d pictures", pictureCount)
		for index := range 40 {
			source.RecordCapture(now, now, uint64(pictureCount+1+index))
		}
		require.False(t, source.IsUnverified(), "%d pictures", pictureCount)
	}
}

const (
	encodedFrameCount, keyframeInterval = 200, 20
	sensorNoise                         = "noise=alls=2:allf=t"
	x264                                = "-c:v libx264 -tune zerolatency -aud 1 -f h264 "
	libvpx                              = "-c:v libvpx -deadline realtime -cpu-used -8 -lag-in-frames 0 -f ivf "
	ivfHeaderSize, ivfFrameHeaderSize   = 32, 12
)

// encodeCamera returns 10 s of frames of one detailed picture after filter, an ffmpeg filter graph.
func encodeCamera(t *testing.T, filter, options string) (frames []wire.Frame) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	arguments := fmt.Sprintf("-v error -f lavfi -i mandelbrot=s=320x240:r=20,trim=end_frame=1,loop=-1:1,setpts=N/20/TB "+
		"-vf format=yuv420p,%s -frames:v %d -threads 1 -g %d %s -", filter, encodedFrameCount, keyframeInterval, options)
	stream, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	if strings.HasPrefix(options, libvpx) {
		for rest := stream[ivfHeaderSize:]; len(rest) > 0; {
			end := ivfFrameHeaderSize + binary.LittleEndian.Uint32(rest)
			frames, rest = append(frames, wire.Frame{Payload: rest[ivfFrameHeaderSize:end]}), rest[end:]
		}
	} else {
		for _, unit := range bytes.Split(stream, []byte{0, 0, 0, 1, 9})[1:] {
			frames = append(frames, wire.Frame{FrameHeader: wire.FrameHeader{Codec: wire.CodecH264}, Payload: unit[1:]})
		}
	}
	require.Len(t, frames, encodedFrameCount)
	return frames
}

// listFaults returns the source's fault after each of frames, which have no fingerprint.
func listFaults(t *testing.T, frames []wire.Frame, isStillContent bool) (faults []wire.Reason) {
	var stream bitstream.Stream
	source := video.NewSource(20)
	source.SetStillContent(isStillContent)
	for index, frame := range frames {
		frame.CapturedAt = time.Hour + time.Duration(index)*50*time.Millisecond
		frame.Repeated = stream.DetectRepetition(frame)
		source.RecordCapture(frame.CapturedAt, frame.CapturedAt, 0)
		source.RecordEncodedFrame(frame.CapturedAt, frame)
		faults = append(faults, source.FindFault(frame.CapturedAt))
		require.Equal(t, !isStillContent, source.IsUnverified())
	}
	return faults
}

func TestHungCameraWithoutAFingerprintIsFrozen(t *testing.T) {
	const hangIndex, returnIndex = 30, 150
	for options, frozenIndex := range map[string]int{
		x264 + "-qp 28 -preset ultrafast":              80,
		x264 + "-qp 24 -preset veryfast":               80,
		x264 + "-qp 28 -preset ultrafast -slices 4":    80,
		x264 + "-qp 28 -preset ultrafast -g 1":         55,
		x264 + "-qp 28 -preset medium -slices 3":       80,
		x264 + "-qp 28 -preset veryfast -flags +ildct": 80,
		x264 + "-qp 18 -preset veryfast -g 250":        70,
		x264 + "-qp 36 -preset ultrafast -g 250":       145,
		x264 + "-qp 36 -preset veryfast -g 250":        145,
		x264 + "-crf 23 -preset ultrafast -g 40":       110,
		x264 + "-crf 28 -preset veryfast":              110,
		libvpx + "-qmin 30 -qmax 30 -b:v 1M":           80,
		libvpx + "-qmin 30 -qmax 30 -b:v 1M -slices 4": 80,
		libvpx + "-b:v 500k -g 40":                     110,
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			frames := encodeCamera(t, fmt.Sprintf("noise=alls=8:allf=t:enable='not(between(n,%d,%d))'", hangIndex, returnIndex-1), options)
			faults := listFaults(t, frames, false)
			require.NotContains(t, faults[:hangIndex], wire.Reason_CAPTURE_FROZEN)
			require.NotContains(t, faults[frozenIndex:returnIndex], wire.Reason_NO_REASON)
			require.NotContains(t, faults[encodedFrameCount-5:], wire.Reason_CAPTURE_FROZEN)
			require.NotContains(t, listFaults(t, frames, true), wire.Reason_CAPTURE_FROZEN)
		})
	}
}

func TestHangOfAQuietCameraIsReportedUntilItReturns(t *testing.T) {
	const hangIndex, frozenIndex, returnIndex = 30, 80, 150
	for _, options := range []string{
		"-qp 28 -preset ultrafast", "-qp 24 -preset veryfast", "-qp 28 -preset ultrafast -slices 4", "-qp 28 -preset ultrafast -g 1",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath("ffmpeg"); err == nil && options == "-qp 24 -preset veryfast" {
				knownissue.ExpectFailure(t, "the hang is reported late")
			}
			filter := fmt.Sprintf("%s:enable='not(between(n,%d,%d))'", sensorNoise, hangIndex, returnIndex-1)
			faults := listFaults(t, encodeCamera(t, filter, x264+options), false)
			require.NotContains(t, faults[:hangIndex], wire.Reason_CAPTURE_FROZEN)
			require.NotContains(t, faults[encodedFrameCount-5:], wire.Reason_CAPTURE_FROZEN)
			require.Equal(t, wire.Reason_CAPTURE_FROZEN, faults[returnIndex-1])
			require.NotContains(t, faults[frozenIndex:returnIndex], wire.Reason_NO_REASON, "the hang is reported late")
		})
	}
}

func TestWorkingCameraOnAStillSceneIsNotFrozen(t *testing.T) {
	for _, options := range []string{
		x264 + "-qp 28 -preset ultrafast", x264 + "-qp 40 -preset ultrafast", x264 + "-crf 28 -preset veryfast",
		x264 + "-qp 36 -preset veryfast -g 80", x264 + "-qp 20 -preset veryfast", x264 + "-qp 18 -preset veryfast",
		x264 + "-b:v 300k -preset veryfast",
		libvpx + "-qmin 50 -qmax 50 -b:v 1M", libvpx + "-b:v 300k",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			require.NotContains(t, listFaults(t, encodeCamera(t, sensorNoise, options), false), wire.Reason_CAPTURE_FROZEN)
		})
	}
}

func TestNoiselessPictureThatBlinksBetweenEqualKeyframesIsNotFrozen(t *testing.T) {
	for _, size := range []int{16, 80} {
		filter := fmt.Sprintf("drawbox=w=%d:h=%[1]d:c=red:t=fill:enable='between(mod(n,20),5,14)'", size)
		require.NotContains(t, listFaults(t, encodeCamera(t, filter, x264+"-qp 28 -preset ultrafast"), false), wire.Reason_CAPTURE_FROZEN)
	}
}

func TestLoopedRecordingWithOneKeyframeIsNotFrozen(t *testing.T) {
	frames := encodeCamera(t, "scroll=h=0.01", x264+"-qp 28 -preset ultrafast")
	require.NotContains(t, listFaults(t, slices.Repeat(frames[:keyframeInterval], 5), false), wire.Reason_CAPTURE_FROZEN)
}

// No rule can tell these two apart. Both are frozen, since the expert's picture cannot change.
func TestHungAndWorkingCamerasCanEncodeToEqualBytes(t *testing.T) {
	for scene, options := range map[string]string{
		"null": x264 + "-qp 36 -preset ultrafast -g 250", "drawbox=c=gray:t=fill": x264 + "-qp 28 -preset ultrafast",
	} {
		frames := encodeCamera(t, scene+","+sensorNoise+":enable='gt(n,0)'", options)
		require.Equal(t, encodeCamera(t, scene, options), frames)
		require.Equal(t, wire.Reason_CAPTURE_FROZEN, listFaults(t, frames, false)[encodedFrameCount-1])
	}
}
