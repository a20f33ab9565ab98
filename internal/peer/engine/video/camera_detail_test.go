package video_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/video"
	"github.com/galewright/galewright/internal/wire"
)

func TestCameraDetailIsBoundedAndRarelyRepeated(t *testing.T) {
	source, remote, sentCount := video.NewSource(15), video.NewRemote(15), 0
	for index := range time.Duration(40) {
		now := start + index*250*time.Millisecond
		control := &wire.Control{Heartbeat: &wire.Heartbeat{VideoFault: wire.Reason_CAPTURE_STALLED}}
		if source.FillDetail(now, "a\n"+strings.Repeat("b", 1000), control.Heartbeat, control); control.Heartbeat.CameraDetail != "" {
			sentCount++
		}
		remote.HandleHeartbeat(now, control.Heartbeat)
		require.Equal(t, "a "+strings.Repeat("b", 158), remote.GetCameraDetail(now))
	}
	require.Equal(t, 5, sentCount)
	remote.HandleHeartbeat(start+10*time.Second, &wire.Heartbeat{})
	require.Empty(t, remote.GetCameraDetail(start+10*time.Second))
}

func TestDetailOfAnSFUEndsWithItsFault(t *testing.T) {
	for _, fault := range []wire.Reason{wire.Reason_PUBLISHER_STALLED, wire.Reason_PEER_ABSENT} {
		remote := video.NewRemote(15)
		remote.HandleHeartbeat(start, &wire.Heartbeat{VideoFault: fault, CameraDetail: "cause"})
		remote.HandleHeartbeat(start+time.Second, &wire.Heartbeat{VideoFault: fault})
		require.Equal(t, "cause", remote.GetCameraDetail(start+time.Second), fault)
		remote.HandleHeartbeat(start+2*time.Second, &wire.Heartbeat{VideoFault: wire.Reason_LOW_BANDWIDTH})
		require.Empty(t, remote.GetCameraDetail(start+2*time.Second), fault)
	}
}
