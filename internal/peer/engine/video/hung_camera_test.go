package video_test

import (
	"bytes"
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

const encodedFrameCount, keyframeInterval = 200, 20

// encodeCamera returns 10 s of x264's frames of one detailed picture after filter, an ffmpeg filter graph.
func encodeCamera(t *testing.T, filter, options string) (frames []wire.Frame) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	arguments := fmt.Sprintf("-v error -f lavfi -i mandelbrot=s=320x240:r=20,trim=end_frame=1,loop=-1:1,setpts=N/20/TB "+
		"-vf format=yuv420p,%s -frames:v %d -threads 1 -c:v libx264 -tune zerolatency -aud 1 -g %d %s -f h264 -",
		filter, encodedFrameCount, keyframeInterval, options)
	stream, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...).Output()
	require.NoError(t, err)
	for _, unit := range bytes.Split(stream, []byte{0, 0, 0, 1, 9})[1:] {
		header := wire.FrameHeader{Codec: wire.CodecH264, Keyframe: bytes.Contains(unit, []byte{0, 0, 1, 0x65})}
		frames = append(frames, wire.Frame{FrameHeader: header, Payload: unit[1:]})
	}
	require.Len(t, frames, encodedFrameCount)
	return frames
}

// listFaults returns the source's fault after each of frames, which have no fingerprint.
func listFaults(frames []wire.Frame, isStillContent bool) (faults []wire.Reason) {
	var detector bitstream.RepetitionDetector
	source := video.NewSource(20)
	source.SetStillContent(isStillContent)
	for index, frame := range frames {
		now := time.Hour + time.Duration(index)*50*time.Millisecond
		frame.CapturedAt, frame.Repeated = now, detector.AddFrame(frame)
		source.RecordCapture(now, now, 0)
		source.RecordEncodedFrame(now, frame)
		faults = append(faults, source.FindFault(now))
	}
	return faults
}

const sensorNoise = "noise=alls=2:allf=t"

func TestEqualKeyframesRevealAHungCamera(t *testing.T) {
	for _, options := range []string{
		"-qp 28 -preset ultrafast", "-qp 24 -preset veryfast", "-qp 28 -preset ultrafast -slices 4", "-qp 28 -preset ultrafast -g 1",
	} {
		frames := encodeCamera(t, sensorNoise+":enable='not(between(n,30,149))'", options)
		faults := listFaults(frames, false)
		require.NotContains(t, faults[:30], wire.Reason_CAPTURE_FROZEN, options)
		require.NotContains(t, faults[4*keyframeInterval:150], wire.Reason_NO_REASON, options)
		require.NotContains(t, faults[8*keyframeInterval:], wire.Reason_CAPTURE_FROZEN, options)
		require.NotContains(t, listFaults(frames, true), wire.Reason_CAPTURE_FROZEN, options)
	}
}

func TestWorkingCameraOnAStillSceneIsNotFrozen(t *testing.T) {
	for _, filter := range []string{sensorNoise, "drawbox=c=gray:t=fill," + sensorNoise} {
		for _, options := range []string{"-qp 28 -preset ultrafast", "-qp 40 -preset ultrafast", "-crf 28 -preset veryfast"} {
			require.NotContains(t, listFaults(encodeCamera(t, filter, options), false), wire.Reason_CAPTURE_FROZEN, "%s %s", filter, options)
		}
	}
}

func TestNoiselessPictureThatBlinksBetweenEqualKeyframesIsNotFrozen(t *testing.T) {
	for _, size := range []int{16, 80} {
		filter := fmt.Sprintf("drawbox=w=%d:h=%[1]d:c=red:t=fill:enable='between(mod(n,20),5,14)'", size)
		require.NotContains(t, listFaults(encodeCamera(t, filter, "-qp 28 -preset ultrafast"), false), wire.Reason_CAPTURE_FROZEN)
	}
}

func TestLoopedRecordingWithOneKeyframeIsNotFrozen(t *testing.T) {
	frames := encodeCamera(t, "scroll=h=0.01", "-qp 28 -preset ultrafast")
	require.NotContains(t, listFaults(slices.Repeat(frames[:keyframeInterval], 5), false), wire.Reason_CAPTURE_FROZEN)
}

// This is why no rule on predicted frames can pass both TestHungCameraWithoutAFingerprintIsFrozen and a working camera.
func TestHungAndWorkingCamerasCanEncodeToEqualBytes(t *testing.T) {
	const options = "-qp 36 -preset ultrafast -g 250"
	require.Equal(t, encodeCamera(t, "null", options), encodeCamera(t, sensorNoise+":enable='gt(n,0)'", options))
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
