package acceptance

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

func TestFirstFrameBeforeSignalingReply(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		epoch, stalledAt := c.getEpoch(), time.Now()
		isReply := func(message *wire.ServerMessage) bool { return message.Reply != nil || message.Update != nil }
		c.expert.messageFilter.setRule(isReply)
		c.expert.arrivalFilter.setRule(func(a arrival) bool { return isVideo(a) && uint64(a.epoch) == epoch })
		waitUntil(t, "a frame of the next epoch is decoded", func() bool { return uint64(c.expert.decoded.getLast().Epoch) > epoch })

		c.expert.messageFilter.clearRule()
		for _, message := range c.expert.messages.listSince(stalledAt) {
			if isReply(message) {
				c.expert.sockets.getLast().deliverMessage(message)
			}
		}
		require.Equal(t, []wire.Step{wire.Step_WAIT}, c.waitForRecovery(epoch))
		c.waitForStatus(client.Healthy)
		c.waitForFrames(30)
		require.Len(t, c.listAttemptsAfter(epoch), 1)
	})
}

func TestFirstKeyframeAndItsRequestLost(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		epoch := wire.Epoch(c.getEpoch())
		var keyframeLost, requestLost atomic.Bool
		c.field.arrivalFilter.setRule(func(a arrival) bool {
			return keyframeLost.Load() && a.control.GetHeartbeat().GetKeyframeNeeded() && !requestLost.Swap(true)
		})
		c.expert.arrivalFilter.setRule(func(a arrival) bool {
			return isVideo(a) && a.epoch == epoch || a.keyframe && !keyframeLost.Swap(true)
		})
		require.Equal(t, []wire.Step{wire.Step_WAIT}, c.waitForRecovery(uint64(epoch)))
		require.True(t, keyframeLost.Load() && requestLost.Load())
		c.waitForStatus(client.Healthy)
	})
}

func TestFileAcknowledgementsStarveWhileVideoFlows(t *testing.T) {
	const starvation = 30 * time.Second
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		report := c.field.sendFile("report.bin", mediumFileSize)
		report.waitForSave()
		c.expert.arrivalFilter.setRule(func(a arrival) bool { return a.kind == segmentArrival })
		starvedAt := time.Now()
		waitUntil(t, "the starvation has lasted", func() bool { return time.Since(starvedAt) >= starvation })

		for _, p := range c.listPeers() {
			p.requireStallShown(starvedAt)
		}
		c.requireMovingPicture(starvedAt)
		c.expert.arrivalFilter.clearRule()
		report.waitForCompletion()
		c.waitForStatus(client.Healthy)
	})
}

// requireMovingPicture fails if the picture has been frozen for a second since the given time.
func (c *call) requireMovingPicture(since time.Time) {
	c.t.Helper()
	c.waitForFrames(1)
	previous := since
	for _, frame := range c.expert.decoded.listEntries(since) {
		require.Less(c.t, frame.at.Sub(previous), time.Second, "gap between decoded frames at %s", previous.Sub(c.startedAt))
		previous = frame.at
	}
}
