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

func newEvidence(decodedAt time.Duration) health.FrameEvidence {
	return health.FrameEvidence{Path: 1, At: decodedAt, Timeout: health.VideoTimeout, Sustained: true}
}

func TestAcknowledgementsDoNotClearVideoStall(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, true)
	monitor.RecordFreshFrame(newEvidence(start + time.Second))
	require.True(t, monitor.GetVerdict(start+1500*ms).Sustained)

	now := start + 2*time.Second
	monitor.RecordFileProgress(now, 1)
	monitor.RecordHeartbeatAnswer(now, 1)
	verdict := monitor.GetVerdict(now)
	require.Equal(t, wire.Reason_VIDEO_STALLED, verdict.Stall)
	require.Equal(t, start+time.Second, verdict.EvidenceAt)
	require.False(t, verdict.Sustained)
}

func TestFramesDoNotClearFileStall(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, true)
	now := start + 2*time.Second
	monitor.RecordFreshFrame(newEvidence(now))
	require.Equal(t, wire.Reason_FILE_STALLED, monitor.GetVerdict(now).Stall)
}

func TestPausingVideoOfflineKeepsSessionStalled(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, false)
	monitor.RecordHeartbeatAnswer(start, 1)
	now := start + 5*time.Second
	monitor.SetExpected(now, false, false)
	require.Equal(t, wire.Reason_HEARTBEAT_STALLED, monitor.GetVerdict(now).Stall)
	monitor.RecordHeartbeatAnswer(now, 1)
	require.True(t, monitor.GetVerdict(now).Sustained)
}

func TestOccasionalFramesAreNotSustained(t *testing.T) {
	cadence, now := health.Cadence{}, start
	decodeFrames := func(count int, gap time.Duration) bool {
		for range count {
			now += gap
			cadence.RecordFreshFrame(now, 66*ms)
		}
		return cadence.IsSustained()
	}
	require.False(t, decodeFrames(30, 300*ms))
	require.True(t, decodeFrames(9, 66*ms))
	require.True(t, decodeFrames(1, 900*ms), "one repaired loss keeps video sustained")
	require.False(t, decodeFrames(5, 900*ms))
	require.True(t, decodeFrames(9, 66*ms))
	require.False(t, decodeFrames(1, time.Second), "one frame after a stall")
}

func TestEveryProducedFrameRateIsSustained(t *testing.T) {
	for _, frameRate := range []time.Duration{1, 2, 3, 6, 7, 30, 240} {
		var cadence health.Cadence
		interval := time.Second / frameRate
		for now := start; now <= start+1100*ms; now += interval * 21 / 20 {
			cadence.RecordFreshFrame(now, interval)
		}
		require.True(t, cadence.IsSustained(), "frameRate %d", frameRate)
		require.Less(t, health.GetVideoTimeout(interval), 1400*ms)
	}
}

func TestEvidenceCountsUnderOneEpoch(t *testing.T) {
	var monitor health.Monitor
	monitor.SetExpected(start, true, true)
	monitor.RecordFreshFrame(newEvidence(start))
	require.EqualValues(t, 1, monitor.GetEvidencePath(wire.ProofFreshFrame))
	require.Zero(t, monitor.GetEvidencePath(wire.ProofFileProgress))
	monitor.DiscardEvidencePaths()
	require.Zero(t, monitor.GetEvidencePath(wire.ProofFreshFrame))
}

func TestAudioIsMissingOnlyFromUnmutedSource(t *testing.T) {
	var audio health.AudioMonitor
	audio.ResetTimeout(start)
	require.False(t, audio.IsMissing(start+time.Hour))
	audio.RecordSource(start)
	audio.RecordSource(start + time.Second)
	require.True(t, audio.IsMissing(start+1700*ms))
	audio.ResetTimeout(start + 2*time.Second)
	require.False(t, audio.IsMissing(start+3*time.Second))
}
