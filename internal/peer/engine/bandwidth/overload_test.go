package bandwidth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

// leastUsableCapacity is the capacity per session from which a link counts as connected.
const leastUsableCapacity wire.Bitrate = minVideoBitrate * 3 / 2

func (s *videoSender) changeRoute() { s.Allocator = s.NewSuccessor(bandwidth.NewEstimator(0, 0, 0)) }

func (s *videoSender) causeOverload() {
	s.silent = true
	s.sendFrames(1)
	s.SetVideoFailing(s.now, true)
	s.silent = false
}

func TestStuckDecoderIsNoOverload(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.sendFrames(5)
	expectedRate := sender.GetRate()
	sender.SetVideoFailing(sender.now, true)
	require.Equal(t, expectedRate, sender.GetRate())
}

func TestRandomLossIsNoOverload(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.sendFrames(3)
	sender.packetCount, sender.lostPacketCount = 10, 3
	sender.sendFrames(10)
	sender.SetVideoFailing(sender.now, true)
	require.Greater(t, sender.GetRate(), leastUsableCapacity)
}

func TestOverloadFitsKeyframesIntoTheLeastUsableCapacity(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.sendFrames(5)
	sender.causeOverload()
	sender.changeRoute()
	sender.FrameSent(sender.now, 12_500, true)
	require.Less(t, sender.GetPacingRate(), leastUsableCapacity)
	require.Zero(t, sender.PlanFrame(sender.now+250*time.Millisecond, false), "a frame queues behind the keyframe")
	sender.sendFrames(1)
	require.EqualValues(t, minVideoBitrate, sender.sendFrames(1))
}

func TestOverloadDoesNotSpreadAKeyframeOverASecond(t *testing.T) {
	const keyframeSize = 100_000
	sender := newVideoSender(0, 0)
	sender.causeOverload()
	sender.FrameSent(sender.now, keyframeSize, true)
	require.Greater(t, sender.GetPacingRate(), wire.Bitrate(keyframeSize*8))
}

func TestRateReturnsSlowlyAfterOverloadOnAnyRoute(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.causeOverload()
	sender.SetVideoFailing(sender.now, false)
	sender.changeRoute()
	require.Less(t, sender.sendFrames(2), newVideoSender(0, 0).sendFrames(2)*2/3)
	sender.sendFrames(3)
	require.EqualValues(t, maxVideoBitrate, sender.sendFrames(1))
}
