package video_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

func TestPreferSharpnessSkipsFramesInsteadOfShrinkingThem(t *testing.T) {
	const maxBitrate, linkRate, frameRate, frameCount = 1_000_000, 250_000, 25, 500
	encodeStream := func(deltaFloor wire.Bitrate) (sentCount, meanSize int) {
		var sender video.Sender
		planner, totalSize := video.NewPlanner(&sender, video.Bitrates{Min: 100_000, Max: maxBitrate, DeltaFloor: deltaFloor}), 0
		for index := range frameCount {
			now := time.Duration(index) * time.Second / frameRate
			bitrate, keyframe := planner.PlanFrame(now, video.Budget{Rate: linkRate, IsConfirmed: true})
			if bitrate == 0 {
				continue
			}
			header, size := wire.FrameHeader{CapturedAt: now, Keyframe: keyframe}, int(bitrate)/8/frameRate
			require.True(t, planner.SendFrame(now, wire.Frame{FrameHeader: header, Payload: make([]byte, size)}, 1000))
			for queuedSize := size; queuedSize > 0; queuedSize, _ = sender.GetBacklog(now) {
				sender.AppendFragment(nil, video.Protection{})
			}
			sentCount++
			totalSize += size
		}
		return sentCount, totalSize / sentCount
	}

	sentCount, meanSize := encodeStream(100_000)
	require.Equal(t, frameCount, sentCount)
	require.InEpsilon(t, linkRate/8/frameRate, meanSize, 0.05)

	sentCount, meanSize = encodeStream(maxBitrate)
	require.InEpsilon(t, frameCount*linkRate/maxBitrate, sentCount, 0.05)
	require.InEpsilon(t, maxBitrate/8/frameRate, meanSize, 0.05)
}
