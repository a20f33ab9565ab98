package video

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestLowRateEstimateDoesNotHideLatePicture(t *testing.T) {
	const late, slow = wire.Reason_VIDEO_LATE, wire.Reason_LOW_BANDWIDTH
	for localFault, remoteFault := range map[wire.Reason]wire.Reason{late: slow, slow: late} {
		remote := NewRemote(15)
		remote.HandleHeartbeat(time.Second, &wire.Heartbeat{VideoFault: remoteFault})
		require.Equal(t, late, remote.ExplainVideo(time.Second, localFault))
		require.Equal(t, remoteFault, remote.ExplainVideo(time.Second, wire.Reason_NO_REASON))
	}
}
