package bandwidth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelayedFlowsDrainWithinRelayQueueAndFilesDrainFirst(t *testing.T) {
	const relayQueueDelay, rateCap = 50 * time.Millisecond, 10_000_000
	video, file := NewEstimator(0, rateCap, 0), NewEstimator(0, rateCap, 0)
	NewAllocator(file, 0, 0).SetFilesWaiting(true)
	require.Less(t, video.getThreshold(0), relayQueueDelay/2)
	require.Less(t, file.getThreshold(0), video.getThreshold(0))
}

func TestHeavyJitterRaisesRelayedThresholdToThatOfDirectPath(t *testing.T) {
	relayed, direct := NewEstimator(0, 10_000_000, 0), NewEstimator(0, 0, 0)
	relayed.delay.noise, direct.delay.noise = 40*time.Millisecond, 40*time.Millisecond
	require.Equal(t, direct.getThreshold(0), relayed.getThreshold(0))
}
