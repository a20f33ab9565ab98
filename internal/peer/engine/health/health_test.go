package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/wire"
)

const (
	start = time.Hour
	ms    = time.Millisecond
)

func TestAcknowledgementsDoNotClearVideoStall(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, true)
	monitor.FreshFrameDecoded(start+time.Second, true, 0)
	require.True(t, monitor.GetVerdict(start+1500*ms).Sustained)

	now := start + 2*time.Second
	monitor.FileProgressed(now)
	monitor.HeartbeatAcknowledged(now)
	verdict := monitor.GetVerdict(now)
	require.Equal(t, wire.Reason_VIDEO_STALLED, verdict.Stall)
	require.Equal(t, start+time.Second, verdict.EvidenceAt)
	require.False(t, verdict.Sustained)
}

func TestFramesDoNotClearFileStall(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, true)
	now := start + 2*time.Second
	monitor.FreshFrameDecoded(now, true, 0)
	require.Equal(t, wire.Reason_FILE_STALLED, monitor.GetVerdict(now).Stall)
}

func TestPausingVideoOfflineKeepsSessionStalled(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, false)
	monitor.HeartbeatAcknowledged(start)
	now := start + 5*time.Second
	monitor.SetExpected(now, false, false)
	require.Equal(t, wire.Reason_HEARTBEAT_STALLED, monitor.GetVerdict(now).Stall)
	monitor.HeartbeatAcknowledged(now)
	require.True(t, monitor.GetVerdict(now).Sustained)
}

func TestSlideshowIsNotSustained(t *testing.T) {
	cadence, now := health.NewCadence(15), start
	decodeFrames := func(count int, gap time.Duration) bool {
		for range count {
			now += gap
			cadence.FreshFrameDecoded(now)
		}
		return cadence.IsSustained()
	}
	require.False(t, decodeFrames(30, 300*ms))
	require.True(t, decodeFrames(9, 66*ms))
	require.True(t, decodeFrames(1, 900*ms), "one repaired loss is not a slideshow")
	require.False(t, decodeFrames(5, 900*ms))
	require.True(t, decodeFrames(9, 66*ms))
	require.False(t, decodeFrames(1, time.Second), "one frame after a stall")
}

func TestOneFramePerSecondIsSustained(t *testing.T) {
	cadence, monitor := health.NewCadence(1), health.Monitor{FrameGapAllowance: health.GetFrameGapAllowance(1)}
	monitor.SetExpected(start, true, false)
	for now := start; now < start+5*time.Second; now += 1050 * ms {
		cadence.FreshFrameDecoded(now)
		monitor.FreshFrameDecoded(now, cadence.IsSustained(), 0)
		require.Equal(t, now > start, monitor.GetVerdict(now+1050*ms).Sustained)
		require.False(t, monitor.GetVerdict(now+1400*ms).Sustained)
	}
}
