package main

import (
	"bytes"
	"context"
	"errors"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/bitstream"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

var poller = testsupport.Poller{Timeout: 30 * time.Second, Interval: 20 * time.Millisecond}

func TestMain(m *testing.M) {
	localcluster.NodeProgram.RunIfSelected()
	m.Run()
}

func listCameraOptions(t *testing.T) []string {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("ffmpeg is not installed")
	}
	return strings.Fields("-re -f lavfi -i testsrc2=size=640x360:rate=15")
}

func TestEncoderFollowsBitrate(t *testing.T) {
	const framesPerBitrate = 2 * frameRate
	bitrates, sizes := []client.Bitrate{1_000_000, 250_000}, map[client.Bitrate]int{}
	videoEncoder := &encoder{frameEncoded: func(plan client.FramePlan, frame client.EncodedFrame) bool {
		sizes[plan.Bitrate] += len(frame.Payload)
		return true
	}}
	frameCount := 0
	for picture, err := range capturePictures(t.Context(), listCameraOptions(t)) {
		require.NoError(t, err)
		plan := client.FramePlan{Bitrate: bitrates[frameCount/framesPerBitrate]}
		require.NoError(t, videoEncoder.encodePicture(plan, picture.pixels))
		if frameCount++; frameCount == len(bitrates)*framesPerBitrate {
			break
		}
	}
	videoEncoder.stopProcess()
	for _, bitrate := range bitrates {
		require.InEpsilon(t, int(bitrate), sizes[bitrate]*8*frameRate/framesPerBitrate, 0.25)
	}
}

func TestEachThumbnailIsASmallKeyframeThatNeedsNoLaterPicture(t *testing.T) {
	frames := make(chan client.EncodedFrame, 1)
	thumbnailEncoder := &encoder{frameEncoded: func(_ client.FramePlan, frame client.EncodedFrame) bool {
		frames <- frame
		return true
	}}
	defer thumbnailEncoder.stopProcess()
	frameCount := 0
	for picture, err := range capturePictures(t.Context(), listCameraOptions(t)) {
		require.NoError(t, err)
		require.NoError(t, thumbnailEncoder.encodeThumbnail(client.FramePlan{}, picture.pixels))
		poller.WaitUntil(t, "the thumbnail is encoded", func() bool { return len(frames) > 0 })
		frame := <-frames
		require.NoError(t, bitstream.ValidateFrame(wire.Frame{
			FrameHeader: wire.FrameHeader{Codec: wire.CodecH264, Keyframe: true}, Payload: frame.Payload,
		}))
		require.Less(t, len(frame.Payload), 1000)
		if frameCount++; frameCount == 3 {
			break
		}
	}
}

// recorder keeps the frames that it accepts, and refuses the one at failedIndex.
type recorder struct {
	mutex       sync.Mutex
	stream      []byte
	frameCount  int
	failedIndex int
}

func (r *recorder) Reset() {}

func (r *recorder) Decode(frame client.Frame) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.frameCount++; r.frameCount == r.failedIndex || frame.Codec != client.CodecH264 {
		return errors.New("decoding failed")
	}
	r.stream = append(r.stream, frame.Payload...)
	return nil
}

func TestStreamDecodesAfterKeyframeRequest(t *testing.T) {
	cameraOptions := listCameraOptions(t)
	cluster, err := localcluster.Start(t.Context(),
		localcluster.Config{SignalingCount: 1, RelayCount: 1, DataDirectory: t.TempDir()})
	require.NoError(t, err)
	defer cluster.Close()
	recorded := &recorder{failedIndex: 20}
	newConfig := func(role token.Role) client.Config {
		return client.Config{
			URLs: cluster.ListURLs(), Store: client.NewDirectoryStore(t.TempDir()), Decoder: recorded,
			Token: func(context.Context) (string, error) { return cluster.IssueToken("h264", role, time.Hour) },
			// At a fixed bitrate, only a request causes a keyframe.
			Video: client.VideoConfig{MinBitrate: 250_000, MaxBitrate: 250_000},
		}
	}
	expert, err := client.Connect(t.Context(), newConfig(token.RoleExpert))
	require.NoError(t, err)
	defer expert.Close()
	result := make(chan error, 1)
	go func() { result <- streamCamera(t.Context(), cameraOptions, newConfig(token.RoleField)) }()

	var stream []byte
	poller.WaitUntil(t, "frames follow the failure", func() bool {
		recorded.mutex.Lock()
		defer recorded.mutex.Unlock()
		stream = recorded.stream
		return recorded.frameCount > 3*recorded.failedIndex
	})
	poller.WaitUntil(t, "the call is healthy", func() bool { return expert.GetStatus().Status == client.Healthy })
	statistics := expert.GetStatistics()
	require.Equal(t, []int{width, height}, []int{statistics.Width, statistics.Height})
	require.NoError(t, expert.Leave())
	require.NoError(t, <-result)

	decoder := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -xerror -f h264 -i - -f null -")...)
	decoder.Stdin = bytes.NewReader(stream)
	diagnostics, err := decoder.CombinedOutput()
	require.Empty(t, string(diagnostics))
	require.NoError(t, err)
}
