package rtspcamera

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

func TestCameraIsForwardedAsASecondTrack(t *testing.T) {
	_, url := serveUnits(t, keyframeUnits, true, nil)
	field, expert, cameraFrames := startCall(t)
	config := client.TrackConfig{Label: "Drone", Video: client.VideoConfig{Codec: client.CodecH264, StillContent: true}}
	track, err := field.PublishTrack(config)
	require.NoError(t, err)
	_, err = field.PublishTrack(config)
	require.ErrorIs(t, err, client.ErrInvalidLabel)
	_, err = field.PublishTrack(client.TrackConfig{Label: "two\nlines"})
	require.ErrorIs(t, err, client.ErrInvalidLabel)
	ctx, stopCamera := context.WithCancel(t.Context())
	defer stopCamera()
	go func() { assert.NoError(t, ForwardTrack(ctx, track, url.String())) }()

	poller.WaitUntil(t, "the expert lists the track", func() bool { return len(expert.ListTracks()) == 2 })
	listed, trackFrames := expert.ListTracks()[1], &frameLog{}
	require.Equal(t, "Drone", listed.Label)
	require.ErrorIs(t, expert.SubscribeTrack(listed.ID, nil, nil), client.ErrInvalidConfig)
	require.NoError(t, expert.SubscribeTrack(listed.ID, trackFrames, nil))
	expert.SetMainTrack(listed.ID)
	poller.WaitUntil(t, "the call is healthy on the second track alone", func() bool {
		return expert.GetStatus().Status == client.Healthy && field.GetStatus().Status == client.Healthy && track.GetStatus().IsMain
	})
	require.True(t, trackFrames.listFrames()[0].Keyframe)
	require.Empty(t, cameraFrames.listFrames())
	require.Equal(t, client.ReasonCaptureStalled, expert.ListTracks()[0].Reason)

	track.Unpublish()
	require.Equal(t, client.Ended, track.GetStatus().Status)
	poller.WaitUntil(t, "the first camera is the main picture again", func() bool {
		return len(expert.ListTracks()) == 1 && expert.GetStatus().Reason == client.ReasonCaptureStalled
	})
}
